package kernel

import (
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

const (
	// maxTotalsSteps bounds the grids that are settled from totals. Each step visits every strip, also those that it does not reach.
	maxTotalsSteps = 32
	// totalsStrips are evaluated at every step before any is visited.
	totalsStrips = 64
)

// HasTotals reports whether p may use Runner.Inner.
func (p *Program) HasTotals() bool { return p.window.fromStats != nil && p.reach > maxReadReach }

// usesTotals reports whether each step of g is best settled from the totals of its window. Up to maxEndsReach, a strip has so few
// tiles that their headers cost no more, unless the edge is kept.
func (r *Runner) usesTotals(g leaf.Grid) bool {
	p := r.program
	if !p.HasTotals() || g.N == 0 || g.N > maxTotalsSteps || !p.prefersStats(g) {
		return false
	}
	return p.reach > maxEndsReach || p.window.needs == needsAll || (r.KeepsEdge && g.N == 1)
}

func (r *Runner) totalsReader() *store.TotalsReader {
	if r.totals == nil {
		r.totals = new(store.TotalsReader)
	}
	w := &r.program.window
	r.totals.Want = w.wants
	r.totals.EndsOnly = w.needs != needsAll
	return r.totals
}

// eachFromTotals is eachWindowRows for a grid that usesTotals.
func (r *Runner) eachFromTotals(sh *store.Shard, strips []store.Strip, g leaf.Grid, visit rowsVisit) error {
	reader := r.totalsReader()
	reader.Inner = r.Inner
	reader.KeepsEdge = r.KeepsEdge
	defer func() { reader.Inner = nil }() // The runner goes back to a pool.
	r.out = resize(r.out, totalsStrips*g.N)
	for first := 0; first < len(strips); first += totalsStrips {
		tallies := &r.tallies
		clear(tallies[:])
		some := strips[first:min(first+totalsStrips, len(strips))]
		for step := range g.N {
			end := g.At(step)
			err := sh.EachTotals(reader, some, r.retained(end-r.program.reach+1), end, func(i int, m lane.Mask) {
				tallies[i].failed |= some[i].Mask &^ m
				r.settle(&r.out[i*g.N+step], &tallies[i], m, end)
			})
			if err != nil {
				return err
			}
		}
		for i := range some {
			t := &tallies[i]
			r.SeriesRead = int64((t.seen &^ t.failed).Len())
			r.SamplesRead = t.samples
			if err := visit(first+i, g, some[i].Mask&^t.failed, r.out[i*g.N:][:g.N]); err != nil {
				return err
			}
		}
	}
	return nil
}

// stripTally is what the steps so far have found of one strip.
type stripTally struct {
	failed, seen lane.Mask
	samples      int64
}

// settle computes the lanes m of one step from the totals in hand.
func (r *Runner) settle(out *lane.Row, tally *stripTally, m lane.Mask, end int64) {
	p := r.program
	for ; m != 0; m &= m - 1 {
		l := m.First()
		s := r.totals.Lane(l)
		if s.Count == 0 {
			out[l] = partial.Absent()
			continue
		}
		var ok bool
		if out[l], ok = p.valueOf(s, end); !ok {
			tally.failed |= lane.Only(l)
		}
		tally.seen |= lane.Only(l)
		tally.samples += int64(max(s.Count-s.Skipped, 1))
	}
}

// valueOf returns the value of the window that ends at a time. ok is false if that depends on the order of operations, as it does
// after an overflow or when a sum cancels.
func (p *Program) valueOf(s *store.Stats, end int64) (v float64, ok bool) {
	if p.window.wants == store.WantSum && (extremes{s.Min, s.Max}).mayShow(s.Sum, s.Count) {
		return 0, false
	}
	v = p.window.fromStats(s, end-p.reach, end)
	return v, math.Abs(v) <= math.MaxFloat64 || partial.IsAbsent(v)
}
