package kernel

import (
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
)

// timing caches a frame's windows, with the grid and timestamps that they were found for. The series of one scrape have the
// same timestamps. So all but the first of a histogram's buckets reuse the windows, and whatever else depends only on
// timestamps.
type timing struct {
	grid  leaf.Grid // empty if nothing is remembered
	reach int64     // 0 if only the windows' ends were found
	t     []int64

	// windows is what rate, increase or delta need of each step, for the divisor per. 0 means not yet. gaps is what irate does.
	per     float64
	windows []rowWindow
	gaps    []float64
}

// maxRememberedTimes bounds the memory that an idle runner holds for its timing.
const maxRememberedTimes = 1 << 16

// repeats reports whether f's windows are those found last. If not, it expects the caller to find them.
func (m *timing) repeats(f *frame, reach int64) bool {
	if m.grid == f.grid && m.reach == reach && m.grid.N > 0 && equalTimes(m.t, f.t) {
		return true
	}
	m.grid = (leaf.Grid{})
	m.per = 0
	if f.grid.N > 1 && len(f.t) <= maxRememberedTimes {
		m.grid, m.reach, m.t = f.grid, reach, append(m.t[:0], f.t...)
	}
	return false
}

// equalTimes is slices.Equal, but compares arrays, which the runtime does with vector instructions.
func equalTimes(a, b []int64) bool {
	const n = 64
	if len(a) != len(b) {
		return false
	}
	if len(a) < n {
		return slices.Equal(a, b)
	}
	for i := 0; i+n < len(a); i += n {
		if *(*[n]int64)(a[i:]) != *(*[n]int64)(b[i:]) {
			return false
		}
	}
	return *(*[n]int64)(a[len(a)-n:]) == *(*[n]int64)(b[len(a)-n:])
}
