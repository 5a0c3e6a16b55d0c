package defects

// scarcityCatalog takes the rules for scarce radios out together, because no single omission makes a fleet collapse.
var scarcityCatalog = []defect{{
	name:     "liveness answer scarcity with more traffic",
	file:     "internal/base/timescale/timescale.go",
	original: "return Scale{excess: min(max(failureTimeout, BaseTimeout), MaxTimeout) - BaseTimeout}",
	mutated:  "return Scale{}",
	further: []defect{
		{
			file:     "internal/network/congestion/budget.go",
			original: "return b.fullTime.Sub(now) < scale.FailureTimeout()/2",
			mutated:  "return true",
		},
		{
			file:     "internal/network/congestion/budget.go",
			original: "return max(scale.ComputeProbeInterval(roundTripTime, scale.ScaleInterval(silence-timeout)), b.fullTime.Sub(now)-timeout)",
			mutated:  "return min(timeout, roundTripTime/3)",
		},
		{
			file:     "internal/network/congestion/budget.go",
			original: "return path.baseline.minRTT > scale.HeartbeatInterval()",
			mutated:  "return true",
		},
		{
			file:     "internal/network/transport/probe.go",
			original: "mayBeFade := p.measureSilence(now) < 2*t.TimeScale().FailureTimeout()",
			mutated:  "mayBeFade := t != nil",
		},
		{
			file:     "internal/network/congestion/capacity.go",
			original: "c.limit, c.hasOverflowed = c.peakRate, true",
			mutated:  "c.limit = 0",
		},
		{
			file:     "internal/network/transport/lane.go",
			original: "return isShort && (len(l.repeats) > 0 || l.sentBytes+int(l.nextOffset) < p.path.WindowBytes())",
			mutated:  "return isShort || l == nil",
		},
		{
			file:     "internal/network/transport/admission.go",
			original: "l.rank == rankUrgent && l.isDuplicate(message, p.path.IsStalled())",
			mutated:  "false",
		},
		{
			file:     "internal/platform/uplink.go",
			original: "return delivery.IsHolding(ClassUrgent) &&",
			mutated:  "return false && delivery.IsHolding(ClassUrgent) &&",
		},
		{
			file:     "internal/platform/budget.go",
			original: "return !b.IsBehind() && !b.AwaitsRoutes() && b.charge(work, budgetBurst)",
			mutated:  "return true",
		},
		{
			file:     "internal/platform/budget.go",
			original: "return now < b.recoveryTime",
			mutated:  "return false",
		},
		{
			file:     "internal/network/transport/dial_pacer.go",
			original: "return max(burst, d.busyUntil.Sub(now)) - burst",
			mutated:  "return 0 * burst",
		},
		{
			file:     "internal/node/messaging/relay/route.go",
			original: "case r.measureDirectSilence() < r.getTimeout():",
			mutated:  "case false:",
		},
		{
			file:     "internal/network/congestion/capacity.go",
			original: "case limit > 0 && c.hasStandingQueue():",
			mutated:  "case false:",
		},
		{
			file:     "internal/network/congestion/path.go",
			original: ", p.uplink.hasOverflowedRecently(now):",
			mutated:  ":",
		},
	},
	check: check{"internal/testing/simulator/experiment", "TestNarrowbandFleetDoesNotCollapse", "the fleet has collapsed"},
}}
