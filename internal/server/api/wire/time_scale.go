package wire

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
)

// EncodeTimeScale returns the value of a failure_timeout_ms field. It rounds up, because each change repeats every route.
func EncodeTimeScale(scale timescale.Scale) uint32 {
	const precision = 200 * time.Millisecond
	return uint32((scale.FailureTimeout() + precision - 1).Truncate(precision).Milliseconds())
}

// DecodeTimeScale is the inverse of EncodeTimeScale.
func DecodeTimeScale(failureTimeoutMs uint32) timescale.Scale {
	return timescale.New(time.Duration(failureTimeoutMs) * time.Millisecond)
}
