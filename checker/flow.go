package checker

import (
	"maps"
	"math"
	"slices"
)

// requiredCopies is the number of nodes that must have fsynced a message before it is acknowledged or delivered.
const requiredCopies = 3

// consumer is the reader of results, in the place of a task's EndpointID.
const consumer EndpointID = -1

// flow follows every message from its sender to its readers: P1, P2, P4 and liveness.
type flow struct {
	*findings
	senders []sender
	// emissions holds, by digest, every message that may still be received for the first time or acknowledged.
	emissions map[uint64]*emission
	spools    *spoolChecks
	overdue   overdueTable
}

// sender is the state of one Endpoint.
type sender struct {
	// slots holds the fixed outputs that some reader has yet to consume. slots[0] has sequence retiredCount+1.
	slots        []*slot
	retiredCount uint64
	// edges holds, for each reader, the slots that it must consume, in order.
	edges map[EndpointID][]*slot
	// newestRank is the highest rank among the instances that computed the retired slots.
	newestRank instanceRank

	// lastConsumed holds, for each reader, the last message that it has consumed.
	lastConsumed map[EndpointID]emissionOrder

	history stepHistory // tasks only
	// keyed replaces history for a keyed task. Its slots are then in the order in which they were fixed.
	keyed *keyedHistory
	// queuedInputCount is the total length of the edges that end at this task.
	queuedInputCount int

	unacknowledgedCount int // producers only
	isStopped           bool

	// node is that of a per-node task. isHeld means that its disk has had a fault, which loss describes once its producer has recorded that.
	node   string
	isHeld bool
	loss   *spoolLoss
}

// slot is one sequence number of a sender. Several instances may have computed it; only one version may be accepted.
type slot struct {
	sequence uint64
	versions []*emission
	accepted *emission
	// referenceCount is the number of edges that hold the slot, plus one until a published message is acknowledged.
	referenceCount int
	isSpooled      bool
	// loss, unless nil, may have destroyed the message before its upload.
	loss *spoolLoss
}

// emission is one version of a message.
type emission struct {
	message Message
	// position is that of the emitting step. It is zero for a published message.
	position Position
	// keyedStep replaces position for the output of a keyed task.
	keyedStep   *keyedStep
	rank        instanceRank
	syncedNodes []string
	// hasSpoolCopy is set by the first fsync of a spooling producer's message, which is not one of the required copies.
	hasSpoolCopy bool
	// slot is nil until the emitting step is fixed.
	slot *slot
	// verifiedCopyCount is the most copies that any acceptance has required.
	verifiedCopyCount int
	// localSteps holds, by stage, the steps of the per-node tasks that have read the message.
	localSteps map[int]localStep
}

// emissionOrder orders the accepted messages of one sender.
type emissionOrder struct {
	rank     instanceRank
	sequence uint64
}

func (e *emission) getOrder() emissionOrder { return emissionOrder{e.rank, e.message.Sequence} }

func (o emissionOrder) isBefore(other emissionOrder) bool {
	return o.rank.isBefore(other.rank) || o.rank == other.rank && o.sequence < other.sequence
}

func newFlow(findings *findings) *flow {
	f := &flow{findings: findings, emissions: map[uint64]*emission{}, spools: newSpoolChecks(findings), overdue: overdueTable{}}
	for id := range findings.topology.Endpoints {
		history := stepHistory{tentative: map[uint64][]*step{}}
		f.senders = append(f.senders, sender{edges: map[EndpointID][]*slot{}, lastConsumed: map[EndpointID]emissionOrder{}, history: history})
		if findings.topology.IsKeyed(EndpointID(id)) {
			f.senders[id].keyed = newKeyedHistory()
		}
	}
	return f
}

func (f *flow) publish(message Message) {
	published := &emission{message: message}
	f.emissions[message.Digest] = published
	f.addSlot([]*emission{published}).referenceCount++
	f.senders[message.Sender].unacknowledgedCount++
}

