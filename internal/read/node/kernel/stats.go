package kernel

import (
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// statsKernel computes the step whose window (start, end] holds the one or more samples that s
// describes.
type statsKernel func(s *store.Stats, start, end int64) float64

// The price of one call to Stats, as the milliseconds of samples that a load could have decoded
// instead: the blocks at the window's two edges, and a header for each block between.
const (
	statsEdgeCost       = loadCost
	samplesPerStatsCost = 20
)

func (p *Program) prefersStats(g leaf.Grid) bool {
	if p.window.fromStats == nil || p.reach < statsEdgeCost {
		return false
	}
	loaded := p.reach + int64(g.N-1)*min(g.Step, p.reach)
	return statsEdgeCost+p.reach/samplesPerStatsCost <= loaded/int64(g.N)
}

func (r *Runner) evalStats(sh *store.Shard, s store.Series, g leaf.Grid) error {
	p := r.program
	for i := range g.N {
		end := g.At(i)
		var (
			ok  bool
			err error
		)
		if r.stats, ok, err = sh.StatsWith(p.window.wants, s, r.retained(end-p.reach+1), end); err != nil {
			return err
		}
		if ok && p.window.wants == store.WantSum {
			ok = !extremes{r.stats.Min, r.stats.Max}.mayShow(r.stats.Sum, r.stats.Count)
		}
		r.steps.V[i] = partial.Absent()
		if ok && r.stats.Count > 0 {
			r.steps.V[i] = p.window.fromStats(&r.stats, end-p.reach, end)
		}
		if !ok {
			return r.evalSteps(sh, s, g.Slice(i, g.N), i)
		}
		r.SamplesRead += int64(max(r.stats.Count-r.stats.Skipped, min(r.stats.Count, 1)))
	}
	return nil
}

func firstOfStats(s *store.Stats, _, _ int64) float64 { return s.First }
func countOfStats(s *store.Stats, _, _ int64) float64 { return float64(s.Count) }
func minOfStats(s *store.Stats, _, _ int64) float64   { return s.Min }
func maxOfStats(s *store.Stats, _, _ int64) float64   { return s.Max }

func sumOfStats(s *store.Stats, _, _ int64) float64 { return partial.Settle(s.Sum, s.Lost) }

func avgOfStats(s *store.Stats, _, _ int64) float64 {
	return partial.Mean(s.Sum, s.Lost, float64(s.Count))
}
