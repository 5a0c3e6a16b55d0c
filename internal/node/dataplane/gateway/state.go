package gateway

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ReadState returns one page of an export of a task's state.
func (g *Gateway) ReadState(id ident.TaskID, transferID, pageIndex uint64, done func(*furrowv1.StatePage, error)) (cancel func()) {
	operation := &proxypb.Request_ReadState{ReadState: &proxypb.StateRequest{TransferId: transferID, PageIndex: pageIndex}}
	return g.sendRequest(id, &proxypb.Request{Operation: operation}, func(reply *proxypb.Reply, err error) { done(reply.GetStatePage(), err) })
}

// ReadKey returns the first committed entries of selected. It needs protocol version 4.
func (g *Gateway) ReadKey(id ident.TaskID, selected *furrowv1.KeyRange, done func(*furrowv1.StatePage, error)) (cancel func()) {
	operation := &proxypb.Request_ReadState{ReadState: &proxypb.StateRequest{KeyRange: selected}}
	return g.sendRequest(id, &proxypb.Request{Operation: operation}, func(reply *proxypb.Reply, err error) { done(reply.GetStatePage(), err) })
}

// WriteState commits one page of an import. Its entries must be distinct.
func (g *Gateway) WriteState(id ident.TaskID, transferID, pageIndex uint64, page *furrowv1.StatePage, done func(error)) (cancel func()) {
	operation := &proxypb.Request_WriteState{WriteState: &proxypb.StateRequest{TransferId: transferID, PageIndex: pageIndex, Page: page}}
	return g.sendRequest(id, &proxypb.Request{Operation: operation}, func(_ *proxypb.Reply, err error) { done(err) })
}