func (f *flow) acknowledge(message Message) {
	published := f.emissions[message.Digest]
	if published == nil {
		f.report(Delivery, "message %d of %v was acknowledged twice", message.Sequence, message.Sender)
		return
	}
	endpoint := f.topology.Endpoints[message.Sender]
	switch reader := f.selectReader(message, endpoint.Pipeline, endpoint.Stage); {
	case f.senders[reader].keyed != nil:
		published.slot.accepted = published
		f.checkKeyedAcknowledgement(reader, message)
	case f.topology.IsPerNode(reader):
		published.slot.accepted = published
		f.acceptDerived(published)
	default:
		f.accept(published, requiredCopies)
	}
	f.senders[message.Sender].unacknowledgedCount--
	f.release(message.Sender, published.slot)
}

func (f *flow) stopProducer(event *ProducerStopped) {
	f.senders[event.Producer].isStopped = true
	f.senders[event.Producer].unacknowledgedCount += event.UnpublishedCount
	f.overdue[f.topology.Endpoints[event.Producer].Pipeline] += event.UnpublishedCount
}

func (f *flow) observeSync(node string, digest uint64) {
	switch synced := f.emissions[digest]; {
	case synced == nil:
	case f.topology.Endpoints[synced.message.Sender].IsSpooling && !synced.hasSpoolCopy:
		synced.hasSpoolCopy = true
	case !slices.Contains(synced.syncedNodes, node):
		synced.syncedNodes = append(synced.syncedNodes, node)
	}
}

// addSlot makes versions the sender's next message, and queues it on the edge to each of its readers.
func (f *flow) addSlot(versions []*emission) *slot {
	message := versions[0].message
	added := &slot{sequence: message.Sequence, versions: versions}
	for _, version := range versions {
		version.slot = added
	}
	from := &f.senders[message.Sender]
	from.slots = append(from.slots, added)

	endpoint := f.topology.Endpoints[message.Sender]
	stages := f.listReadingStages(endpoint)
	for _, stage := range stages {
		reader := f.selectReader(message, endpoint.Pipeline, stage)
		from.edges[reader] = append(from.edges[reader], added)
		f.senders[reader].queuedInputCount++
	}
	if len(stages) == 0 {
		from.edges[consumer] = append(from.edges[consumer], added)
	}
	added.referenceCount = max(1, len(stages))
	if from.loss != nil {
		f.excuseSlots(from)
	}
	return added
}

func (f *flow) listReadingStages(sender Endpoint) []int {
	if sender.IsProducer {
		return []int{sender.Stage}
	}
	return f.topology.ListReaders(sender.Pipeline, sender.Stage)
}

func (f *flow) selectReader(message Message, pipeline, stage int) EndpointID {
	tasks := f.topology.ListTasks(pipeline, stage)
	if f.topology.IsPerNode(tasks[0]) {
		return tasks[f.topology.Endpoints[message.Sender].Index]
	}
	return tasks[message.KeyHash%uint64(len(tasks))]
}

func (f *flow) deliverResult(event *Delivered) {
	message := event.Message
	if !message.IsDamaged && f.topology.Endpoints[message.Sender].Pipeline != event.Pipeline {
		f.report(Delivery, "the consumer of %s received message %d of %v",
			f.topology.Pipelines[event.Pipeline].Name, message.Sequence, message.Sender)
		return
	}
	f.receive(consumer, message)
	f.consume(consumer, message)
}

// receive accepts an output that reached any instance of reader, even a fenced or replaying one.
func (f *flow) receive(reader EndpointID, message Message) {
	if message.IsDamaged {
		f.report(Delivery, "%v received a changed key or payload of %d bytes", f.formatReader(reader), message.Size)
		return
	}
	received := f.emissions[message.Digest]
	if received == nil {
		// A retired message is received again in replay. If a fixed step consumes it again, consume reports that.
		if from := &f.senders[message.Sender]; from.keyed == nil && message.Sequence > from.retiredCount {
			f.report(Fencing, "%v received message %d of %v, epoch %d, which is not in that sender's accepted history",
				f.formatReader(reader), message.Sequence, message.Sender, message.Epoch)
		}
		return
	}
	if f.topology.Endpoints[message.Sender].IsProducer {
		return // A task receives a published message before it is logged. Its acknowledgement accepts it.
	}
	if received.slot != nil || f.fixEmittingStep(received) {
		f.accept(received, f.countRequiredCopies(reader))
	}
}

