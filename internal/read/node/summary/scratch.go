package summary

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/yield"
)

// scratch is one goroutine's buffers while it works on one feed.
type scratch struct {
	store *store.Shard
	now   int64
	read  int64 // raw samples
	floor int64 // of a read, as in shardapi.Read
	// keepsEdge is as in kernel.Runner. It is set for a wide instant, where halving a strip's cost shortens the wait.
	keepsEdge bool
	// of is the summary that the work at hand is for, or nil. A panic is blamed on it.
	of *summary

	// Background work has a worker, which waits for its turns. A read only gives way.
	worker *sched.Worker
	ctx    context.Context
	clock  yield.Clock

	runner  *kernel.Runner // nil until needed
	program *kernel.Program
	builder labels.ScratchBuilder
	group   labels.Labels // in the builder's memory
	samples store.Samples
	bins    partial.Bins

	// These are for one batch.
	behind, moved, batch []members.Member
	tasks                []task
	strips               []store.Strip
	unsettled            []lane.Mask
	progress             []store.Progress
	lanes                []store.Lane
	owners               []int32 // parallel to lanes or series: the indexes of their strips, groups or retirees
	series               []store.Series

	// These are for one strip.
	uniform, rows [lane.Count]int32
	laneLabels    [lane.Count]labels.Labels
	cutRows       partial.Rows
	cutSteps      partial.Steps

	// These are for one read.
	groups, picked, late []int32
	stripIDs             []store.StripID
	// results maps the part's groups to those of the read's table. Entries with another stamp are void.
	results []result
	stamp   uint64
}

type result struct {
	stamp uint64
	group int32 // or -1 if the filter has selected it, and it has no row yet
}

var scratches = sync.Pool{New: func() any { return &scratch{samples: store.WithoutBuckets()} }}

func newScratch(f *feed) *scratch {
	sc := scratches.Get().(*scratch)
	sc.store, sc.now, sc.read, sc.clock = f.shard.store, f.clock.Load(), 0, yield.Clock{}
	sc.stamp++
	return sc
}

// pacedScratch is newScratch for background work.
func pacedScratch(ctx context.Context, f *feed, w *sched.Worker) *scratch {
	sc := newScratch(f)
	sc.ctx = ctx
	sc.worker = w
	return sc
}

func (sc *scratch) releaseRunner() {
	if sc.runner != nil {
		sc.runner.Release()
	}
	sc.runner = nil
	sc.program = nil
}

func (sc *scratch) release() {
	sc.releaseRunner()
	sc.store = nil
	sc.floor = 0
	sc.keepsEdge = false
	sc.worker = nil
	sc.ctx = nil
	sc.of = nil
	scratches.Put(sc)
}

// pause lets other work have the core. Background work must hold no lock that a read needs.
func (sc *scratch) pause() {
	if sc.worker == nil {
		sc.clock.Tick()
		return
	}
	_ = sc.worker.Pause(sc.ctx) // It fails only once the keeper closes, which ends the work soon.
}

// whileWanted returns what a slow selection calls between its slices. It ends that once wanted is false or the keeper closes.
func (sc *scratch) whileWanted(wanted func() bool) func() error {
	return func() error {
		if !wanted() || (sc.ctx != nil && sc.ctx.Err() != nil) {
			return errFeedLost
		}
		return nil
	}
}

func (sc *scratch) runnerOf(s *summary) *kernel.Runner {
	if sc.program != s.program {
		sc.releaseRunner()
		sc.runner, sc.program = s.program.Runner(), s.program
		sc.runner.Trim = true
		sc.runner.Charge(s.limitRunner())
	}
	sc.runner.Floor = sc.floor
	sc.runner.KeepsEdge = sc.keepsEdge
	return sc.runner
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
