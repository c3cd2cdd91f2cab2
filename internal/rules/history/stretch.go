package history

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// These stand for no limit. Adding a window to them cannot overflow.
	earliest, latest = math.MinInt64 / 4, math.MaxInt64 / 4
	// maxStretches bounds a list of stretches. Any further ones are joined to the last.
	maxStretches = 1000
)

// Stretch is the times from From to To, both included, and why they were left out.
type Stretch struct {
	From int64  `json:"from_ms"`
	To   int64  `json:"to_ms"`
	Why  string `json:"why"`
}

func (s Stretch) has(t int64) bool { return s.From <= t && t <= s.To }

func (s Stretch) isEmpty() bool { return s.From > s.To }

func (s Stretch) within(other Stretch) Stretch {
	return Stretch{max(s.From, other.From), min(s.To, other.To), s.Why}
}

// on narrows a stretch to its first and last times of a grid.
func (s Stretch) on(grid schedule.Grid) Stretch {
	return Stretch{grid.After(s.From - 1), grid.Latest(s.To), s.Why}
}

type stretches []Stretch

// add joins a stretch to the last one if it has the same reason, and begins at most gap after it.
func (list *stretches) add(s Stretch, gap int64) {
	if s.isEmpty() {
		return
	}
	if n := len(*list); n > 0 {
		last := &(*list)[n-1]
		adjoins := s.Why == last.Why && last.From <= s.From && s.From <= last.To+gap
		if adjoins || n == maxStretches {
			last.From = min(last.From, s.From)
			last.To = max(last.To, s.To)
			return
		}
	}
	*list = append(*list, s)
}

func (list stretches) has(t int64) bool {
	return slices.ContainsFunc(list, func(s Stretch) bool { return s.has(t) })
}

// sorted returns the same times of a grid in order, with no overlaps.
func (list stretches) sorted(grid schedule.Grid) (out stretches) {
	rest := Stretch{From: earliest, To: latest}
	for _, s := range slices.SortedStableFunc(slices.Values(list), func(a, b Stretch) int { return cmp.Compare(a.From, b.From) }) {
		out.add(s.within(rest).on(grid), grid.Interval)
		rest.From = max(rest.From, s.To+1)
	}
	return out
}

// outside returns the parts of a stretch that a sorted list lacks.
func (list stretches) outside(whole Stretch) (parts []Stretch) {
	for _, s := range list {
		parts = append(parts, Stretch{From: whole.From, To: min(whole.To, s.From-1)})
		whole.From = max(whole.From, s.To+1)
	}
	return slices.DeleteFunc(append(parts, whole), Stretch.isEmpty)
}
