package summary

import (
	"container/heap"
	"math/bits"
	"sync/atomic"
)

// A backfill costs about as much as one exact read of its range, whatever its size. So where there is not time for all, those
// go first whose reads are turned away most often. journal/planner.md has the figures.
const (
	// missLife is how long after its last miss a part still counts as wanted. It covers a refresh each minute, twice.
	missLife = 130_000
	// The figures below are in doublings of the number of misses.
	maxMissed = 6
	// A replica that is not the preferred one is asked only after that has missed too, and one backfill ends both.
	standbyDiscount = 2
	// A shard that has just been opened here has usually been warm elsewhere, so its misses lead to no exact read.
	openingDiscount = 4
	// A peer that is about to stop counts as a few misses.
	awaitedBonus = 2
)

// misses counts the reads that a part has turned away for lack of backfill, and what it has been given since.
type misses struct {
	count   atomic.Int32
	last    atomic.Int64
	oldRuns atomic.Int32 // of backfill, beyond what is recent
}

func (m *misses) note(now int64) {
	if now-m.last.Swap(now) > missLife {
		m.count.Store(0)
	}
	m.count.Add(1)
}

// missed returns how far the part's backfill goes ahead of others, or 0. Each run into the past takes some of that away, so a
// long window cannot keep the workers from the short ones.
func (p *part) missed(now int64) int {
	m, bonus := &p.misses, 0
	if p.fillAt.Load() == awaited && m.oldRuns.Load() == 0 {
		bonus = awaitedBonus
	}
	if now-m.last.Load() > missLife {
		return bonus
	}
	n := min(bits.Len32(uint32(m.count.Load())), maxMissed) - bits.Len32(uint32(m.oldRuns.Load()/2))
	if p.seq <= p.feed.shard.owed {
		n -= openingDiscount
	} else if p.feed.shard.rivals.Load().outrank(p.summary) {
		n -= standbyDiscount
	}
	return max(n, 0) + bonus
}

// rank takes in the misses since the jobs were queued, once for each reading of the keeper's clock.
func (w *warmer) rank(now int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now != w.ranked {
		for i := range w.jobs {
			w.jobs[i].missed = w.jobs[i].part.missed(now)
		}
		heap.Init(&w.jobs)
		w.ranked = now
	}
}
