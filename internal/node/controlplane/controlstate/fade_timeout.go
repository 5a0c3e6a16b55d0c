package controlstate

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// SetFadeTimeout records the failure timeout that outlasts the fleet's usual fades, in whole milliseconds. It needs
// protocol version 4.
type SetFadeTimeout struct{ Timeout time.Duration }

func (o SetFadeTimeout) String() string             { return fmt.Sprintf("set the fade timeout to %v", o.Timeout) }
func (o SetFadeTimeout) addKeys(keys *ConflictKeys) { keys.addWrite(hashNumber('f', 0)) }

func (o SetFadeTimeout) apply(state *State) verdict {
	state.fadeTimeoutMs = uint32(o.Timeout.Milliseconds())
	return succeeded
}

func (o SetFadeTimeout) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetFadeTimeoutMs{SetFadeTimeoutMs: uint32(o.Timeout.Milliseconds())}}
}

// FadeTimeout returns the value of the last SetFadeTimeout, or 0. It is no part of a Change.
func (s *State) FadeTimeout() time.Duration { return time.Duration(s.fadeTimeoutMs) * time.Millisecond }
