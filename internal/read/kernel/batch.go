package kernel

import (
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// needs is the samples of each window that a kernel looks at. It may also use how many there are, and all their times.
type needs uint8

const (
	needsAll   needs = iota
	needsLast        // the last
	needsPair        // the last two
	needsEnds        // the first and the last, and for a counter its drops
	needsTimes       // none
)

// Past these lengths of window, block headers settle a step sooner than a store.Reader does.
const (
	maxReadReach = 2 * 3600_000
	maxEndsReach = 6 * 3600_000
)

// minTrimmed is the fewest steps for which it pays to leave out those before and after a series' samples.
const minTrimmed = 16

// readsTogether reports whether a store.Reader is the quickest way to the samples that g needs.
func (p *Program) readsTogether(g leaf.Grid) bool {
	reach, gap := int64(maxReadReach), int64(loadCost)
	if p.window.needs != needsAll {
		reach, gap = maxEndsReach, 8*loadCost
	}
	return p.inner == nil && g.N > 0 && (p.reach <= reach || !p.prefersStats(g)) && (g.N == 1 || g.Step-p.reach < gap)
}

// EvalEach is Eval for each series in turn. The steps, r.Newest and r.SamplesRead are valid during the visit. It is
// quickest if the series of one scrape are neighbours, and if there are a few dozen or more.
func (r *Runner) EvalEach(sh *store.Shard, series []store.Series, g leaf.Grid, visit func(i int, steps *partial.Steps)) error {
	p := r.program
	alone := func(i int) error {
		steps, err := r.Eval(sh, series[i], g)
		if r.frame.found = false; err == nil {
			visit(i, steps)
		}
		return err
	}
	if !p.readsTogether(g) {
		for i := range series {
			if err := alone(i); err != nil {
				return err
			}
		}
		return nil
	}
	in := store.Range{MinT: g.Start - p.reach + 1, MaxT: g.End(), From: g.Start, Tail: p.window.tail}
	return sh.Each(&r.reader, series, in, func(i int) error {
		if ok, err := r.evalOpen(sh, &series[i], g); err != nil {
			return err
		} else if !ok {
			return alone(i)
		}
		steps, err := r.finish(sh, &series[i])
		if err == nil {
			visit(i, steps)
		}
		return err
	})
}

// evalOpen writes the window function's values for the series that is open in the reader, or else returns false.
func (r *Runner) evalOpen(sh *store.Shard, s *store.Series, g leaf.Grid) (ok bool, err error) {
	in, f, w := &r.reader, &r.frame, &r.program.window
	if !in.Plain {
		return false, nil
	}
	n := len(in.T)
	if in.EndsStale && w.call != nil { // a window holds no stale marker
		n--
	}
	if r.Newest, r.SamplesRead = in.Newest, int64(len(in.T)); !in.SameTimes || !f.found || n != len(f.t) {
		r.frameTimes(in.T[:n], g)
	}
	r.steps.Resize(f.grid)
	if f.out = r.steps.V; n == 0 || f.grid.N == 0 {
		f.fillAbsent()
		return true, nil
	}
	stale, err := in.Read(f.wanted, w.counter != nil)
	if err != nil || stale && w.call != nil {
		return false, err
	}
	f.v, f.drops, r.samples.H = in.V[:n], in.Drops, r.samples.H[:0]
	err = r.runKernel(sh, s, 0)
	return true, err
}

// frameTimes does all that follows from a series' times.
func (r *Runner) frameTimes(t []int64, g leaf.Grid) {
	f, p := &r.frame, r.program
	if r.Trim && g.N >= minTrimmed {
		if len(t) == 0 {
			g.N = 0
		} else {
			g = g.Within(t[0], t[len(t)-1]+p.reach-1)
		}
	}
	f.grid, f.reach, f.window, f.t = g, p.reach, &p.window, t
	f.timing.grid, f.timing.per, f.found = leaf.Grid{}, 0, true
	if len(t) == 0 || g.N == 0 {
		return
	}
	if p.window.call == nil && !p.window.keeps {
		f.cutEnds()
	} else {
		f.cutWindows()
	}
	f.ends, f.wanted = store.Ends{End: f.hi, Seams: p.window.counter != nil}, &f.ends
	picks := g.N
	switch p.window.needs {
	case needsAll:
		picks = len(t)
	case needsPair:
		f.ends.Pairs, picks = true, 2*g.N
	case needsEnds:
		f.ends.First, picks = f.lo, 2*g.N
	case needsTimes:
		f.ends.End, picks = nil, 0
	case needsLast:
	}
	// To read one value by itself costs about as much as pickCost in a row.
	const pickCost = 3
	if picks*pickCost >= len(t) {
		f.wanted = nil
	}
}

// EvalInto is EvalEach into a buffer. Series i gets the g.N values from out[i*g.N] on, and its r.Newest in newest[i]
// unless that list is nil. odd is called too for a series whose steps are not Plain. r.SamplesRead is the total.
// r.Trim must not be set.
func (r *Runner) EvalInto(sh *store.Shard, series []store.Series, g leaf.Grid, out []float64, newest []int64, odd func(i int, steps *partial.Steps)) error {
	var read int64
	err := r.EvalEach(sh, series, g, func(i int, steps *partial.Steps) {
		if copy(out[i*g.N:], steps.V); newest != nil {
			newest[i] = r.Newest
		}
		if read += r.SamplesRead; !steps.Plain() {
			odd(i, steps)
		}
	})
	r.SamplesRead = read
	return err
}
