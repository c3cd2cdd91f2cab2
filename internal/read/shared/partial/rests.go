package partial

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// restLabel marks the series that has what rounding took from the sums of its group. It is not UTF-8, so no query can name it.
const restLabel = "\xffrest"

// WithRests is for a sum whose groups will be added up further, if wanted is set. A group whose values were rounded then has
// a second series in the result, with what they lack, and with one more label. So the sum of all is rounded only once.
// It returns t.
func (t *Table) WithRests(wanted bool) *Table {
	if wanted {
		t.ensureExtra().rests = true
	}
	return t
}

// WithRests is like that of a Table.
func (r *Replies) WithRests(wanted bool) *Replies {
	r.head.WithRests(wanted)
	return r
}

func (t *Table) hasRests() bool { return t.extra != nil && t.extra.rests }

func restLabels(group labels.Labels) labels.Labels {
	return labels.NewBuilder(group).Set(restLabel, "1").Labels()
}

func restValue(row []float64) float64 {
	return widen(row[0], errorOf(row[1])).lo
}

// finishRests sets v to the rests of some rows of sum, and reports whether any is not 0.
func finishRests(v, rows []float64) (found bool) {
	for j := range v {
		v[j] = Absent()
		if row := rows[j*sumWidth:]; !IsAbsent(row[0]) {
			v[j] = restValue(row)
			found = found || v[j] != 0
		}
	}
	return found
}

// appendRests adds the series of a group's rests, if it has any.
func (f *finisher) appendRests(group labels.Labels, c *cells) error {
	n := len(c.rows.v) / sumWidth
	f.values = slices.Grow(f.values[:0], n)[:n]
	if !finishRests(f.values, c.rows.v) {
		return nil
	}
	if f.charge != nil {
		if err := f.charge(n * int(unsafe.Sizeof(promql.FPoint{}))); err != nil {
			return err
		}
	}
	points := appendPoints(make([]promql.FPoint, 0, n), f.grid.At(c.rows.lo), f.grid.Step, f.values, 1, firstNumber)
	f.Matrix = append(f.Matrix, promql.Series{Metric: restLabels(group), Floats: points})
	f.rests++
	return nil
}
