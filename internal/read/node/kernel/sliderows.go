package kernel

import (
	"math"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// minSlidingLanes is the fewest for which sliding over rows pays. That costs about the same for any number.
const minSlidingLanes = 3

// slidingRows is the part of a rowsKernel that needs every sample of a window.
type slidingRows struct{}

func (slidingRows) cut(ps *pass) {
	ps.cutWindows()
	ps.listEmpty(1)
}

// extremeOfRows is max_over_time, or min_over_time.
type extremeOfRows struct {
	slidingRows
	greatest bool
}

func (x extremeOfRows) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	rows, err := e.pickAll(ps, 0, int32(len(ps.t)), m)
	if err != nil {
		return err
	}
	slide(ps.lo, ps.hi, &e.extremes, slider[lane.Row]{
		reduce: func(s *lane.Row, lo, hi int32) {
			*s = rows[lo]
			x.fold(s, &rows[lo], int(hi-lo), m)
		},
		extend: func(s, next *lane.Row) { x.fold(s, next, 1, m) },
		emit:   func(step int, s *lane.Row) { out[step] = *s },
	})
	return nil
}

// fold takes n rows into s, from first on.
func (x extremeOfRows) fold(s, first *lane.Row, n int, m lane.Mask) {
	if lane.Vector {
		from, to := m.QuadRange()
		foldExtremesVector(&s[from], &first[from], n, to-from, x.greatest)
		return
	}
	better := lesser
	if x.greatest {
		better = greater
	}
	for _, row := range unsafe.Slice(first, n) {
		for l := range m.All() {
			s[l] = better(s[l], row[l])
		}
	}
}

// rowSums is a pair for each lane.
type rowSums struct{ a, b lane.Row }

// sumOfRows is sum_over_time, or avg_over_time.
type sumOfRows struct {
	slidingRows
	mean bool
}

func (x sumOfRows) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	rows, err := e.pickAll(ps, 0, int32(len(ps.t)), m)
	if err != nil {
		return err
	}
	var least, most lane.Row
	if len(rows) > 0 {
		extremeOfRows{}.fold(&least, &rows[0], len(rows), m)
		extremeOfRows{greatest: true}.fold(&most, &rows[0], len(rows), m)
	}
	slide(ps.lo, ps.hi, &e.sums, slider[rowSums]{
		reduce: func(s *rowSums, lo, hi int32) {
			*s = rowSums{}
			s.add(&rows[lo], int(hi-lo), m)
		},
		extend: func(s, next *rowSums) {
			for l := m.First(); l < m.End(); l++ {
				s.b[l] += next.b[l]
			}
			s.add(&next.a, 1, m)
		},
		emit: func(step int, s *rowSums) {
			count := float64(ps.hi[step] - ps.lo[step])
			for l := range m.All() {
				if x.mean {
					out[step][l] = partial.Mean(s.a[l], s.b[l], count)
				} else {
					out[step][l] = partial.Settle(s.a[l], s.b[l])
				}
				if math.IsNaN(s.b[l]) { // The sum is not finite.
					e.overflows |= lane.Only(l)
				} else if (extremes{least[l], most[l]}).mayShow(s.a[l]+s.b[l], int(count)) {
					e.cancelled |= lane.Only(l)
				}
			}
		},
	})
	return nil
}

// add adds n rows, from first on.
func (s *rowSums) add(first *lane.Row, n int, m lane.Mask) {
	if lane.Vector {
		from, to := m.QuadRange()
		addRowsVector(&s.a[from], &first[from], n, to-from)
		return
	}
	for _, row := range unsafe.Slice(first, n) {
		for l := range m.All() {
			sum := pair{s.a[l], s.b[l]}.plus(row[l])
			s.a[l] = sum.a
			s.b[l] = sum.b
		}
	}
}
