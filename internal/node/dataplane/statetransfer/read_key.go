package statetransfer

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// readKey takes the entries as of the last logged step. It answers once that step has committed, and the followers have
// confirmed that no later owner can have committed another. It appends no record.
func (s *Service) readKey(c *request.Call, selected *furrowv1.KeyRange) {
	if err := s.checkKeyIsReadable(); err != nil {
		c.Fail(err)
		return
	}
	names := executor.NameRange{Start: string(selected.StartName), End: string(selected.EndName)}
	s.Keyed.ReadRange(string(selected.Key), names, func(page *furrowv1.StatePage, err error) {
		if err != nil {
			c.FailIfOwner(err)
		} else {
			s.Appender.ConfirmOwnership(func() { c.Complete(&proxypb.Reply{StatePage: page}) })
		}
	})
}

func (s *Service) checkKeyIsReadable() error {
	env := s.Env
	// An owner that has missed an update does not know whether the logged one has moved its state.
	if env.IsForwarding() || s.AwaitsMovedState() || layout.GetRevision(s.Appender.State().LayoutVersion()) > env.Pipeline.Revision {
		return errcode.New(errcode.Unavailable, "%s is being rescaled; retry when its state has moved", env.DescribeTask(env.ID))
	}
	var status taskstatus.Status
	s.Code.AddStatus(&status)
	if kind := status.FindKind(env.Pipeline.Revision); kind != "" && kind != taskstatus.KindKeyed && s.Keyed.CountLiveBytes() <= 0 {
		return errcode.New(errcode.InvalidArgument, "stage %q is %s, so it has no state by key; `furrow state export` writes a snapshot", env.GetStage().Name, kind)
	}
	return s.checkStateIsLocal()
}
