package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

// recover opens the checkpoints and the log, and applies the entries that are known to have committed. The rest wait
// until a peer has said whether they survive.
func (h *Host) recover() ([]replica.Found, error) {
	start := time.Now()
	byID, err := h.openCheckpoints()
	if err != nil {
		return nil, err
	}
	h.log, err = wal.Open(h.cfg.Dir, wal.Options{
		SegmentBytes: h.segmentBytes(), Sync: h.cfg.Sync, Now: h.cfg.LogClock, Alone: h.alone, Replicated: h.cfg.Control.Copies() > 1,
		Visit: func(r *wal.Record) bool {
			if byID[r.Shard] == nil {
				byID[r.Shard] = &replica.Found{Shard: r.Shard}
			}
			return byID[r.Shard].Add(r.Prev(), r.Pos.Epoch, r.Commit)
		},
	})
	if err != nil {
		return nil, err
	}
	if h.log.Damaged() {
		h.noteDamage("the write-ahead log is damaged; what it lost will be taken from peers")
	}
	var found []replica.Found
	for id, f := range byID {
		if !f.Anchor() {
			h.log.Forget(id)
		}
		f.Doubtful = f.Doubtful || h.log.Damaged()
		if f.Broken || f.Log.Last().Index > 0 {
			found = append(found, *f)
		}
	}
	slices.SortFunc(found, func(a, b replica.Found) int { return cmp.Compare(a.Shard, b.Shard) })
	if err := h.log.Mapped(func() error { return h.replayAll(found) }); err != nil {
		return nil, errors.Join(err, h.log.Close())
	}
	if len(found) > 0 {
		h.cfg.Logger.Info("recovered shards", "shards", len(found), "log_bytes", h.log.Size(), "took", time.Since(start))
	}
	return found, nil
}

// isRecovering reports whether Start is still replaying the log. There is no protocol until then.
func (h *Host) isRecovering() bool { return h.node == nil }

// alone reports whether a write is acknowledged with no copy but this node's.
func (h *Host) alone() bool {
	m := h.cfg.Control.Map()
	return m != nil && m.Copies == 1
}

func (h *Host) openCheckpoints() (map[cluster.ShardID]*replica.Found, error) {
	ids, err := h.cfg.Store.Shards()
	if err != nil {
		return nil, err
	}
	byID := map[cluster.ShardID]*replica.Found{}
	for _, id := range ids {
		byID[id] = &replica.Found{Shard: id}
	}
	open := func(ids []cluster.ShardID, workers int) error {
		return eachShard(len(ids), workers, func(i int) error { return h.openCheckpoint(byID[ids[i]]) })
	}
	large, small := bySize(ids, h.cfg.Store.CheckpointBytes)
	if err := open(large, runtime.GOMAXPROCS(0)); err != nil {
		return nil, err
	}
	return byID, open(small, opensAtOnce)
}

const (
	// opensAtOnce does not follow the cores, because opening a small shard mostly waits for an fsync.
	opensAtOnce = 64
	// A shard with a checkpoint of largeCheckpoint bytes gets a core to itself. One of 4 million series takes 8 s, and would end
	// long after the rest if it began with an eighth of a core.
	largeCheckpoint = 256 << 10
)

// bySize parts some shards by their checkpoints, with the largest first.
func bySize(ids []cluster.ShardID, sizeOf func(cluster.ShardID) int64) (large, small []cluster.ShardID) {
	sizes := map[cluster.ShardID]int64{}
	for _, id := range ids {
		sizes[id] = sizeOf(id)
		if sizes[id] >= largeCheckpoint {
			large = append(large, id)
		} else {
			small = append(small, id)
		}
	}
	slices.SortFunc(large, func(a, b cluster.ShardID) int { return cmp.Compare(sizes[b], sizes[a]) })
	return large, small
}

func (h *Host) openCheckpoint(f *replica.Found) error {
	s := h.slots.get(f.Shard)
	sh, err := h.openToReplay(s)
	switch {
	case err == nil:
		f.Checkpoint = sh.Position()
		h.series.noteGrowth(s, sh)
	case errors.Is(err, store.ErrCorrupt):
		f.Broken = true
		h.giveUp(s, err)
	default:
		return fmt.Errorf("shard %d: %w", s.id, err)
	}
	return nil
}

