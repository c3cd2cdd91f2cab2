package block

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// Want names the parts of Stats that can take decoding to get. The others are void.
type Want byte

// The parts.
const (
	WantSum Want = 1 << iota
	WantDrops
)

// Stats describes the float samples in a range, leaving out stale markers. It does not depend on where the samples lie.
type Stats struct {
	Count         int
	Skipped       int // of Count, those that were not decoded, since a block's header described them
	FirstT, LastT int64
	First, Last   float64
	Min, Max      float64
	Sum, Lost     float64   // the nearest float to the sum, and what that leaves out
	Drops         []float64 // the value before each sample that is below it, in order
}

// add adds x and a much smaller lost to the sum. Knuth's two-sum recovers the rounding error without a branch.
func (st *Stats) add(x, lost float64) {
	sum := st.Sum + x
	part := sum - st.Sum
	st.Sum, st.Lost = sum, st.Lost+((st.Sum-(sum-part))+(x-part)+lost)
}

// round moves to Sum all of Lost that it can hold, and reports whether it is finite.
func (st *Stats) round() bool {
	lost := st.Lost
	st.Lost = 0
	st.add(lost, 0)
	return math.Abs(st.Sum) <= math.MaxFloat64
}

// Stats describes s. It returns false if s holds a histogram, a NaN or an infinity, or if the sum overflows.
func (s *Samples) Stats(want Want) (Stats, bool) {
	if st, ok := s.risingStats(); ok {
		return st, true
	}
	var st Stats
	for i, v := range s.V {
		if math.Float64bits(v) == value.StaleNaN {
			continue
		}
		st.Count++
		if st.Count == 1 {
			st.FirstT = s.T[i]
			st.First = v
			st.Min = v
			st.Max = v
		} else if want&WantDrops != 0 && v < st.Last {
			st.Drops = append(st.Drops, st.Last)
		}
		if v < st.Min {
			st.Min = v
		}
		if v > st.Max {
			st.Max = v
		}
		st.add(v, 0)
		st.LastT = s.T[i]
		st.Last = v
	}
	ok := st.round() && len(s.H) == 0
	return st, ok
}

// risingStats is Stats for the usual counter or constant: whole numbers that never fall, and are small enough to add
// exactly. It gives up at the first sample that is not so.
func (s *Samples) risingStats() (Stats, bool) {
	n := len(s.V)
	if n == 0 || len(s.H) > 0 || !(s.V[0] > 0 && s.V[n-1]*float64(n) < 1<<53) {
		return Stats{}, false
	}
	var sum, before int64
	for _, v := range s.V {
		whole := int64(v)
		if float64(whole) != v || whole < before {
			return Stats{}, false
		}
		sum, before = sum+whole, whole
	}
	first, last := s.V[0], s.V[n-1]
	return Stats{Count: n, FirstT: s.T[0], LastT: s.T[n-1], First: first, Last: last, Min: first, Max: last, Sum: float64(sum)}, true
}

// Extend adds the stats of later samples. It returns false if they are not all later, or if the sum overflows.
func (st *Stats) Extend(next Stats, want Want) bool {
	if next.Count == 0 {
		return true
	}
	if st.Count == 0 {
		*st = next
		return true
	}
	if next.FirstT <= st.LastT {
		return false
	}
	if want&WantDrops != 0 && next.First < st.Last {
		st.Drops = append(st.Drops, st.Last)
	}
	if next.Min < st.Min {
		st.Min = next.Min
	}
	if next.Max > st.Max {
		st.Max = next.Max
	}
	st.add(next.Sum, next.Lost)
	st.Count = st.Count + next.Count
	st.Drops = append(st.Drops, next.Drops...)
	st.LastT = next.LastT
	st.Last = next.Last
	st.Skipped = st.Skipped + next.Skipped
	return st.round()
}

// AddSum adds the Sum and the Lost of other samples, and reports whether the sum is still finite.
func (st *Stats) AddSum(sum, lost float64) bool {
	st.add(sum, lost)
	return st.round()
}
