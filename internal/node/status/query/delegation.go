package query

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
)

const (
	// minDelegatedNodeCount is the number of nodes from which their handshakes take longer than a detour.
	minDelegatedNodeCount = 2 * maxConcurrentRequests
	// delegationTimeoutFactor covers the delegate's own attempt, and the transfer of its reports.
	delegationTimeoutFactor = 3
	// substituteBatchSize is the number of handshakes that a substitute starts without delay.
	substituteBatchSize = 16
	// No delegation starts later than delegationPeriodFactor times the timeout of one attempt.
	delegationPeriodFactor = 10
)

// delegate asks up to batchSize nodes at a time for another node.
type delegate struct {
	name      string
	batchSize int
}

// delegation is one call of CollectReportsThrough.
type delegation struct {
	service        *Service
	request        *querypb.Request
	nodes, unasked []string
	idleDelegates  []delegate
	// Each of substitutes replaces one delegate that has not answered. Those that have reported go first.
	substitutes  []string
	pendingCount int
	deadline     time.Duration
	reports      map[string]*querypb.Report
	done         func(map[string]*querypb.Report)
}

// CollectReportsThrough is CollectReports for a request that changes nothing, and may go to the whole cluster. A node has few
// sessions, and starts about 80 handshakes a second. It therefore divides many nodes among delegates, which should be the voters,
// because those have a session with every node. It then asks up to minDelegatedNodeCount of the nodes whose reports are still
// missing itself. The duration does not grow with the number of silent nodes.
func (s *Service) CollectReportsThrough(delegates, nodes []string, request *querypb.Request, done func(map[string]*querypb.Report)) {
	if len(delegates) == 0 || len(nodes) < minDelegatedNodeCount {
		s.CollectReports(nodes, request, done)
		return
	}
	d := &delegation{
		service: s, request: request, nodes: nodes, unasked: slices.Clone(nodes), reports: map[string]*querypb.Report{}, done: done,
		deadline: s.env.Clock.Now() + delegationPeriodFactor*s.computeAttemptTimeout(""),
	}
	for _, name := range delegates {
		d.idleDelegates = append(d.idleDelegates, delegate{name: name, batchSize: maxConcurrentRequests})
	}
	for _, name := range nodes {
		if s.env.Network.HasSession(name) && !slices.Contains(delegates, name) {
			d.substitutes = append(d.substitutes, name)
		}
	}
	d.startBatches()
}

func (d *delegation) startBatches() {
	for len(d.unasked) > 0 && len(d.idleDelegates) > 0 && d.service.env.Clock.Now() < d.deadline {
		asked, request := d.idleDelegates[0], proto.CloneOf(d.request)
		count := min(asked.batchSize, len(d.unasked))
		request.DelegatedNodes, d.unasked, d.idleDelegates = d.unasked[:count], d.unasked[count:], d.idleDelegates[1:]
		d.pendingCount++
		d.service.startCollection(&collection{
			request: request, attemptCount: 1, timeoutFactor: delegationTimeoutFactor, unasked: []string{asked.name},
			done: func(answers map[string]*querypb.Report) {
				d.finishBatch(asked, request.DelegatedNodes, answers[asked.name])
			},
		})
	}
	if d.pendingCount == 0 {
		d.askMissingNodes()
	}
}

// finishBatch takes a nil answer if asked was silent.
func (d *delegation) finishBatch(asked delegate, batch []string, answer *querypb.Report) {
	d.pendingCount--
	for _, delegated := range answer.GetDelegatedReports() {
		d.reports[delegated.GetNode()] = delegated.GetReport()
	}
	if answer != nil {
		d.idleDelegates = append(d.idleDelegates, asked)
	} else if d.unasked = append(d.unasked, batch...); len(d.substitutes) > 0 {
		index := max(0, slices.IndexFunc(d.substitutes, func(name string) bool { return d.reports[name] != nil }))
		d.idleDelegates = append(d.idleDelegates, delegate{name: d.substitutes[index], batchSize: substituteBatchSize})
		d.substitutes = slices.Delete(d.substitutes, index, index+1)
	}
	d.startBatches()
}

// askMissingNodes prefers those that need no handshake.
func (d *delegation) askMissingNodes() {
	env := d.service.env
	var peers, others []string
	for _, name := range d.nodes {
		switch {
		case d.reports[name] != nil:
		case name == env.Self.Name || env.Network.HasSession(name):
			peers = append(peers, name)
		default:
			others = append(others, name)
		}
	}
	missing := slices.Concat(peers, others)
	d.service.CollectReports(missing[:min(len(missing), minDelegatedNodeCount)], d.request, func(direct map[string]*querypb.Report) {
		maps.Copy(d.reports, direct)
		d.done(d.reports)
	})
}

// serveDelegation replies in ClassData, so that the reports do not delay consensus.
func (s *Service) serveDelegation(to string, requestID uint64, request *querypb.Request) {
	nodes := request.GetDelegatedNodes()
	request.DelegatedNodes = nil
	s.startCollection(&collection{
		request: request, attemptCount: 1, timeoutFactor: 1, unasked: nodes,
		done: func(reports map[string]*querypb.Report) {
			answer := &querypb.Report{}
			for _, name := range nodes {
				if report := reports[name]; report != nil {
					answer.DelegatedReports = append(answer.DelegatedReports, &querypb.DelegatedReport{Node: name, Report: report})
				}
			}
			s.env.Network.Send(to, platform.ServiceQuery, platform.ClassData, &querypb.Envelope{RequestId: requestID, Body: &querypb.Envelope_Report{Report: answer}})
		},
	})
}
