package partial

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Absent returns the value that marks a step with no result. It is Prometheus' stale marker, a
// signalling NaN that arithmetic never yields.
func Absent() float64 { return math.Float64frombits(value.StaleNaN) }

const absentBits = value.StaleNaN

// IsAbsent reports whether v is Absent.
func IsAbsent(v float64) bool { return math.Float64bits(v) == value.StaleNaN }

// Steps is one series' values on a grid. It is reusable, and a table keeps no part of it.
type Steps struct {
	Grid leaf.Grid
	// V has a value for each step: Absent where there is none, and 0 where there is a histogram or a run of samples.
	V []float64
	// H is empty, or parallel to V with nil for floats.
	H []*histogram.FloatHistogram

	notes notes
	runs  []stepRun // see SetSamples

	encoded []byte // scratch, as is floats
	floats  []float64
}

// Reset makes every step of g absent.
func (s *Steps) Reset(g leaf.Grid) {
	s.Resize(g)
	fill(s.V, Absent())
}

// Resize is Reset for a caller that will itself write all of V.
func (s *Steps) Resize(g leaf.Grid) {
	s.Grid = g
	s.V = slices.Grow(s.V[:0], g.N)[:g.N]
	clear(s.H)
	s.H = s.H[:0]
	s.notes = s.notes[:0]
	clear(s.runs)
	s.runs = s.runs[:0]
}

// SetHistogram makes h the value at step i.
func (s *Steps) SetHistogram(i int, h *histogram.FloatHistogram) {
	if len(s.H) == 0 {
		s.H = slices.Grow(s.H, len(s.V))[:len(s.V)]
	}
	s.V[i], s.H[i] = 0, h
}

// CopyUntil makes s a copy of the steps of o up to the time given.
func (s *Steps) CopyUntil(o *Steps, last int64) {
	s.Resize(o.Grid.Within(math.MinInt64, last))
	n := copy(s.V, o.V)
	for i, h := range o.H[:min(n, len(o.H))] {
		if h != nil {
			s.SetHistogram(i, h.Copy())
		}
	}
	for _, note := range o.notes {
		if note.lo < n {
			s.Annotate(note.text, note.lo, min(note.hi, n))
		}
	}
	for _, run := range o.runs {
		if run.step < n {
			s.runs = append(s.runs, run)
		}
	}
}

// Bytes estimates the memory of s.
func (s *Steps) Bytes() int {
	n := int(unsafe.Sizeof(*s)) + capBytes(s.V) + capBytes(s.H) + capBytes(s.notes)
	for _, h := range s.H {
		if h != nil {
			n += h.Size()
		}
	}
	for i := range s.runs {
		n += s.runs[i].bytes()
	}
	return n
}

// Annotate attaches the text of one of Prometheus' warnings or infos to the steps in [lo, hi).
func (s *Steps) Annotate(text string, lo, hi int) { s.notes.add(text, lo, hi) }

// Annotated reports whether any step has a note.
func (s *Steps) Annotated() bool { return len(s.notes) > 0 }

// Plain reports whether V says all there is.
func (s *Steps) Plain() bool { return len(s.H)+len(s.notes)+len(s.runs) == 0 }

// Empty reports whether adding s to a table would change nothing.
func (s *Steps) Empty() bool { return s.emptyIn(0, len(s.V)) }

// EmptyBetween is Empty for a table whose times are all in [from, to]. Any note makes it false.
func (s *Steps) EmptyBetween(from, to int64) bool { return s.emptyIn(stepRange(s.Grid, from, to)) }

func (s *Steps) emptyIn(lo, hi int) bool {
	for _, v := range s.V[lo:hi] {
		if !IsAbsent(v) {
			return false
		}
	}
	return len(s.notes) == 0
}

// trim returns the smallest range [lo, hi) of rows, each w wide, outside which all are absent.
func trim(v []float64, w int) (lo, hi int) {
	hi = len(v) / w
	for lo < hi && IsAbsent(v[lo*w]) {
		lo++
	}
	for lo < hi && IsAbsent(v[(hi-1)*w]) {
		hi--
	}
	return lo, hi
}

func fill[T any](s []T, v T) {
	const byOnes = 16 // Copying is quicker from there on.
	for i := range min(len(s), byOnes) {
		s[i] = v
	}
	for n := byOnes; n < len(s); n *= 2 {
		copy(s[n:], s[:n])
	}
}