func (h *Host) openToReplay(s *slot) (*store.Shard, error) {
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := h.cfg.Store.OpenToReplay(s.id)
	s.holdLocked(sh)
	return sh, err
}

// replayAll also counts the series of every open shard, even one with no log. The largest go first, or one core would end with them.
func (h *Host) replayAll(found []replica.Found) error {
	sizes := map[cluster.ShardID]int64{}
	for _, s := range h.slots.all() {
		if sh := s.held.Load(); sh != nil {
			sizes[s.id] = sh.Usage().Series
		}
	}
	order := make([]*replica.Found, len(found))
	for i := range found {
		order[i] = &found[i]
	}
	slices.SortFunc(order, func(a, b *replica.Found) int { return cmp.Compare(sizes[b.Shard], sizes[a.Shard]) })
	err := eachShard(len(order), runtime.GOMAXPROCS(0), func(i int) error {
		defer h.slots.get(order[i].Shard).endReplay()
		return h.replayCommitted(order[i])
	})
	for _, s := range h.slots.all() {
		s.endReplay()
	}
	return err
}

func (s *slot) endReplay() {
	if sh := s.held.Load(); sh != nil {
		sh.EndReplay()
	}
}

func (h *Host) replayCommitted(f *replica.Found) (err error) {
	if f.Broken {
		return nil
	}
	s := h.slots.get(f.Shard)
	sh := s.held.Load()
	if sh == nil {
		if sh, err = h.openToReplay(s); err != nil {
			return fmt.Errorf("shard %d: %w", s.id, err)
		}
	}
	worker := h.cfg.Cores.Begin(sched.CatchUp)
	defer worker.End()
	err = h.replay(s, sh, f.Log.At(f.Commit), func() {
		h.makeRoom()
		if goesOnWithout(h.cfg.Control.Map(), s.id, h.cfg.ID) {
			_ = worker.Pause(context.Background()) // It fails only with its context.
		}
	})
	switch {
	case errors.Is(err, wire.ErrVersion):
		return fmt.Errorf("the log of shard %d: %w", s.id, err)
	case errors.Is(err, store.ErrDisk):
		h.cfg.Logger.Warn("a deletion waits for the disk, and its shard with it", "shard", s.id, "err", err) // Its first task goes on from here.
	case err != nil:
		*f = replica.Found{Shard: f.Shard, Broken: true}
		h.giveUp(s, err)
		return nil
	}
	return h.requireKnownEntries(s.id, sh.Position().Index+1, f.Log.Last().Index)
}

// goesOnWithout reports whether other nodes serve a shard, by a map that may be nil. Only then may its replay give way to other work.
// After a restart of everything that work is queries which wait for the replay.
func goesOnWithout(m *cluster.Map, id cluster.ShardID, self cluster.ID) bool {
	if m == nil || int(id) >= len(m.Shards) {
		return false
	}
	return !m.Shards[id].View.Has(self) && m.LiveCopies(id) >= 2
}

// requireKnownEntries fails if a later release wrote one of the entries that are still to be applied. The shard would otherwise
// pass for damaged, and be replaced, once the node had started.
func (h *Host) requireKnownEntries(id cluster.ShardID, first, last uint64) error {
	if first > last {
		return nil
	}
	var err error
	// Damage is dealt with when the entry is applied.
	_ = h.log.Read(id, first, last, func(r *wal.Record) bool {
		_, err = batch.Check(r.Data)
		return err == nil
	})
	if errors.Is(err, wire.ErrVersion) {
		return fmt.Errorf("the log of shard %d: %w", id, err)
	}
	return nil
}

// eachShard calls f(0) to f(n-1) on that many workers, and returns one of the errors.
func eachShard(n, workers int, f func(i int) error) error {
	errs := make([]error, n)
	inParallel(n, workers, func(i int) { errs[i] = f(i) })
	return cmp.Or(errs...)
}
