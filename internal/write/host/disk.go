package host

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

const (
	entryOverhead  = 64       // what an entry costs beyond its bytes, in bytes
	fetchBytes     = 2 << 20  // read back for lagging peers in one Work
	fetchBytesEach = 64 << 10 // of one shard, if many lag: the peer applies each shard on one core
	diskRetry      = 250 * time.Millisecond
)

// runDisk logs the protocol's Work. What arrives during one sync makes up the next, so load makes the batches larger.
// It never waits for a shard: the applier has the tasks meanwhile, and for as long as each needs.
func (h *Host) runDisk() {
	var records []wal.Record
	for h.await(h.workReady) {
		var w *replica.Work
		h.step(func(n *replica.Node) { w = h.takeWork(n) })
		if w == nil {
			continue
		}
		h.drop(w.Tasks)
		h.applier.begin(w.Tasks)
		records = appendRecords(records[:0], w.Tasks)
		h.appendDurably(records)
		clear(records)
		h.fetch(w.Fetches)
		h.step(func(n *replica.Node) {
			h.applier.noteLogged()
			n.Finish(w)
		})
	}
}

func appendRecords(records []wal.Record, tasks []replica.Task) []wal.Record {
	for i := range tasks {
		t := &tasks[i]
		prev := t.After.Epoch
		for _, e := range t.Entries {
			records = append(records, wal.Record{Shard: t.Shard, Pos: e.Pos, PrevEpoch: prev, Commit: min(t.Commit, e.Pos.Index), Data: e.Data})
			prev = e.Pos.Epoch
		}
	}
	return records
}

// persist calls f until it succeeds or the host closes. Meanwhile the Work is unfinished, so nothing is acknowledged,
// and the protocol soon asks its peers to go on without this node.
func (h *Host) persist(f func() error) {
	for failures := 0; ; failures++ {
		err := h.withBallast(f)
		if err == nil {
			if failures > 0 {
				h.cfg.Logger.Info("the disk works again")
			}
			return
		}
		h.noteDiskFailure(err, diskRetry)
		if failures%240 == 0 {
			h.cfg.Logger.Error("the disk is failing, so this node acknowledges no writes", "err", err)
		}
		if !pulse.Sleep(h.ctx, diskRetry) {
			return // and step will not let the Work finish
		}
	}
}

func (h *Host) appendDurably(records []wal.Record) {
	if len(records) > 0 {
		start := time.Now()
		h.appending.Store(int64(h.now()))
		h.persist(func() error { return h.log.Append(records) })
		h.appending.Store(0)
		took := time.Since(start)
		h.metrics.appendSeconds.Observe(took.Seconds())
		h.noteAppend(took, len(records))
		h.copies.appends.Observe(took)
	}
}

// DiskHangs reports whether a write to the log has been under way for seconds.
func (h *Host) DiskHangs() bool {
	since := time.Duration(h.appending.Load())
	return since != 0 && h.now()-since >= 2*time.Second
}

// drop deletes the shards that are to go, all at once. Writes wait meanwhile, and an fsync for each would pass for a stall.
func (h *Host) drop(tasks []replica.Task) {
	var ids []cluster.ShardID
	for i := range tasks {
		if tasks[i].Drop {
			s := h.slots.get(tasks[i].Shard)
			h.catchUp(s)
			s.files.Lock() // no one else holds two
			defer s.files.Unlock()
			s.holdLocked(nil)
			s.durable.Store(0)
			ids = append(ids, s.id)
		}
	}
	if len(ids) > 0 {
		h.persist(func() error { return h.cfg.Store.Drop(ids...) })
	}
	for _, id := range ids {
		h.log.Forget(id)
	}
}

func (h *Host) applyTask(t *replica.Task) { h.applyPausing(t, func() {}) }

// applyMissed applies a task that no write waits for, on the cores that queries leave.
func (h *Host) applyMissed(t *replica.Task) {
	worker := h.cfg.Cores.Begin(sched.CatchUp)
	defer worker.End()
	_ = worker.Wait(h.ctx) // These fail only once the host has closed.
	h.applyPausing(t, func() { _ = worker.Pause(h.ctx) })
}

// applyPausing calls pause before each entry.
func (h *Host) applyPausing(t *replica.Task, pause func()) {
	s := h.slots.get(t.Shard)
	h.catchUp(s)
	if t.Drop && len(t.Entries) == 0 {
		return
	}
	if s.deferred.takeFailure(s.copies.Load()) { // Opening the shard again would show reads its checkpoint.
		t.Failed = true
		return
	}
	sh, err := h.bringTo(s, t.After)
	if err == nil {
		err = h.applyEntries(s, sh, t.Entries, func() {
			if t.Missed {
				h.makeRoom()
			}
			pause()
		})
	}
	t.Failed = err != nil
	if errors.Is(err, store.ErrDisk) {
		h.forfeitShard(s, err)
	} else if t.Failed {
		h.giveUp(s, err)
	}
}

