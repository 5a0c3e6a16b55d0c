// Package decay measures recent rates with decayed sums.
package decay

import "time"

// TimeConstant is the time over which a Sum averages. At a steady rate, a Sum is the amount per TimeConstant.
const TimeConstant = time.Second

// Sum adds amounts, each decayed by its age at the last call of Add. The zero value is an empty sum.
type Sum struct {
	value      float64
	updateTime time.Duration
}

// Add adds amount at the monotonic time now. The decay since the last call is linear: an exponential one would
// overestimate a rate that arrives in a few large amounts.
func (s *Sum) Add(amount int64, now time.Duration) { s.AddWithTimeConstant(amount, now, TimeConstant) }

// AddWithTimeConstant is Add for a sum that averages over timeConstant instead of TimeConstant.
func (s *Sum) AddWithTimeConstant(amount int64, now, timeConstant time.Duration) {
	factor := max(0, 1-float64(now-s.updateTime)/float64(timeConstant))
	s.value, s.updateTime = s.value*factor+float64(amount), now
}

// Value returns the sum at the last call of Add.
func (s *Sum) Value() int64 { return int64(s.value) }
