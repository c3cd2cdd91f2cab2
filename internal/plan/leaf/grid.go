package leaf

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// MaxSteps bounds a grid that arrives over the network.
const MaxSteps = 1 << 24

// Grid is N evaluation times, Step milliseconds apart, from Start. Step does not matter, and may be 0, if N is at most 1.
type Grid struct {
	Start, Step int64
	N           int
}

// Course says how a leaf's grid moves when its request slides. The zero value keeps its distance from the request.
type Course struct {
	// A grid that is cut from the multiples of a step, as a subquery's is, moves in jumps. It stays between two bounds
	// that do keep their distance, and that now lie Before its start and After its end. In a subquery Before is never 0.
	Before, After int64
	Pinned        bool // an @ with a number holds it still
}

// Instant is the grid of the one time t.
func Instant(t int64) Grid { return Grid{Start: t, N: 1} }

// Between is the grid from start up to and including end. A step of 0 gives the instant at start.
func Between(start, end, step int64) Grid {
	switch {
	case end < start:
		return Grid{Start: start, Step: step}
	case step == 0:
		return Instant(start)
	}
	return Grid{Start: start, Step: step, N: int((end-start)/step) + 1}
}

// At returns the i-th time.
func (g Grid) At(i int) int64 { return g.Start + int64(i)*g.Step }

// End returns the last time of a grid that is not empty.
func (g Grid) End() int64 { return g.At(g.N - 1) }

// Search returns the index of the first time at or after t, or N.
func (g Grid) Search(t int64) int {
	switch {
	case g.N == 0 || t <= g.Start:
		return 0
	case t > g.End():
		return g.N
	}
	return int((t - g.Start + g.Step - 1) / g.Step)
}

// Slice returns the times with index in [i, j).
func (g Grid) Slice(i, j int) Grid { return Grid{Start: g.At(i), Step: g.Step, N: max(j-i, 0)} }

// Within returns the times in [from, to]. Either bound may be an extreme of int64.
func (g Grid) Within(from, to int64) Grid {
	j := g.N
	if g.N > 0 && to < g.End() {
		j = g.Search(to + 1)
	}
	return g.Slice(g.Search(from), j)
}

// Append encodes g.
func (g Grid) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(b, g.Start), g.Step), uint64(g.N))
}

// ReadGrid decodes what Grid.Append wrote.
func ReadGrid(r *wire.Reader) Grid {
	start := r.Varint()
	step := r.Varint()
	n := r.Uvarint()
	g := Grid{Start: start, Step: step, N: int(n)}
	if n > MaxSteps || step < 0 || (n > 1 && (step == 0 || step > 1<<62/int64(n) || g.End() < start)) {
		r.Failf("grid of %d steps of %d ms", n, step)
		return Grid{}
	}
	return g
}

// Mod is t modulo step, never negative: the phase of t on a grid of that step.
func Mod(t, step int64) int64 {
	r := t % step
	if r < 0 {
		r += step
	}
	return r
}
