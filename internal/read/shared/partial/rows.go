package partial

import "harborline.example/tidemark/internal/plan/leaf"

// rowOp is an aggregate whose state for floats is a fixed row of numbers a step.
type rowOp struct {
	width int
	// add folds v[i] into row i, and merge folds in row i of src. Both skip what is absent.
	add   func(rows, v []float64)
	merge func(rows, src []float64)
	// value returns the result for a row that is not absent.
	value func(row []float64) float64
}

func rowOpOf(op leaf.Op) rowOp {
	switch op {
	case leaf.None:
		return rowOp{1, overlay, overlay, firstNumber}
	case leaf.Sum:
		return rowOp{sumWidth, addSum, mergeSum, sumValue}
	case leaf.Avg:
		return rowOp{avgWidth, addAvg, mergeAvg, avgValue}
	case leaf.Count:
		return rowOp{1, addCount, mergeCount, firstNumber}
	case leaf.Group:
		return rowOp{1, addGroup, addGroup, firstNumber}
	case leaf.Min:
		return rowOp{1, addMin, addMin, firstNumber}
	case leaf.Max:
		return rowOp{1, addMax, addMax, firstNumber}
	case leaf.Stdvar:
		return rowOp{momentsWidth, addMoments, mergeMoments, variance}
	case leaf.Stddev:
		return rowOp{momentsWidth, addMoments, mergeMoments, deviation}
	}
	return rowOp{}
}

// rowWidth is 0 for an op that has no rows.
func rowWidth(op leaf.Op) int { return rowOpOf(op).width }

func firstNumber(row []float64) float64 { return row[0] }

// combine applies f to c's rows, each w wide, and to src's, each srcWidth wide, at shared times.
func (c *cells) combine(w int, o overlap, src span[float64], srcWidth int, f func(rows, src []float64)) {
	o = o.trim(src, srcWidth)
	if o.n == 0 {
		return
	}
	lo, hi := o.dstRange()
	rows, from := c.rows.cover(lo, hi, w, Absent()), src.v[(o.src-src.lo)*srcWidth:]
	if o.isRun() {
		f(rows, from[:o.n*srcWidth])
		return
	}
	for k := range o.n {
		f(rows[k*int(o.stride.dst)*w:][:w], from[k*int(o.stride.src)*srcWidth:][:srcWidth])
	}
}

// copyRows is a merge into cells that have no rows yet, at shared times that form a run.
func (c *cells) copyRows(w int, o overlap, src span[float64]) {
	o = o.trim(src, w)
	if o.n > 0 {
		c.rows = span[float64]{o.dst, append(c.rows.v, src.v[(o.src-src.lo)*w:][:o.n*w]...)}
	}
}

// trim drops the first and the last times for as long as src, whose rows are w wide, has none. It looks at no other
// rows, because a long series is added to one short table after another.
func (o overlap) trim(src span[float64], w int) overlap {
	if o.n == 0 {
		return o
	}
	from, to := o.srcRange()
	from = max(from, src.lo)
	lo, hi := trim(src.within(from, to, w), w)
	return o.clip(from+lo, from+hi)
}
