package steplog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// An owner of protocol version 1 logged neither the id of a timer nor elapsed time. Only the calendar shows that an hour has passed.
func TestTimerOfProtocolVersion1KeepsItsCalendarDeadline(t *testing.T) {
	const setTime, delay = int64(time.Hour), int64(time.Hour + 30*time.Second)
	state := decodeState(&steplogpb.State{Timers: []*steplogpb.Timer{
		{Name: "calendar", Index: 7, SetUnixNanoseconds: setTime, DelayNanoseconds: delay},
		{Name: "monotonic", MessageId: "id", SetUnixNanoseconds: setTime, DelayNanoseconds: delay},
	}})
	step := state.ConvertCalendarTimers(1, time.Unix(0, setTime).Add(time.Hour))
	require.Len(t, step.TimerChanges, 1)
	require.Equal(t, "calendar", step.TimerChanges[0].Name)
	require.EqualValues(t, 30*time.Second, step.TimerChanges[0].DelayNanoseconds)
	require.Regexp(t, "/timer/calendar/7$", step.TimerChanges[0].MessageId)

	state.apply(Record{Record: &steplogpb.Record{Step: step}, Index: 8})
	require.Nil(t, state.ConvertCalendarTimers(1, time.Unix(0, setTime).Add(2*time.Hour)))
}
