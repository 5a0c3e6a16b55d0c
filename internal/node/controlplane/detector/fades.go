package detector

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// maxFadeDuration is a fade of 3 s and the error of its measurement. A longer silence is an outage.
	maxFadeDuration = 3500 * time.Millisecond

	maxSampleCount = 128
	maxSampleAge   = 10 * time.Minute
	// samplesPerOutlier is the number of samples for each further long silence that is disregarded.
	samplesPerOutlier = 40
	// recentSampleCount shorter silences end the effect of an episode of long ones.
	recentSampleCount = 20
	// priorSampleCount is the weight of the present timeout among the samples. That many outages are not yet taken for fades.
	priorSampleCount = 6
	// Silences that begin or end within commonCauseWindow have one cause, such as a failed backhaul link.
	commonCauseWindow = 2 * maxObserverCount * baseHeartbeatInterval
)

// silenceSample is a silence that ended, as a decider measured it.
type silenceSample struct {
	name     string
	duration time.Duration
	endedAt  time.Duration
	// isDuringOverload means that the decider was short of CPU time. The silence then says nothing about the radio.
	isDuringOverload bool
}

func (s silenceSample) hasExpired(now time.Duration) bool {
	return now-s.endedAt > maxSampleAge || s.isDuringOverload && now-s.endedAt > maxStallAge
}

func (s silenceSample) hasCommonCause(earlier silenceSample) bool {
	endGap := s.endedAt - earlier.endedAt
	return endGap < commonCauseWindow || (endGap-s.duration+earlier.duration).Abs() < commonCauseWindow
}

// fadeHistory holds recent silences, oldest first, and tells fades from outages by their distribution.
type fadeHistory []silenceSample

// addSample counts the silences of one cause once.
func (h *fadeHistory) addSample(sample silenceSample) {
	if sample.duration <= maxFadeDuration && !slices.ContainsFunc(*h, sample.hasCommonCause) {
		*h = append((*h)[max(0, len(*h)+1-maxSampleCount):], sample)
	}
}

func (h *fadeHistory) deleteExpired(now time.Duration) {
	*h = slices.DeleteFunc(*h, func(sample silenceSample) bool { return sample.hasExpired(now) })
}

// estimateTimeout returns a tenth more than the longest usual silence, or 0 if too few nodes have been silent. safeTimeout
// adds a margin for the small number of samples.
//
// It disregards the silences far above the median, which are outages. It also disregards the nodes with the very
// longest ones, at least one, so that one bad radio does not slow every failover.
func (h fadeHistory) estimateTimeout(presentTimeout time.Duration) (timeout, safeTimeout time.Duration) {
	durations := slices.Repeat([]time.Duration{presentTimeout}, priorSampleCount)
	for _, sample := range h {
		durations = append(durations, sample.duration)
	}
	slices.Sort(durations)
	outageDuration := 3 * durations[(len(durations)-1)/2]

	fades := slices.DeleteFunc(slices.Clone(h), func(sample silenceSample) bool { return sample.duration > outageDuration })
	longestByNode := map[string]time.Duration{}
	for _, fade := range fades {
		longestByNode[fade.name] = max(longestByNode[fade.name], fade.duration)
	}
	descending := slices.SortedFunc(maps.Values(longestByNode), func(a, b time.Duration) int { return cmp.Compare(b, a) })
	outlierCount := 1 + min(len(fades)/samplesPerOutlier, len(descending)/4)
	if outlierCount >= len(descending) {
		return 0, 0
	}
	longest := descending[outlierCount]
	// Few samples understate the longest fade, by about this much if the durations are uniform.
	samplingMargin := 2 * max(0, longest-minToleratedFade) / time.Duration(len(fades))
	limit := fades.estimateRecentTimeout()
	return min(longest*11/10, limit), min(longest*11/10+samplingMargin, limit)
}

// estimateRecentTimeout returns a timeout that outlasts the recent samples, with a margin for their small number.
func (h fadeHistory) estimateRecentTimeout() (timeout time.Duration) {
	for _, sample := range h[max(0, len(h)-recentSampleCount):] {
		timeout = max(timeout, sample.duration*5/4)
	}
	return timeout
}
