package kernel

import (
	"slices"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// AtEdge reports whether EvalEdge can run p: a selector, rate, increase or irate, and arithmetic on that.
func (p *Program) AtEdge() bool {
	w := &p.window
	known := w.selects || w.counter != nil || (w.call != nil && w.call.Func.Name == "irate")
	return known && p.inner == nil && !p.doubtsName() && !slices.ContainsFunc(p.stages, func(s stage) bool { return s.float == nil })
}

// UsesPast reports whether EvalEdge is helped by hints.
func (p *Program) UsesPast() bool { return !p.window.selects }

// EvalEdge writes the value of series i at a recent time to out[i*stride], as far as the ends of its window settle it. That
// takes no file, and a tenth of EvalEach's time. It sets unsettled[i] for the others. hints is parallel to ids.
func (r *Runner) EvalEdge(sh *store.Shard, ids []store.ID, hints []store.Hint, at int64, out []float64, stride int, unsettled []bool) {
	p, in := r.program, &r.edge
	sh.ReadEdge(in, ids, hints, store.Window{After: at - p.reach, Until: at, Tail: uint32(p.window.tail)})
	var (
		shape   store.Shape
		current int32   = store.Unsettled
		factor  float64 // of a change that is far from zero; 0 until it is needed
	)
	r.SamplesRead = 0
	for i := range in.Ends {
		e, x := &in.Ends[i], partial.Absent()
		if e.Shape == store.Unsettled {
			unsettled[i] = true
			continue
		}
		if e.Shape != current {
			current, shape, factor = e.Shape, in.Shapes[e.Shape], 0
		}
		r.SamplesRead += int64(shape.Count)
		switch change, counter := e.Last-e.First, p.window.counter; {
		case p.window.selects && shape.Count > 0:
			x = e.Last // A stale marker means absent.
		case shape.Count < 2:
		case counter == nil && e.Last < e.First:
			x = e.Last / seconds(shape.Last-shape.First)
		case counter == nil:
			x = change / seconds(shape.Last-shape.First)
		case !farFromZero(change, e.First, shape.Count-1):
			x = change * counter.factorOf(change, e.First, shape, at, p.reach)
		default:
			if factor == 0 {
				factor = counter.factorOf(0, 0, shape, at, p.reach)
			}
			x = change * factor
		}
		for k := 0; k < len(p.stages) && !partial.IsAbsent(x); k++ {
			x = p.stages[k].float(x)
		}
		out[i*stride] = x
	}
}

func (e *extrapolation) factorOf(change, first float64, s store.Shape, at, reach int64) float64 {
	return e.factor(change, first, s.First-(at-reach), s.Last-s.First, at-s.Last, int64(s.Count-1))
}
