package kernel

import (
	"errors"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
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

// minSpared is the step beyond which a whole block may well lie between the edges of windows.
const minSpared = 10 * 60_000

// shortLife is the longest that a series can have lived, for one read of it all to beat a read for each step.
const shortLife = 12 * 3600_000

// readsTogether reports whether a store.Reader is the quickest way to the samples that g needs of a series with a long life.
func (p *Program) readsTogether(g leaf.Grid) bool {
	reach, gap := int64(maxReadReach), int64(loadCost)
	if p.window.needs != needsAll {
		reach, gap = maxEndsReach, 8*loadCost
	}
	return (p.reach <= reach || !p.prefersStats(g)) && (g.N == 1 || g.Step-p.reach < gap)
}

// EvalEach is Eval for each series in turn. The steps, r.Newest and r.SamplesRead are valid during the visit. It is
// quickest if the series of one scrape are neighbours, and if there are a few dozen or more.
func (r *Runner) EvalEach(sh *store.Shard, series []store.Series, g leaf.Grid, visit func(i int, steps *partial.Steps)) error {
	b, p := batch{r, sh, series, g, visit}, r.program
	switch {
	case p.inner != nil && g.N > 0 && p.stepsAtOnce(g) >= g.N:
		return b.subquery()
	case p.inner != nil || g.N == 0:
		return b.eachAlone(0, len(series))
	case p.window.selects && g.N == 1:
		return b.newest()
	case p.readsTogether(g):
		return b.together(0, len(series))
	}
	short := func(i int) bool {
		mint, maxt := series[i].Bounds()
		return g.N > 1 && uint64(maxt-mint) <= shortLife
	}
	for from, to := 0, 0; from < len(series); from = to {
		for to++; to < len(series) && short(to) == short(from); {
			to++
		}
		eval := b.eachAlone
		if short(from) {
			eval = b.together
		}
		if err := eval(from, to); err != nil {
			return err
		}
	}
	return nil
}

// newest evaluates a selector at one time. At the live edge that is mostly a series' newest sample, which needs no decoding.
func (b *batch) newest() error {
	const size = 128
	at, reach := b.grid.Start, b.program.reach
	var (
		ids      [size]store.ID
		capacity [size]store.Pulse
	)
	for first := 0; first < len(b.series); first += size {
		some := b.series[first:min(first+size, len(b.series))]
		for i := range some {
			ids[i] = some[i].ID
		}
		pulses := b.sh.Pulses(capacity[:0], ids[:len(some)])
		settles := func(i int) bool { return pulses[i].HasValue && at-reach < pulses[i].Newest && pulses[i].Newest <= at }
		for i := 0; i < len(some); {
			from := i
			for i < len(some) && !settles(i) {
				i++
			}
			var err error
			if from < i {
				err = b.together(first+from, first+i)
			} else {
				b.steps.Resize(b.grid)
				b.steps.V[0], b.Newest, b.SamplesRead = pulses[i].Value, pulses[i].Newest, 1 // A stale marker means absent.
				err = b.complete(first + i)
				i++
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// batch is one call of EvalEach.
type batch struct {
	*Runner
	sh     *store.Shard
	series []store.Series
	grid   leaf.Grid
	visit  func(i int, steps *partial.Steps)
}

// reached returns the part of g that samples in [mint, maxt] reach, if r may trim it.
func (r *Runner) reached(g leaf.Grid, mint, maxt int64) leaf.Grid {
	if !r.Trim || g.N < minTrimmed {
		return g
	}
	reach := r.program.reach
	if inner := r.program.inner; inner != nil {
		reach += inner.reach
	}
	return g.Within(mint, min(maxt, g.End())+reach-1)
}

func (b *batch) eachAlone(from, to int) error {
	for i := from; i < to; i++ {
		mint, maxt := b.series[i].Bounds()
		steps, err := b.Eval(b.sh, b.series[i], b.reached(b.grid, mint, maxt))
		b.frame.found = false
		if err != nil {
			return err
		}
		b.visit(i, steps)
	}
	return nil
}

func (b *batch) together(from, to int) error {
	r, p, g := b.Runner, b.program, b.grid
	in := store.Range{MinT: g.Start - p.reach + 1, MaxT: g.End(), From: g.Start, Tail: p.window.tail}
	r.reader.Edges = (store.Edges{})
	if p.window.needs != needsAll && p.window.needs != needsPair && (g.N == 1 || g.Step > minSpared) {
		r.reader.Edges = store.Edges{Start: g.Start, Step: g.Step, Reach: p.reach, N: g.N}
	}
	return b.sh.Each(&r.reader, b.series[from:to], in, func(i int) error {
		i += from
		if ok, err := r.evalOpen(b.sh, &b.series[i], g); err != nil {
			return err
		} else if !ok {
			return b.eachAlone(i, i+1)
		}
		return b.complete(i)
	})
}

// complete applies the stages to the window function's values, and passes them on.
func (b *batch) complete(i int) (err error) {
	if p := b.program; len(p.stages) > 0 || p.doubtsName() {
		_, err = b.finish(b.sh, &b.series[i])
	}
	if err == nil {
		b.visit(i, &b.steps)
	}
	return err
}

// subquery is for a window over a subquery whose steps can all be held at once.
func (b *batch) subquery() (failed error) {
	inner := b.innerRunner()
	inner.Trim = true
	err := inner.EvalEach(b.sh, b.series, b.program.innerGrid(b.grid), func(i int, steps *partial.Steps) {
		if failed != nil {
			return
		}
		g := b.grid
		if steps.Grid.N > 0 {
			g = b.reached(g, steps.Grid.Start, steps.Grid.End())
		}
		b.steps.Resize(g)
		b.Newest = inner.Newest
		b.SamplesRead = inner.SamplesRead
		if g.N > 0 {
			failed = b.overSteps(b.sh, b.series[i], g, 0, steps)
		}
		if failed == nil {
			failed = b.complete(i)
		}
	})
	return errors.Join(err, failed)
}

// evalOpen writes the window function's values for the series that is open in the reader, or else returns false.
func (r *Runner) evalOpen(sh *store.Shard, s *store.Series, g leaf.Grid) (ok bool, err error) {
	in, f, w := &r.reader, &r.frame, &r.program.window
	if !in.Plain {
		return false, nil
	}
	n := len(in.T)
	if in.Rough && w.call != nil && n > 0 {
		return r.evalWithStale(sh, s, g)
	}
	if in.EndsStale && w.call != nil { // a window holds no stale marker
		n--
	}
	r.Newest = in.Newest
	r.SamplesRead = int64(len(in.T))
	if !in.SameTimes || !f.found || n != len(f.t) {
		r.frameTimes(in.T[:n], g)
	}
	r.steps.Resize(f.grid)
	f.out = r.steps.V
	if n == 0 || f.grid.N == 0 {
		f.fillAbsent()
		return true, nil
	}
	if f.counted {
		if ok, err := r.evalCounts(); ok || err != nil {
			return ok, err
		}
	}
	stale, err := in.Read(f.wanted, w.counter != nil)
	if err != nil {
		return false, err
	} else if stale && w.call != nil {
		return r.evalWithStale(sh, s, g)
	}
	f.v = in.V[:n]
	f.drops = in.Drops
	r.samples.H = r.samples.H[:0]
	err = r.runKernel(sh, s, 0)
	return true, err
}

// evalWithStale is evalOpen for a series that may have stale markers, whose windows are not those of its siblings.
func (r *Runner) evalWithStale(sh *store.Shard, s *store.Series, g leaf.Grid) (ok bool, err error) {
	in, own := &r.reader, &r.samples
	if _, err := in.Read(nil, false); err != nil {
		return false, err
	}
	own.Reset()
	own.T = append(own.T, in.T...)
	own.V = append(own.V, in.V...)
	if r.program.window.tail > 0 && !r.hasTail(g.Start) {
		return false, nil
	}
	g = r.reached(g, own.T[0], own.T[len(own.T)-1])
	r.Newest = in.Newest
	r.SamplesRead = int64(len(own.T))
	r.steps.Resize(g)
	if g.N == 0 {
		r.frame.found = false
		return true, nil
	}
	return true, r.runWindow(sh, *s, g, 0)
}

// frameTimes does all that follows from a series' times.
func (r *Runner) frameTimes(t []int64, g leaf.Grid) {
	f, p := &r.frame, r.program
	if len(t) > 0 {
		g = r.reached(g, t[0], t[len(t)-1])
	} else if r.Trim {
		g.N = 0
	}
	f.grid, f.reach, f.window, f.t = g, p.reach, &p.window, t
	f.timing.grid = leaf.Grid{}
	f.timing.per = 0
	f.found = true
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
		f.ends.Pairs = true
		picks = 2 * g.N
	case needsEnds:
		f.ends.First = f.lo
		picks = 2 * g.N
	case needsTimes:
		f.ends.End = nil
		picks = 0
	case needsLast:
	}
	// To read one value by itself costs about as much as so many in a row, as floats and as counts.
	const pickCost, pickCostInCounts = 3, 8
	f.counted = p.window.ofCounts != nil && g.N >= minTrimmed && picks*pickCostInCounts >= len(t)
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
		copy(out[i*g.N:], steps.V)
		if newest != nil {
			newest[i] = r.Newest
		}
		read += r.SamplesRead
		if !steps.Plain() {
			odd(i, steps)
		}
	})
	r.SamplesRead = read
	return err
}
