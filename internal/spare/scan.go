package spare

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A Rank orders scans: the smallest size first, and then the earliest. So scans of one size finish one after another,
// in the same order on every node.
type Rank struct {
	Size    int
	Arrived time.Time
}

func (r Rank) compare(o Rank) int {
	return cmp.Or(cmp.Compare(r.Size, o.Size), r.Arrived.Compare(o.Arrived))
}

// queue is the workers of long scans.
type queue struct {
	bucket
	running int
	waiting []*Turn // by rank
	timer   *time.Timer
}

// A Turn is one goroutine's place among the scans. Its owner must call Leave.
type Turn struct {
	cores   *Cores
	rank    Rank
	worked  time.Duration
	running bool          // guarded by the lock of cores
	granted chan struct{} // has a token once running is set
}

// Join queues a goroutine, which must then call Wait.
func (c *Cores) Join(rank Rank) *Turn {
	t := &Turn{cores: c, rank: rank, granted: make(chan struct{}, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	t.queueLocked(time.Now())
	return t
}

// Again ends a slice and queues for the next. The owner must then call Wait.
func (t *Turn) Again(worked time.Duration) {
	c := t.cores
	times := 1.0
	if t.worked += worked; t.worked < briefScan || time.Since(t.rank.Arrived) > lateScan {
		times = favour
	}
	now := c.endSliceAndLock(&c.scans.bucket, worked, times)
	defer c.mu.Unlock()
	t.running = false
	c.scans.running--
	t.queueLocked(now)
}

// Ready reports whether Wait would return at once.
func (t *Turn) Ready() bool { return len(t.granted) > 0 }

// Wait returns when a slice may begin.
func (t *Turn) Wait(ctx context.Context) error {
	select {
	case <-t.granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Leave gives up the turn, whether it is running or waiting.
func (t *Turn) Leave() {
	c := t.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.running {
		c.scans.running--
	} else {
		c.scans.waiting = slices.DeleteFunc(c.scans.waiting, func(o *Turn) bool { return o == t })
	}
	c.dispatchLocked(time.Now())
}

// queueLocked goes before its equals, so that a goroutine that is running goes on.
func (t *Turn) queueLocked(now time.Time) {
	q := &t.cores.scans
	at, _ := slices.BinarySearchFunc(q.waiting, t.rank, func(o *Turn, r Rank) int { return o.rank.compare(r) })
	q.waiting = slices.Insert(q.waiting, at, t)
	t.cores.dispatchLocked(now)
}

func (c *Cores) dispatchLocked(now time.Time) {
	q := &c.scans
	for len(q.waiting) > 0 && float64(q.running) < c.rate {
		if wait := q.next.Sub(now); wait > 0 {
			c.dispatchAfterLocked(wait)
			return
		}
		t := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		q.running++
		t.running = true
		t.granted <- struct{}{}
	}
}

func (c *Cores) dispatchAfterLocked(wait time.Duration) {
	if c.scans.timer != nil {
		c.scans.timer.Reset(wait)
		return
	}
	c.scans.timer = time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.dispatchLocked(time.Now())
	})
}
