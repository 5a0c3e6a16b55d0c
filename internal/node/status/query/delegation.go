package query

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
)

const (
	// minDelegatedNodeCount is the number of nodes from which their handshakes take longer than a detour.
	minDelegatedNodeCount = 2 * maxConcurrentRequests
	// delegationTimeoutFactor covers the delegate's own attempt, and the transfer of its reports.
	delegationTimeoutFactor = 3
)

// CollectReportsThrough is CollectReports for a request that changes nothing, and may go to the whole cluster. A node has few
// sessions, and starts about 80 handshakes a second. It therefore divides many nodes among delegates, which should be the voters,
// because those have a session with every node. It then asks the nodes whose reports are still missing itself.
func (s *Service) CollectReportsThrough(delegates, nodes []string, request *querypb.Request, done func(map[string]*querypb.Report)) {
	if len(delegates) == 0 || len(nodes) < minDelegatedNodeCount {
		s.CollectReports(nodes, request, done)
		return
	}
	reports := map[string]*querypb.Report{}
	unasked, activeCount := slices.Collect(slices.Chunk(nodes, maxConcurrentRequests)), len(delegates)
	finishDelegate := func() {
		if activeCount--; activeCount > 0 {
			return
		}
		missing := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return reports[name] != nil })
		s.CollectReports(missing, request, func(direct map[string]*querypb.Report) {
			maps.Copy(reports, direct)
			done(reports)
		})
	}
	var delegateNext func(delegate string)
	delegateNext = func(delegate string) {
		if len(unasked) == 0 {
			finishDelegate()
			return
		}
		delegated := proto.CloneOf(request)
		delegated.DelegatedNodes, unasked = unasked[0], unasked[1:]
		s.startCollection(&collection{
			request: delegated, attemptCount: 1, timeoutFactor: delegationTimeoutFactor, unasked: []string{delegate},
			done: func(answers map[string]*querypb.Report) {
				if answers[delegate] == nil {
					finishDelegate()
					return
				}
				for _, answer := range answers[delegate].GetDelegatedReports() {
					reports[answer.GetNode()] = answer.GetReport()
				}
				delegateNext(delegate)
			},
		})
	}
	for _, delegate := range delegates {
		delegateNext(delegate)
	}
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
