package steplog

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// MaxTimerDelay keeps deadlines from overflowing. It is more than a century.
const MaxTimerDelay = math.MaxInt64 / 2

// EncodeTimerName returns the logged name of a keyed task's timer.
func EncodeTimerName(key, name string) string {
	return ident.KeyedTimerPrefix + strconv.QuoteToASCII(key) + name
}

// DecodeTimerName is the inverse of EncodeTimerName. The timers of other tasks have no key.
func DecodeTimerName(logged string) (key, name string) {
	logged = GetOriginalTimerName(logged)
	if suffix, isKeyed := strings.CutPrefix(logged, ident.KeyedTimerPrefix); isKeyed {
		if quoted, err := strconv.QuotedPrefix(suffix); err == nil {
			key, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
			return key, suffix[len(quoted):]
		}
	}
	return "", logged
}

// IsKeyedTimer reports whether logged is a result of EncodeTimerName.
func IsKeyedTimer(logged string) bool {
	_, name := DecodeTimerName(logged)
	return name != GetOriginalTimerName(logged)
}

// GetRemainingTime is negative for an overdue timer.
func GetRemainingTime(timer *steplogpb.Timer) time.Duration {
	return time.Duration(max(0, timer.DelayNanoseconds) - timer.ElapsedNanoseconds)
}

// SortByDeadline returns timers in the order of their expiry.
func SortByDeadline(timers []*steplogpb.Timer) []*steplogpb.Timer {
	return slices.SortedStableFunc(slices.Values(timers), func(a, b *steplogpb.Timer) int {
		return cmp.Or(cmp.Compare(GetRemainingTime(a), GetRemainingTime(b)), cmp.Compare(a.Index, b.Index))
	})
}

// ComputeMovedDelay returns the nanoseconds for the timer at index in a transfer. They keep overdue timers in that order.
func ComputeMovedDelay(remaining time.Duration, index int) int64 {
	return int64(min(max(0, remaining), MaxTimerDelay)) + int64(index)
}
