package kernel

import "harborline.example/tidemark/internal/lane"

// measureVector is measureAll for n steps, which is a positive multiple of 4. last is the index of the last time.
//
//go:noescape
func measureVector(windows *rowWindow, los, his *int32, n int, t *int64, last int, start, step, reach int64, per float64)

// measureQuads is measureAll for the first steps, four at a time. It returns how many those are.
func (e extrapolation) measureQuads(windows []rowWindow, f *frame) int {
	n := len(windows) &^ (lane.QuadLen - 1)
	if !lane.Vector || n == 0 || len(f.t) < 2 {
		return 0
	}
	measureVector(&windows[0], &f.lo[:n][0], &f.hi[:n][0], n, &f.t[0], len(f.t)-1, f.grid.Start-f.reach, f.grid.Step, f.reach, e.per)
	return n
}
