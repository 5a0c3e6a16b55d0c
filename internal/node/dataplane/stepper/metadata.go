package stepper

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/task"
)

// setMetadata returns s. clockOffset converts the origin in encoded to this node's monotonic time.
func (s *Step) setMetadata(encoded []byte, clockOffset time.Duration) *Step {
	s.metadata, s.origin, s.hasAge = metadata.CutOrigin(encoded)
	s.origin += clockOffset
	return s
}

// isExpired reports whether the input of pending is older than the stage's ttl. A task without code leaves that to the next one.
func (s *inputSelector) isExpired(pending *Step) bool {
	if !pending.hasAge || s.instance.IsEmpty() {
		return false
	}
	ttl := time.Duration(s.Env.GetStage().TtlMs) * time.Millisecond
	return ttl > 0 && s.Env.Clock.Now()-pending.origin > ttl
}

// addAge returns the metadata of an output of pending, which has the age of its input. Results need none.
func (s *Stepper) addAge(pending *Step, content []byte) []byte {
	if s.Env.MaxTTL == 0 || len(s.Router.ListReaders()) == 0 {
		return content
	}
	origin := s.Env.Clock.Now()
	if pending.hasAge {
		origin = min(origin, pending.origin)
	}
	return metadata.AddOrigin(content, s.Appender.ConvertToAgeClock(origin))
}

// encodeOutputMetadata returns the event time and the headers of an output of pending.
func encodeOutputMetadata(pending *Step, output executor.Output) []byte {
	if !executor.HasOwnMetadata(output) {
		return pending.metadata
	}
	eventTime, headers := metadata.Decode(pending.metadata) // A handler may have modified the headers of its message.
	output = executor.InheritMetadata(output, task.Message{EventTime: eventTime, Headers: headers})
	return metadata.Encode(output.EventTime, output.Headers)
}