func (h *Host) applyEntries(s *slot, sh *store.Shard, entries []replica.Entry, pause func()) (err error) {
	if s.permit.Load() != nil && !s.counter.isCurrent.Load() {
		s.counter.isCurrent.Store(true)
	}
	for i := 0; err == nil && i < len(entries); i++ {
		pause()
		if n, failure := applyTogether(sh, entries[i:]); n > 0 {
			i, err = i+n-1, failure
		} else {
			err = h.applyEntry(s, sh, &entries[i])
		}
		h.series.noteGrowth(s, sh)
	}
	return err
}

func (h *Host) applyEntry(s *slot, sh *store.Shard, e *replica.Entry) (err error) {
	w, ok := e.Client.(*pending)
	if !ok {
		return h.apply(s.id, sh, e.Pos, e.Data, nil)
	}
	w.pos = e.Pos
	s.counter.during(w.room, func() { err = h.apply(s.id, sh, e.Pos, e.Data, &w.result) })
	return err
}

// applyTogether applies the leading entries at once, if they are several that have only floats and no client. It returns their number.
func applyTogether(sh *store.Shard, entries []replica.Entry) (n int, err error) {
	const mostBytes = 256 << 10 // which hold the shard's lock for about 5 ms
	if len(entries) < 2 {
		return 0, nil
	}
	var capacity [64][]byte
	run, bytes := capacity[:0], 0
	for _, e := range entries {
		bytes += len(e.Data)
		if len(run) == cap(run) || bytes > mostBytes || e.Client != nil || !batch.IsPlainFloats(e.Data) {
			break
		}
		run = append(run, e.Data)
	}
	if len(run) < 2 {
		return 0, nil
	}
	if ok, err := sh.ApplyTogether(entries[len(run)-1].Pos, run); ok {
		return len(run), err
	}
	for i := 0; err == nil && i < len(run); i++ {
		err = sh.Apply(entries[i].Pos, run[i], nil)
	}
	return len(run), err
}

// apply waits for the disk if the entry needs it. At start-up it fails instead, as it does if the shard is better copied.
func (h *Host) apply(id cluster.ShardID, sh *store.Shard, pos cluster.Position, entry []byte, result *batch.Result) error {
	err := sh.Apply(pos, entry, result)
	if err != nil && errors.Is(err, store.ErrDisk) && !h.isRecovering() {
		began := h.now()
		h.persist(func() error {
			if err = sh.Apply(pos, entry, result); errors.Is(err, store.ErrDisk) && (h.now()-began < forfeitAfter || !h.dispensable(id)) {
				return err
			}
			return nil
		})
	}
	return err
}

// giveUp withdraws a copy that cannot be used. Its files stay until a peer's replace them.
func (h *Host) giveUp(s *slot, err error) {
	h.noteDamage("a shard is unusable until it is replaced from a peer", "shard", s.id, "err", err)
	s.files.Lock()
	defer s.files.Unlock()
	s.holdLocked(nil)
}

// bringTo returns the slot's copy at a position of its log. It reloads one that has applied entries since dropped.
func (h *Host) bringTo(s *slot, pos cluster.Position) (sh *store.Shard, err error) {
	sh = s.held.Load()
	if sh == nil || sh.Position().Index > pos.Index {
		if sh != nil {
			h.metrics.reloads.Inc()
		}
		h.persist(func() error {
			if sh, err = h.open(s); errors.Is(err, store.ErrCorrupt) {
				return nil
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return sh, h.replay(s, sh, pos, func() {})
}

func (h *Host) open(s *slot) (*store.Shard, error) {
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := h.cfg.Store.Open(s.id)
	s.holdLocked(sh)
	return sh, err
}

var errDiverged = errors.New("the store and the log disagree")

// replay applies entries from the log until the shard is at pos. It calls pause before each.
func (h *Host) replay(s *slot, sh *store.Shard, pos cluster.Position, pause func()) (err error) {
	at := sh.Position()
	if at == pos {
		return nil
	}
	defer sh.ForgetArrivals()
	readErr := h.log.Read(s.id, at.Index+1, pos.Index, func(r *wal.Record) bool {
		if r.Prev() != at {
			return false
		}
		pause()
		at, err = r.Pos, h.apply(s.id, sh, r.Pos, r.Data, nil)
		h.series.noteGrowth(s, sh)
		return err == nil
	})
	if err = errors.Join(err, readErr); err == nil && at != pos {
		return errDiverged
	}
	return err
}

func (h *Host) fetch(fetches []replica.Fetch) {
	budget := fetchBytes
	for i := 0; i < len(fetches) && budget > 0; i++ {
		f := &fetches[i]
		least := max(budget-max(fetchBytes/len(fetches), fetchBytesEach), 0)
		err := h.log.Read(f.Shard, f.From, f.To, func(r *wal.Record) bool {
			f.Entries = append(f.Entries, replica.Entry{Pos: r.Pos, Data: slices.Clone(r.Data)})
			budget -= len(r.Data) + 4*entryOverhead
			return budget > least
		})
		f.Gone = err != nil && len(f.Entries) == 0
	}
}

// inParallel calls f(0) to f(n-1) on up to that many workers, one of which is the caller.
func inParallel(n, workers int, f func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			f(i)
		}
	}
	var others sync.WaitGroup
	for range min(n, workers) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
