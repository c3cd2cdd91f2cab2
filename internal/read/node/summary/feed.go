package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// shard is one opening of a replica that is warm here. A reload makes a new one.
type shard struct {
	id        cluster.ShardID
	store     *store.Shard // nil while the node has no copy
	owed      uint64       // the seq of the newest summary at the time of the opening
	rivals    atomic.Pointer[rivals]
	allotment atomic.Pointer[allotment]
	warm      atomic.Bool // every summary up to owed has been warm on it
}

// feed follows one metric on one shard, and tells each part of the series that
// concern it. It is all that a summary with no series here costs.
type feed struct {
	shard  *shard
	metric string // or "" for all
	clock  *atomic.Int64
	phase  int64 // spreads the feeds' upkeep over time

	// started is the seq up to which summaries are followed. One that is followed and
	// has no part has no series that matter to its window. It is written under mu.
	started atomic.Uint64
	cold    atomic.Int64 // parts that do not cover their window
	queued  atomic.Bool  // a job to start summaries is waiting or running
	lost    atomic.Bool  // the store no longer tells what changed, so the feed must be replaced
	due     atomic.Int64 // the time of the next visit
	// copyOwes is 0 unless the shard is being loaded with the metric. It is then the seq up to which the move waits for summaries.
	copyOwes atomic.Uint64
	// spoiled says that work on it has panicked, so that it and its parts may be in any state. culprit is the
	// summary that the work was for, if that is known.
	spoiled atomic.Bool
	culprit atomic.Pointer[summary]
	// revision changes before the parts are told of a change to samples that were final.
	revision atomic.Uint64

	mu        contain.Mutex
	family    *family          // nil until it is opened, and once it is closed
	pos       cluster.Position // the parts' inboxes have been told of everything up to here
	mark      store.Mark       // the same
	floor     int64            // the same
	parts     []*part          // by seq
	allotment *allotment       // no summary outside it is followed
	// removals is the mark for store.Removed.
	removals uint64
}

func newFeed(sh *shard, metric string, clock *atomic.Int64) *feed {
	// All of a shard's feeds share a beat, and a prime number of milliseconds spreads the shards.
	f := &feed{shard: sh, metric: metric, clock: clock, allotment: sh.allotment.Load(), phase: int64(sh.id) * 7919 % wideIdleEvery}
	f.mu.Spoiled = &f.spoiled
	return f
}

// part catches up with the shard and returns a summary's part, which is nil if it
// has no series here. ok is false if the summary is not followed.
func (f *feed) part(s *summary) (p *part, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.partLocked(s)
}

// partToRead is part for a read, which holds no turn while it waits. In a rollout the feed is often busy with new series.
func (f *feed) partToRead(ctx context.Context, s *summary) (p *part, ok bool) {
	if !f.mu.TryLock() {
		sched.Block(ctx, f.mu.Lock)
	}
	defer f.mu.Unlock()
	return f.partLocked(s)
}

func (f *feed) partLocked(s *summary) (p *part, ok bool) {
	if !f.followLocked() || s.seq > f.started.Load() {
		return nil, false
	}
	if i, found := f.findLocked(s); found {
		return f.parts[i], true
	}
	return nil, !s.gone.Load() && f.allotment.has(s)
}

func (f *feed) findLocked(s *summary) (int, bool) {
	return slices.BinarySearchFunc(f.parts, s.seq, func(p *part, seq uint64) int { return cmp.Compare(p.seq, seq) })
}

// unstarted reports whether there is a summary to follow next.
func (f *feed) unstarted() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.openLocked() && f.family.after(f.started.Load()) != nil
}

// warm reports whether every summary of the allotment, up to a seq, is followed and covers its window.
func (f *feed) warm(owed uint64, except Lacks) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.openLocked() {
		return false
	}
	for next := f.family.after(f.started.Load()); next != nil && next.seq <= owed; next = f.family.after(next.seq) {
		if !except.has(f.shard.id, next.id) {
			return false
		}
	}
	return f.cold.Load() == 0 || !slices.ContainsFunc(f.parts, func(p *part) bool {
		return p.seq <= owed && p.cold.Load() && !except.has(f.shard.id, p.summary.id)
	})
}

func (f *feed) openLocked() bool {
	return f.family != nil && !f.lost.Load() && !f.spoiled.Load() && f.shard.store != nil
}

// beginNext follows one more summary, and returns its part, which the caller must start. It returns nil if there is none.
func (f *feed) beginNext() *part {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.followLocked() {
		return nil
	}
	s := f.family.after(f.started.Load())
	for s != nil && !f.allotment.has(s) {
		f.started.Store(s.seq)
		s = f.family.after(s.seq)
	}
	if s == nil {
		return nil
	}
	p := newPart(s, f)
	f.parts = append(f.parts, p)
	f.started.Store(s.seq)
	return p
}

// replace puts a part that has yet to be started in the place of p. It returns nil if p has no place any more.
func (f *feed) replace(p *part) *part {
	defer p.release()
	f.mu.Lock()
	defer f.mu.Unlock()
	i, found := f.findLocked(p.summary)
	if !found || f.parts[i] != p {
		return nil
	}
	f.parts[i] = newPart(p.summary, f)
	return f.parts[i]
}

// unlinkIfIdle forgets a part that has no members, unless one is on its way. The caller holds p.mu.
func (f *feed) unlinkIfIdle(p *part) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	i, found := f.findLocked(p.summary)
	if !found || f.parts[i] != p || len(p.inbox) > 0 || p.blind.Load() {
		return false
	}
	f.parts = slices.Delete(f.parts, i, i+1)
	return true
}

// setFamily changes the summaries to follow, and lets go of the parts of those that are
// gone. nil closes the feed. Reads that have a part go on, and the last one frees it.
func (f *feed) setFamily(fam *family) {
	var gone []*part
	f.mu.Hold(func() {
		f.family = fam
		f.parts = slices.DeleteFunc(f.parts, func(p *part) bool {
			if fam == nil || p.summary.gone.Load() {
				f.detachLocked(p)
				gone = append(gone, p)
				return true
			}
			return false
		})
	})
	for _, p := range gone {
		p.release()
	}
}

// snapshot catches up with the shard and appends the parts to dst.
func (f *feed) snapshot(dst []*part) []*part {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.followLocked() {
		return dst
	}
	return append(dst, f.parts...)
}

var errFeedLost = errors.New("the shard no longer tells what changed")

// follow catches up with the shard, and reports whether the feed is still good.
func (f *feed) follow() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.followLocked()
}
