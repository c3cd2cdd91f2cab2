package kernel

import (
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// TakesStats reports whether EvalStats can evaluate p.
func (p *Program) TakesStats() bool { return p.window.fromStats != nil && p.inner == nil }

// EvalStats is Eval at one time, for a caller that has the stats of the window which ends there. It reads no samples,
// unless the function needs more than their stats.
func (r *Runner) EvalStats(sh *store.Shard, s store.Series, at int64, stats *store.Stats) (*partial.Steps, error) {
	p, v := r.program, partial.Absent()
	if stats.Count > 0 {
		var ok bool
		if v, ok = p.window.fromStats(stats, at-p.reach, at); !ok {
			return r.Eval(sh, s, leaf.Instant(at))
		}
	}
	return r.evalKnown(sh, s, at, v)
}

// EvalPulse is Eval at one time, for a caller that has the series' pulse. That often settles a plain selector.
func (r *Runner) EvalPulse(sh *store.Shard, s store.Series, at int64, pulse *store.Pulse) (*partial.Steps, error) {
	if p := r.program; p.window.selects && pulse.HasValue && at-p.reach < pulse.Newest && pulse.Newest <= at {
		steps, err := r.evalKnown(sh, s, at, pulse.Value) // a stale marker is how a step is marked absent
		r.SamplesRead = 1
		return steps, err
	}
	return r.Eval(sh, s, leaf.Instant(at))
}

// evalKnown does what follows the window function.
func (r *Runner) evalKnown(sh *store.Shard, s store.Series, at int64, v float64) (*partial.Steps, error) {
	r.steps.Resize(leaf.Instant(at))
	r.steps.V[0], r.SamplesRead = v, 0
	return r.finish(sh, &s)
}
