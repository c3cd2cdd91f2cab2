package host

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// A backup acknowledges entries once they are in its log, and applies them afterwards. So a write does not wait for a query or a
// checkpoint that holds a backup's shard. Whoever needs the entries first applies them: a read, the shard's next task, or a worker.

// Past any of these bounds a backup acknowledges only what it has applied. They bound what a read can have to apply, and they slow
// the writes to the pace of a backup that cannot keep up.
const (
	maxDeferredOfShard = 256 << 10 // bytes: about 15 ms of applying
	maxDeferredOfNode  = 8 << 20
	maxDeferredAge     = 2 * time.Second
)

// deferred is the entries that a slot's copy has yet to apply, although they may have been acknowledged.
type deferred struct {
	// weight is 0 only once all are applied, or the copy has been withdrawn.
	weight   atomic.Int64
	applying sync.Mutex      // held by the shard's writer; taken before mu
	spare    []replica.Entry // under applying
	failed   atomic.Uint32   // slot.copies after a failure that the protocol has not heard of, or 0

	mu      sync.Mutex
	entries []replica.Entry  // that nobody has begun to apply
	since   time.Duration    // when weight was last 0, or the entries that are being applied came
	first   time.Duration    // when the first of entries came
	shard   *store.Shard     // that they are for
	after   cluster.Position // that they follow
}

// takeFailure reports, once, that the slot's present copy was withdrawn because deferred entries did not apply.
func (d *deferred) takeFailure(copies uint32) bool {
	return d.failed.Load() != 0 && d.failed.Swap(0) == copies
}

// maybeDefer takes over a task's entries if the bounds allow that. isFirst says that no worker has been asked for the slot yet.
func (h *Host) maybeDefer(s *slot, t *replica.Task, now time.Duration) (isFirst, ok bool) {
	d, sh, weight := &s.deferred, s.held.Load(), weigh(t.Entries)
	if !t.MayDefer || sh == nil || len(t.Entries) == 0 {
		return false, false
	}
	if slices.ContainsFunc(t.Entries, isLong) || h.deferredWeight.Load()+weight > maxDeferredOfNode {
		return false, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.weight.Load()
	if before == 0 {
		d.since = now
		d.shard = sh
	}
	if before+weight > maxDeferredOfShard || now-d.since > maxDeferredAge || d.shard != sh {
		return false, false
	}
	isFirst = len(d.entries) == 0
	if isFirst {
		d.first = now
		d.after = t.After
	}
	d.entries = append(d.entries, t.Entries...)
	d.weight.Add(weight)
	h.deferredWeight.Add(weight)
	return isFirst, true
}

// isLong reports whether an entry may take far longer than its size says, as one that rewrites files or retires series does.
func isLong(e replica.Entry) bool {
	return batch.IsStep(e.Data) || batch.IsUpkeep(e.Data) || batch.Removes(e.Data)
}

// weigh returns the work of applying some entries, in bytes.
func weigh(entries []replica.Entry) (weight int64) {
	for i := range entries {
		weight += int64(len(entries[i].Data) + entryOverhead)
	}
	return weight
}

// catchUp returns once the entries that were deferred before the call are applied, or the copy is withdrawn.
func (h *Host) catchUp(s *slot) {
	d := &s.deferred
	if d.weight.Load() == 0 {
		return
	}
	d.applying.Lock()
	defer d.applying.Unlock()
	d.mu.Lock()
	entries, sh, after := d.entries, d.shard, d.after
	if len(entries) > 0 {
		d.entries = d.spare
		d.since = d.first
	}
	d.mu.Unlock()
	if len(entries) == 0 {
		return
	}
	err := errInterrupted
	defer func() { h.endCatchUp(s, sh, entries, err) }()
	err = h.applyAfter(s, sh, after, entries)
}

func (h *Host) applyAfter(s *slot, sh *store.Shard, after cluster.Position, entries []replica.Entry) error {
	if err := h.replay(s.id, sh, after, func() {}); err != nil {
		return err
	}
	return h.applyEntries(s, sh, entries, func() {})
}

// errInterrupted stands for a panic, which a read's handler survives.
var errInterrupted = errors.New("applying deferred entries was interrupted")

// endCatchUp lets reads go on. If the entries did not apply, it first withdraws the copy, whose next task tells the protocol.
func (h *Host) endCatchUp(s *slot, sh *store.Shard, entries []replica.Entry, err error) {
	d, weight := &s.deferred, weigh(entries)
	if err != nil && s.held.Load() == sh {
		h.giveUp(s, err)
		d.failed.Store(s.copies.Load())
		h.step(func(n *replica.Node) { n.Recheck(s.id) })
	}
	clear(entries)
	d.spare = entries[:0]
	h.deferredWeight.Add(-weight)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.weight.Add(-weight) == 0 {
		d.shard = nil // which would keep a replaced copy in memory
	}
}

// Lags reports whether BeginRead would first have to apply entries, and so might wait for the shard's lock.
func (h *Host) Lags(id cluster.ShardID) bool {
	s := h.slots.find(id)
	return s != nil && s.deferred.weight.Load() != 0
}
