package segment

import (
	"math"
	"slices"
)

// NoSamples is the newest time of a series that has no samples.
const NoSamples = math.MinInt64 + 1

// Range is an inclusive range of times. It is empty if MinT > MaxT.
type Range struct{ MinT, MaxT int64 }

// Overlaps reports whether r shares a time with [mint, maxt].
func (r Range) Overlaps(mint, maxt int64) bool { return max(r.MinT, mint) <= min(r.MaxT, maxt) }

func (r Range) contains(o Range) bool { return r.MinT <= o.MinT && o.MaxT <= r.MaxT }

func (r *Range) widen(mint, maxt int64) { r.MinT, r.MaxT = min(r.MinT, mint), max(r.MaxT, maxt) }

// AllTimes returns the range that holds every other.
func AllTimes() Range { return Range{math.MinInt64, math.MaxInt64} }

// NoTimes returns the empty range.
func NoTimes() Range { return Range{math.MaxInt64, math.MinInt64} }

// Instant returns the range of one time.
func Instant(t int64) Range { return Range{t, t} }

// Hull returns the least range that holds r and o.
func (r Range) Hull(o Range) Range { return Range{min(r.MinT, o.MinT), max(r.MaxT, o.MaxT)} }

// Widened returns r with a margin on both sides, as far as int64 goes.
func (r Range) Widened(margin int64) Range {
	return Range{
		MinT: max(r.MinT, math.MinInt64+margin) - margin,
		MaxT: min(r.MaxT, math.MaxInt64-margin) + margin,
	}
}

// TimesWithin returns the part of some ascending times that lies in [mint, maxt].
func TimesWithin(times []int64, mint, maxt int64) []int64 {
	from, _ := slices.BinarySearch(times, mint)
	times = times[from:]
	to, found := slices.BinarySearch(times, maxt)
	if found {
		to++
	}
	return times[:to]
}

// GapBetween returns the step from one time to a later one, or 0 if that does not fit.
func GapBetween(from, to int64) int32 {
	if gap := uint64(to - from); gap < 1<<31 {
		return int32(gap)
	}
	return 0
}