func (f *flow) fixEmittingStep(output *emission) bool {
	if output.keyedStep == nil {
		return f.fixHistory(output.message.Sender, output.position)
	}
	return f.fixKeyedStep(output.message.Sender, output.keyedStep)
}

// hasConsumed reports whether a fixed step of reader has consumed message, or a later one of the same sender.
func (f *flow) hasConsumed(reader EndpointID, message Message) bool {
	version := f.emissions[message.Digest]
	return version == nil || !f.senders[message.Sender].lastConsumed[reader].isBefore(version.getOrder())
}

// accept makes version the only valid content of its slot. copyCount nodes must have fsynced it.
func (f *flow) accept(version *emission, copyCount int) {
	message := version.message
	if previous := version.slot.accepted; previous != nil && previous != version {
		f.report(Fencing, "readers accepted two versions of message %d of %v, from epochs %d and %d",
			message.Sequence, message.Sender, previous.message.Epoch, message.Epoch)
		return
	}
	if version.slot.accepted = version; copyCount <= version.verifiedCopyCount {
		return
	}
	if version.verifiedCopyCount = copyCount; !message.IsSampled {
		return
	}
	f.coverage.DurabilitySamples++
	if len(version.syncedNodes) < copyCount {
		f.report(Durability, "message %d of %v was acknowledged or delivered when only nodes %v had fsynced it",
			message.Sequence, message.Sender, version.syncedNodes)
	}
}

// consume requires message to be the next one on the edge from its sender to reader.
func (f *flow) consume(reader EndpointID, message Message) {
	if message.IsDamaged {
		return
	}
	from := &f.senders[message.Sender]
	f.skipOptionalSlots(message.Sender, reader, message.Sequence)
	edge, version := from.edges[reader], f.emissions[message.Digest]
	index := slices.IndexFunc(edge, func(queued *slot) bool {
		if from.keyed != nil {
			return version != nil && version.slot == queued
		}
		return queued.sequence == message.Sequence
	})
	if index < 0 {
		f.report(Delivery, "%v consumed message %d of %v, which is a duplicate or belongs to another reader",
			f.formatReader(reader), message.Sequence, message.Sender)
		return
	}
	if from.keyed == nil && index > 0 {
		f.report(Delivery, "%v consumed message %d of %v: expected message %d",
			f.formatReader(reader), message.Sequence, message.Sender, edge[0].sequence)
	} else if last := from.lastConsumed[reader]; from.keyed != nil && f.hasConsumed(reader, message) {
		f.report(Delivery, "%v consumed message %d of %v, epoch %d, after message %d of epoch %d",
			f.formatReader(reader), message.Sequence, message.Sender, message.Epoch, last.sequence, last.rank.epoch)
	}
	if version != nil {
		from.lastConsumed[reader] = version.getOrder()
	}
	consumed := edge[index]
	copy(edge[1:], edge[:index])
	edge[0] = nil
	from.edges[reader] = edge[1:]
	if consumed.loss == nil && reader != consumer {
		f.senders[reader].queuedInputCount--
	} else if consumed.loss != nil && consumed.isSpooled {
		consumed.loss.missingCount--
	}
	f.coverage.EdgeMessages++
	f.coverage.EdgeBytes += int64(message.Size)
	f.release(message.Sender, consumed)
}

// release drops one reference to released, and retires the sender's unreferenced slots in sequence order.
func (f *flow) release(id EndpointID, released *slot) {
	released.referenceCount--
	for from := &f.senders[id]; len(from.slots) > 0 && from.slots[0].referenceCount == 0; {
		f.retireFirstSlot(id)
	}
}

