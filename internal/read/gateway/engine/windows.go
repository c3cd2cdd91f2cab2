package engine

import (
	"slices"
	"sync/atomic"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// keptWindows is more than the ranges and grids on which one text is usually shown.
const keptWindows = 16

// servedWindows holds the windows of the latest summaries that have answered a leaf, even after those summaries are gone.
// Admission uses it to tell a query that has lost its summary from the same text over a range that never had one.
type servedWindows struct {
	all atomic.Pointer[[]plan.Window] // the newest first, and never changed in place
}

func (s *servedWindows) add(w plan.Window) {
	for {
		old := s.all.Load()
		var known []plan.Window
		if old != nil {
			known = *old
		}
		if slices.Contains(known, w) {
			return
		}
		if all := append([]plan.Window{w}, known[:min(len(known), keptWindows-1)]...); s.all.CompareAndSwap(old, &all) {
			return
		}
	}
}

// miss reports whether no recorded window reaches g. It returns false until a window has been added.
func (s *servedWindows) miss(g leaf.Grid, now int64) bool {
	all := s.all.Load()
	return all != nil && !slices.ContainsFunc(*all, func(w plan.Window) bool { return w.Reaches(g, now) })
}
