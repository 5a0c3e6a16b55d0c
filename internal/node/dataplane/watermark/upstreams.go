package watermark

import (
	"strconv"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Upstreams holds the last watermark of each upstream task.
type Upstreams struct {
	inputs map[ident.TaskID]*upstream
}

type upstream struct {
	input
	name, holder string
}

// NewUpstreams continues from the logged inputs of a task. One that had sent a permit holds the watermark until its next.
func NewUpstreams(logged []*steplogpb.WatermarkInput) *Upstreams {
	u := &Upstreams{inputs: map[ident.TaskID]*upstream{}}
	for _, stored := range logged {
		id, _ := strconv.ParseUint(stored.Name, 16, 64)
		in := u.getInput(ident.TaskID(id))
		if in.holder = stored.Watermark.GetHolder(); stored.Watermark.GetIsPermit() {
			in.permit = stored.Watermark.GetUnixNanoseconds()
		} else {
			in.state, in.time = active, stored.Watermark.GetUnixNanoseconds()
		}
	}
	return u
}

func (u *Upstreams) getInput(id ident.TaskID) *upstream {
	if u.inputs[id] == nil {
		u.inputs[id] = &upstream{input: input{state: following, time: None, permit: None}, name: strconv.FormatUint(uint64(id), 16)}
	}
	return u.inputs[id]
}

func (u *Upstreams) summarize(senders []ident.TaskID) summary {
	return summarize(func(yield func(string, *input) bool) {
		for _, id := range senders {
			if in := u.getInput(id); !yield(in.name, &in.input) {
				return
			}
		}
	})
}

// Observe applies a watermark of sender, which is one of senders. It returns what the step that consumes it must log.
func (u *Upstreams) Observe(sender ident.TaskID, received *steplogpb.Watermark, senders []ident.TaskID) *steplogpb.WatermarkInput {
	in := u.getInput(sender)
	switch in.holder = received.Holder; {
	case !received.IsPermit:
		in.state, in.time = active, received.UnixNanoseconds
		u.summarize(senders) // The next Combine may come only after this input has become quiet again.
	case received.UnixNanoseconds != in.permit || in.state == active: // A new owner may repeat a permit.
		in.state = following
		in.applyPermit(received.UnixNanoseconds, u.summarize(senders))
	}
	return &steplogpb.WatermarkInput{Name: in.name, Watermark: received}
}

// Combine returns the watermark of a task that senders may send to. describe names a task that has sent none.
func (u *Upstreams) Combine(senders []ident.TaskID, describe func(ident.TaskID) string) Watermark {
	s := u.summarize(senders)
	combined, holder := Watermark{Time: s.permit, IsPermit: true}, s.permitHolder
	if s.isHeld {
		combined, holder = Watermark{Time: s.heldTime}, s.holder
	}
	for _, id := range senders {
		if in := u.inputs[id]; in.name == holder {
			if combined.Holder = in.holder; in.holder == "" {
				combined.Holder = describe(id)
			}
			return combined
		}
	}
	return Watermark{Time: None}
}
