package transport

import "slices"

// interval is the values from start up to, but not including, end.
type interval struct{ start, end uint64 }

func (i interval) length() int { return int(i.end - i.start) }

// rangeSet is a set of integers, as ascending intervals with gaps between them. It is fastest for its highest values.
type rangeSet []interval

// add inserts added. An empty interval counts as an element, because it stands for the content of an empty message.
func (s *rangeSet) add(added interval) {
	end := len(*s)
	if end > 0 && (*s)[end-1].start <= added.start && added.start <= (*s)[end-1].end { // the usual case
		(*s)[end-1].end = max((*s)[end-1].end, added.end)
		return
	}
	for end > 0 && (*s)[end-1].start > added.end {
		end--
	}
	start := end
	for ; start > 0 && (*s)[start-1].end >= added.start; start-- {
		merged := (*s)[start-1]
		added = interval{min(added.start, merged.start), max(added.end, merged.end)}
	}
	*s = slices.Replace(*s, start, end, added)
}

func (s rangeSet) covers(inner interval) bool {
	for _, outer := range slices.Backward(s) {
		if outer.start <= inner.start {
			return inner.end <= outer.end
		}
	}
	return false
}

// widen returns the interval of s that covers inner, or else inner.
func (s rangeSet) widen(inner interval) interval {
	for _, outer := range slices.Backward(s) {
		if outer.start <= inner.start && inner.end <= outer.end {
			return outer
		}
	}
	return inner
}

func (s rangeSet) contains(value uint64) bool { return s.covers(interval{value, value + 1}) }

// end returns one more than the highest value, or zero.
func (s rangeSet) end() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].end
}

// dropPrefix removes count elements from the head of queue, in amortized constant time for each.
func dropPrefix[T any](queue []T, count int) []T {
	const maxIdleCapacity = 32
	switch {
	case count == len(queue) && cap(queue) > maxIdleCapacity:
		return nil
	case 2*count >= len(queue):
		return slices.Delete(queue, 0, count)
	default:
		clear(queue[:count])
		return queue[count:]
	}
}
