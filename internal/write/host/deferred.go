package host

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// A backup acknowledges entries once they are in its log, and applies them afterwards. So a write does not wait for a query or a
// checkpoint that holds a backup's shard. Whoever needs the entries first applies them: a read, the shard's next task, or a worker.

// Past any of these bounds a backup acknowledges only what it has applied. They bound what a read can have to apply, and they slow
// the writes to the pace of a backup that cannot keep up.
const (
	maxDeferredOfShard = 1 << 20 // bytes: about 40 ms of applying
	maxDeferredOfNode  = 24 << 20
	maxDeferredAge     = 4 * time.Second
)

// A sender's queues bring the series of one strip in a dozen requests, half a second apart. A copy that applies each as it comes
// fetches the strip from memory a dozen times. So a backup that nobody reads lets plain samples rest, and applies a second's at once.
const (
	restFor     = time.Second
	unreadAfter = 5 * time.Second
)

// deferred is the entries that a slot's copy has yet to apply, although they may have been acknowledged.
type deferred struct {
	// weight is 0 only once all are applied, or the copy has been withdrawn.
	weight atomic.Int64
	spare  []replica.Entry // belongs to whoever is applying
	readAt atomic.Int64    // about when the copy was last read, as a time.Duration
	failed atomic.Uint32   // slot.copies after a failure that the protocol has not heard of, or 0

	mu sync.Mutex
	// applying is set while somebody applies entries, and is closed at the end of that. So the shard has one writer.
	applying chan struct{}
	entries  []replica.Entry  // that nobody has begun to apply
	since    time.Duration    // when weight was last 0, or the entries that are being applied came
	first    time.Duration    // when the first of entries came
	isDue    bool             // a worker has been asked for entries
	shard    *store.Shard     // that they are for
	after    cluster.Position // that they follow
}

// takeFailure reports, once, that the slot's present copy was withdrawn because deferred entries did not apply.
func (d *deferred) takeFailure(copies uint32) bool {
	return d.failed.Load() != 0 && d.failed.Swap(0) == copies
}

// maybeDefer takes over a task's entries if the bounds allow that. due is the weight that a worker should now apply, or 0.
func (h *Host) maybeDefer(s *slot, t *replica.Task, now time.Duration) (due int64, ok bool) {
	d, sh, weight := &s.deferred, s.held.Load(), weigh(t.Entries)
	if !t.MayDefer || sh == nil || len(t.Entries) == 0 {
		return 0, false
	}
	if slices.ContainsFunc(t.Entries, isLong) || h.deferredWeight.Load()+weight > maxDeferredOfNode {
		return 0, false
	}
	if !h.series.meter.mayDefer(h.deferredWeight.Load() + weight) {
		return 0, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.weight.Load()
	if before == 0 {
		d.since = now
		d.shard = sh
	}
	if before+weight > maxDeferredOfShard || now-d.since > maxDeferredAge || d.shard != sh {
		return 0, false
	}
	if len(d.entries) == 0 {
		d.first = now
		d.after = t.After
		d.isDue = false
	}
	d.entries = append(d.entries, t.Entries...)
	total, ofNode := d.weight.Add(weight), h.deferredWeight.Add(weight)
	hasRoom := total < maxDeferredOfShard/2 && ofNode < maxDeferredOfNode/2
	if d.isDue || (hasRoom && s.mayRest(now) && !slices.ContainsFunc(t.Entries, isMoreThanFloats)) {
		return 0, true
	}
	d.isDue = true
	return total, true
}

// mayRest reports whether the deferred entries can wait for more. Shards differ in the instant at which that ends. It needs deferred.mu.
func (s *slot) mayRest(now time.Duration) bool {
	d := &s.deferred
	if readAt := time.Duration(d.readAt.Load()); readAt != 0 && now-readAt < unreadAfter {
		return false
	}
	offset := time.Duration(uint64(uint32(s.id)*golden) * uint64(restFor) >> 32)
	return (now+offset)/restFor == (d.first+offset)/restFor
}

func isMoreThanFloats(e replica.Entry) bool { return !batch.IsPlainFloats(e.Data) }

// noteRead has the slot's entries applied as they come, so that its next reads find little to do.
func (d *deferred) noteRead(now time.Duration) {
	if now-time.Duration(d.readAt.Load()) > time.Second { // Reads on all cores would contend for the line.
		d.readAt.Store(int64(now))
	}
}

// applyRested belongs to the upkeep loop. It ends the rest of the shards that have had no further entry.
func (h *Host) applyRested() {
	now := h.now()
	for _, s := range h.slots.all() {
		d := &s.deferred
		if d.weight.Load() == 0 {
			continue
		}
		d.mu.Lock()
		isDue := len(d.entries) > 0 && !d.isDue && !s.mayRest(now)
		d.isDue = d.isDue || isDue
		d.mu.Unlock()
		if isDue {
			h.applier.catchUpSoon(s)
		}
	}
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
	entries, sh, after := d.take()
	if len(entries) == 0 {
		return
	}
	for i := range entries[:min(len(entries), 64)] {
		lane.PrefetchAll(entries[i].Data[:min(len(entries[i].Data), 1)])
	}
	err := errInterrupted
	defer func() { h.endCatchUp(s, sh, entries, err) }()
	err = h.applyAfter(s, sh, after, entries)
}

// take returns the entries that the caller is to apply, or none once others have applied all that were deferred before the call.
// So it waits for two batches at most. A busy shard always has later entries, and its reads would queue up to apply them in turn.
func (d *deferred) take() ([]replica.Entry, *store.Shard, cluster.Position) {
	d.mu.Lock()
	needsNext := len(d.entries) > 0
	if present := d.applying; present != nil {
		d.mu.Unlock()
		<-present
		d.mu.Lock()
	}
	if next := d.applying; !needsNext || next != nil || len(d.entries) == 0 {
		d.mu.Unlock()
		if needsNext && next != nil { // Another caller has taken ours.
			<-next
		}
		return nil, nil, cluster.Position{}
	}
	defer d.mu.Unlock()
	entries := d.entries
	d.entries = d.spare
	d.since = d.first
	d.applying = make(chan struct{})
	return entries, d.shard, d.after
}

func (h *Host) applyAfter(s *slot, sh *store.Shard, after cluster.Position, entries []replica.Entry) error {
	if err := h.replay(s, sh, after, func() {}); err != nil {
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
	close(d.applying)
	d.applying = nil
	if d.weight.Add(-weight) == 0 {
		d.shard = nil // which would keep a replaced copy in memory
	}
}

// Lags reports whether BeginRead would first have to apply entries, and so might wait for the shard's lock.
func (h *Host) Lags(id cluster.ShardID) bool {
	s := h.slots.find(id)
	return s != nil && s.deferred.weight.Load() != 0
}
