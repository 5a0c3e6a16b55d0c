package gateway

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// ListProducers returns the next unfinished producers of a task whose names sort after afterName, or none at the end.
func (g *Gateway) ListProducers(id ident.TaskID, afterName string, done func([]*steplogpb.Producer, error)) (cancel func()) {
	return g.requestProducers(id, &proxypb.Request{Operation: &proxypb.Request_ListProducersAfter{ListProducersAfter: afterName}}, done)
}

// DeleteProducers deletes the positions of the named producers in a task, and returns the names of those that it had.
// maxStartIndex, if not 0, is a result of ReadNextIndex, and exempts the producers that started later.
func (g *Gateway) DeleteProducers(id ident.TaskID, names []string, maxStartIndex uint64, done func([]*steplogpb.Producer, error)) (cancel func()) {
	operation := &proxypb.Request_DeleteProducers{DeleteProducers: &proxypb.DeleteProducers{Names: names}}
	return g.requestProducers(id, &proxypb.Request{MaxStartIndex: maxStartIndex, Operation: operation}, done)
}

func (g *Gateway) requestProducers(id ident.TaskID, content *proxypb.Request, done func([]*steplogpb.Producer, error)) (cancel func()) {
	return g.sendRequest(id, content, func(reply *proxypb.Reply, err error) { done(reply.GetProducers(), err) })
}

// ReportEmptySpool sends report. done receives the task's time of the fleet, or 0 after an error.
func (g *Gateway) ReportEmptySpool(id ident.TaskID, report *proxypb.EmptySpool, done func(fleetTime int64)) (cancel func()) {
	content := &proxypb.Request{Operation: &proxypb.Request_EmptySpool{EmptySpool: report}}
	return g.sendRequest(id, content, func(reply *proxypb.Reply, _ error) { done(reply.GetFleetUnixNanoseconds()) })
}
