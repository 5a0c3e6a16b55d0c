package standby

import (
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/platform"
)

const (
	// A standby that yields again within relapseTime of its return has probably caused that overload.
	relapseTime = 20 * time.Second
	// It then waits for a delay that doubles between these bounds.
	minReturnDelay, maxReturnDelay = 20 * time.Second, 5 * time.Minute
)

// linkYield delays the return of a standby that has stopped its replay for an overload. Each return fetches the inputs of a
// checkpoint interval again, and can cause the next backlog.
type linkYield struct {
	isYielding bool
	// returnTime is that of the last return, or 0. The next one waits until earliestTime, which is delay after the last yield.
	returnTime, earliestTime, delay time.Duration
}

func (y *linkYield) recordYield(now time.Duration) {
	if y.returnTime != 0 && now-y.returnTime < relapseTime {
		y.delay = backoff.DoubleDelay(y.delay, minReturnDelay, maxReturnDelay)
	} else {
		y.delay = 0
	}
	y.isYielding, y.earliestTime = true, now+y.delay
}

// recordStart follows the start of a hotReplay.
func (y *linkYield) recordStart(now time.Duration) {
	if y.isYielding {
		y.isYielding, y.returnTime = false, now
	}
}

func (y *linkYield) allowsReturn(env platform.Env) bool {
	return !y.isYielding || env.Clock.Now() >= y.earliestTime && env.Network.MeasureUplink().Inbound == platform.LinkLoad{}
}
