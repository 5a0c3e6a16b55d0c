package api

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/locality"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *server) Locate(
	ctx context.Context, request *connect.Request[furrowv1.LocateRequest],
) (*connect.Response[furrowv1.LocateResponse], error) {
	if count := len(request.Msg.GetRoundTrips()); count > locality.MaxClientSampleCount {
		return nil, errcode.New(errcode.InvalidArgument, "round_trips has %d elements, expected at most %d", count, locality.MaxClientSampleCount)
	}
	var samples []controlstate.Distance
	for _, measured := range request.Msg.GetRoundTrips() {
		samples = append(samples, controlstate.Distance{Cell: measured.GetCell(), RoundTrip: time.Duration(measured.GetMicroseconds()) * time.Microsecond})
	}
	response := &furrowv1.LocateResponse{}
	return buildResponse(response, s.loop.Call(ctx, func() {
		state := s.node.Control.State()
		if own, found := state.Node(s.node.Env.Self.Name); found {
			response.NodeCell = own.GetCell()
		}
		next, cell := locality.LocateClient(state, samples, rendezvous.Key(rand.Uint64()))
		if response.ClientCell = cell; next != nil {
			response.NextAddress = next.APIAddress
		}
	}))
}
