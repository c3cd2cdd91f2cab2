package engine

import (
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/sched"
)

// Leaving reports whether a copy of an entry is on its way to another gateway.
func (e *Engine) Leaving() bool { return e.exchange.Leaving() > 0 }

// SliceAt makes e evaluate at most so many steps at once, as if more did not fit.
func (e *Engine) SliceAt(steps int) { e.widest = steps }

// Occupy makes e count more bytes as being in use by other queries.
func (e *Engine) Occupy(bytes int64) { e.running.Add(bytes) }

// JoinOnShards makes e send every join that it can to the shards, however small.
func (e *Engine) JoinOnShards() { e.leastGain = -1 << 62 }

// Held returns the bytes, turns and places in queues that running queries hold.
func (e *Engine) Held() []int64 {
	held := []int64{e.running.Used() + e.large.pages.Used(), int64(e.large.turns.PressureOf(sched.Fresh).Backlog), int64(e.large.turns.Running())}
	for range e.large.loads.Range {
		held = append(held, 1)
	}
	return held
}

// PatchNone makes e read every step of a tail for every group.
func (e *Engine) PatchNone() { e.leastPatched = 1 << 62 }

// PatchAll makes e keep a window of every leaf that can have one, however small.
func (e *Engine) PatchAll() { e.leastPatched = 0 }

// ExchangeAll makes e share its results with other gateways, however small.
func (e *Engine) ExchangeAll() { e.leastExchanged = 0 }

// DelegateAll makes e have the home evaluate every query with a small result, however little it reads.
func (e *Engine) DelegateAll() { e.leastDelegated = 0 }

// FinishOnShards makes e tell the nodes of every leaf's use, however small it is, or of none.
func (e *Engine) FinishOnShards(all bool) {
	cfg := gather.Config{Source: e.cfg.Source, Pool: e.cfg.Pool, LeastWhole: 1 << 62}
	if all {
		cfg.LeastWhole = 1
	}
	e.gatherer = gather.New(cfg)
}

// Lenient reports whether the answer had too many raw samples for the engine to look for conflicting counter resets.
func (r *Result) Lenient() bool { return r.lenient }

// SplitBytes returns the memory of the splits that e keeps, apart from their records.
func (e *Engine) SplitBytes() int64 { return e.splits.Bytes() }

func (e *Engine) CachedBytes() int64 { return e.results.Bytes() }