func (f *flow) retireFirstSlot(id EndpointID) {
	from := &f.senders[id]
	retired := from.slots[0]
	if accepted := retired.accepted; accepted != nil && from.keyed == nil {
		if accepted.rank.isBefore(from.newestRank) {
			f.report(Fencing, "message %d of %v was accepted from an instance of epoch %d, after a later one of epoch %d",
				retired.sequence, id, accepted.rank.epoch, from.newestRank.epoch)
		}
		from.newestRank = accepted.rank
	}
	for _, version := range retired.versions {
		delete(f.emissions, version.message.Digest)
	}
	from.slots[0] = nil
	from.slots = from.slots[1:]
	from.retiredCount++
}

func (f *flow) haveProducersStopped() bool {
	for id, endpoint := range f.topology.Endpoints {
		if endpoint.IsProducer && !f.senders[id].isStopped {
			return false
		}
	}
	return true
}

func (s *sender) measureTail() (stepCount int, hasOutputs bool) {
	if s.keyed != nil {
		return s.keyed.measureTail()
	}
	return s.history.measureTail()
}

func (f *flow) isDrained() bool {
	for id := range f.senders {
		from := &f.senders[id]
		if from.loss != nil {
			continue // Its readers count the outputs that are not optional.
		}
		// Trailing steps without outputs stay tentative, because no reader can accept them.
		stepCount, hasOutputs := from.measureTail()
		if from.unacknowledgedCount > 0 || hasOutputs || stepCount < from.queuedInputCount || len(from.edges[consumer]) > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(f.spools.losses, (*spoolLoss).isUnexplained)
}

// finish fixes the history of each task's newest instance, and reports every message that remains on an edge.
func (f *flow) finish() {
	for id := range f.senders {
		// An instance may have continued a log that lost entries, as long as no reader has accepted its outputs.
		history, pipeline := &f.senders[id].history, f.topology.Endpoints[id].Pipeline
		if f.senders[id].isHeld {
			continue
		} else if f.senders[id].keyed != nil {
			f.fixAllKeyedSteps(EndpointID(id))
		} else if _, isConnected := history.listStepsTo(history.head); isConnected {
			f.fixHistory(EndpointID(id), history.head)
		} else {
			f.reportLoss(pipeline, Fencing, "the hash chain of the last instance of %v does not continue its accepted history", EndpointID(id))
		}
	}
	for index := range f.senders {
		id, from, pipeline := EndpointID(index), &f.senders[index], f.topology.Endpoints[index].Pipeline
		if from.unacknowledgedCount > 0 {
			f.reportLoss(pipeline, Liveness, "%d scheduled messages of %v were not acknowledged", from.unacknowledgedCount, id)
		}
		if f.topology.Endpoints[id].IsProducer && !from.isStopped {
			f.reportLoss(pipeline, Liveness, "%v did not finish its schedule", id)
		}
		for _, reader := range slices.Sorted(maps.Keys(from.edges)) {
			f.skipOptionalSlots(id, reader, math.MaxUint64)
			f.reportUndelivered(id, reader, from.edges[reader])
		}
		for len(from.slots) > 0 {
			f.retireFirstSlot(id)
		}
	}
}

func (f *flow) reportUndelivered(id, reader EndpointID, edge []*slot) {
	if len(edge) == 0 {
		return
	}
	promises := []Promise{Liveness}
	if !f.topology.Endpoints[id].IsProducer || edge[0].accepted != nil {
		promises = append(promises, Durability) // The message is, or derives from, one that the cluster accepted.
	}
	for _, promise := range promises {
		f.reportLoss(f.topology.Endpoints[id].Pipeline, promise, "%d messages of %v, from message %d, never reached %v",
			len(edge), id, edge[0].sequence, f.formatReader(reader))
	}
}

func (f *flow) formatReader(reader EndpointID) string {
	if reader == consumer {
		return "the consumer"
	}
	return f.topology.FormatEndpoint(reader)
}
