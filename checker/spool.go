package checker

import "fmt"

// spoolChecks follows the messages that have one copy. Like any other, each must arrive once and in order. Only if the
// fault log destroys the spool's disk may those that were not acknowledged be missing, and the node must then report a loss.
type spoolChecks struct {
	*findings
	losses []*spoolLoss
	// lastReports has each node that has returned with a stale, empty or corrupt disk, and its latest report since then.
	lastReports map[string]string
}

// spoolLoss is one SpoolDestroyed.
type spoolLoss struct {
	*SpoolDestroyed
	// missingCount is the number of its spooled messages that no fixed step has consumed.
	missingCount int
	report       string
}

func (l *spoolLoss) isUnexplained() bool { return l.missingCount > 0 && l.report == "" }

func newSpoolChecks(findings *findings) *spoolChecks {
	return &spoolChecks{findings: findings, lastReports: map[string]string{}}
}

func (s *spoolChecks) observeAlteredDisk(node string) {
	s.lastReports[node] = ""
}

func (s *spoolChecks) observeReport(node string, event *SpoolReported) {
	if _, wasAltered := s.lastReports[node]; !wasAltered && len(s.excesses.pipelines) == 0 {
		s.report(Durability, "the spool of node %s needs an operator, although its disk had no fault: %s", node, event.Detail)
	}
	s.lastReports[node] = event.Detail
	for _, loss := range s.losses {
		if loss.Node == node && loss.report == "" {
			loss.report = event.Detail
		}
	}
}

func (s *spoolChecks) addLoss(event *SpoolDestroyed) *spoolLoss {
	added := &spoolLoss{SpoolDestroyed: event, report: s.lastReports[event.Node]}
	if event.IsNodeGone {
		added.report = "none is possible, because the node never returned"
	}
	s.losses = append(s.losses, added)
	return added
}

func (s *spoolChecks) finish() {
	for _, loss := range s.losses {
		s.coverage.LostSpooledMessages += int64(loss.missingCount)
		if loss.isUnexplained() {
			s.report(Durability, "%d spooled messages of %v are missing after a fault of the disk of node %s, which has reported nothing",
				loss.missingCount, loss.Producer, loss.Node)
		}
	}
}

func (s *spoolChecks) listExcesses() (excesses []Excess) {
	for _, loss := range s.losses {
		if loss.missingCount > 0 {
			excesses = append(excesses, Excess{
				Pipeline: s.topology.Pipelines[s.topology.Endpoints[loss.Producer].Pipeline].Name, Error: loss.report,
				Cause: fmt.Sprintf("the disk of node %s was lost or rolled back with the only copy of %d spooled messages of %s",
					loss.Node, loss.missingCount, s.topology.FormatEndpoint(loss.Producer)),
			})
		}
	}
	return excesses
}

// observeSpooled requires that a sampled message has been fsynced.
func (f *flow) observeSpooled(message Message) {
	f.coverage.SpooledMessages++
	published := f.emissions[message.Digest]
	published.slot.isSpooled = true
	if message.IsSampled && !published.hasSpoolCopy {
		f.report(Durability, "message %d of %v was reported as spooled before any node had fsynced it", message.Sequence, message.Sender)
	}
}

// destroySpool makes the unacknowledged messages of a producer optional. No acknowledgement of them follows.
func (f *flow) destroySpool(event *SpoolDestroyed) {
	loss, from := f.spools.addLoss(event), &f.senders[event.Producer]
	endpoint := f.topology.Endpoints[event.Producer]
	var unacknowledged []*slot
	for _, candidate := range from.slots {
		if candidate.accepted == nil && candidate.loss == nil {
			unacknowledged = append(unacknowledged, candidate)
		}
	}
	for _, optional := range unacknowledged {
		optional.loss = loss
		from.unacknowledgedCount--
		if isQueued := optional.referenceCount > 1; isQueued {
			f.senders[f.selectReader(optional.versions[0].message, endpoint.Pipeline, endpoint.Stage)].queuedInputCount--
			if optional.isSpooled {
				loss.missingCount++
			}
		}
		f.release(event.Producer, optional)
	}
	if f.topology.IsPerNode(event.Producer) {
		f.excuseOutputs(event.Producer, loss)
	}
}

// skipOptionalSlots removes those at the start of an edge that precede sequence.
func (f *flow) skipOptionalSlots(id, reader EndpointID, sequence uint64) {
	from := &f.senders[id]
	for edge := from.edges[reader]; len(edge) > 0 && edge[0].loss != nil && edge[0].sequence < sequence; edge = from.edges[reader] {
		from.edges[reader] = edge[1:]
		f.release(id, edge[0])
	}
}
