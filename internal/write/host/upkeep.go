package host

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

const (
	commitPoll      = 40 * time.Millisecond
	commitWait      = 2 * time.Second
	checkpointRetry = 10 * time.Second

	// ampleBytes of samples for each series, which is about 200 of them, pay for a checkpoint. More would only take memory.
	ampleBytes = 256

	keepLogFor = 2 * time.Minute // though checkpointed, so that a peer which restarts needs no copies
	// For a peer that is away it is kept for this many checkpoint periods, if it fits its limit. The log is just what the
	// peer has missed, while each file of a copy has some 30 bytes for every live series, however few samples it brings.
	keptPeriods = 4

	// At these multiples of the log's limit, the log is no longer kept for a peer that is copying; the node refuses
	// writes; and it asks to be left out as a backup too.
	pinLimit, refuseLimit, strainLimit = 2, 3, 4

	reportEvery = time.Minute
)

// runUpkeep keeps the log short and the retention floor moving.
func (h *Host) runUpkeep() {
	var behind lag
	for reportAt := h.now() + reportEvery; pulse.Sleep(h.ctx, pulse.Until(min(time.Second, h.cfg.CheckpointEvery/4))); {
		if h.now() >= reportAt {
			reportAt, behind = h.now()+reportEvery, h.reportBehind(behind)
			h.pruneCopies()
		}
		h.applyRested()
		h.followRoom()
		h.measureFootprint()
		h.copies.pace.Judge(time.Now())
		h.forgiveFailures()
		h.forfeitExpired()
		h.series.tick()
		h.ledger.keep(h.series.save)
		h.tellRefusals()
		h.startCheckpoints()
		h.trimLog()
		h.reportStrain()
		h.sweep()
	}
}

// lag is how many shards were catching up at some time, and CaughtUp then.
type lag struct {
	shards   int
	caughtUp int64
}

// reportBehind warns if the shards that are catching up have not become fewer.
func (h *Host) reportBehind(before lag) (now lag) {
	h.step(func(n *replica.Node) { now.shards = n.Census().CatchingUp })
	now.caughtUp = h.CaughtUp()
	switch {
	case before.shards == 0 || now.shards < before.shards:
	case now.caughtUp > before.caughtUp:
		h.cfg.Logger.Warn("shards are slow to catch up: much is left to copy, or this node's cores or disk barely keep up with the writes", "shards", now.shards)
	default:
		h.cfg.Logger.Warn("shards are not catching up: they need a controller, and a member that is whole or two that kept their disks", "shards", now.shards)
	}
	return now
}

// checkpointDue reports whether a shard's instant in the period has come, its backlog has reached a share of the limit, or it
// has more samples in memory than is of any use. These differ between shards, so that they do not all come due together.
func (h *Host) checkpointDue(s *slot, b wal.Backlog) bool {
	period, now := h.cfg.CheckpointEvery, h.now()
	if durable := s.durable.Load(); b.Entries == 0 || durable != s.seenDurable {
		s.seenDurable = durable
		s.cleanAt = now
	}
	offset := time.Duration(float64(uint32(s.id)*golden+h.salt) / (1 << 32) * float64(period))
	share, sh := 1-s.phase()/2, s.held.Load()
	switch {
	case b.Entries == 0:
		return false
	case (now+offset)/period > (s.cleanAt+period/4+offset)/period, float64(b.Bytes) >= share*float64(h.limit.Load()):
		return true
	case sh == nil:
		return false
	case !h.capacity.suffices(h.cfg.ID) && sh.Floor() > sh.DurableFloor(): // which may let files go
		return true
	case holdsManyRetired(sh):
		return true
	case float64(now-s.cleanAt) >= share*float64(period/5):
		if u := sh.Usage(); u.Unflushed >= max(u.Series*ampleBytes, 4*worthCheckpoint) {
			return true
		}
	}
	return sh.Deleting() || sh.AwaitsPurge() || sh.AwaitsOffload()
}

// holdsManyRetired reports whether a checkpoint would free much, as after a rollout: a retired series stays in memory until the next.
func holdsManyRetired(sh *store.Shard) bool {
	const perLiveSeries, least = 24, 256 << 10 // bytes; that is one retired series for six live ones
	u := sh.Usage()
	return u.Retired >= max(u.Series*perLiveSeries, least)
}

// fullOfRetired returns the shards that should checkpoint to free retired series. Those take far more memory than their entries
// take of the log.
func (h *Host) fullOfRetired() map[*slot]bool {
	sizes, total := map[*slot]int64{}, int64(0)
	allowed := h.cfg.MaxUnflushedBytes / 2
	if h.wave() == 0 {
		allowed = 0
	}
	for _, s := range h.slots.all() {
		if sh := s.held.Load(); sh != nil {
			if n := sh.Flushable().Retired; n > 0 {
				sizes[s] = n
				total += n
			}
		}
	}
	due := map[*slot]bool{}
	for s, n := range sizes {
		due[s] = total > allowed && n >= total/int64(2*len(sizes))
	}
	return due
}

func (h *Host) startCheckpoints() {
	retiring := h.fullOfRetired()
	for _, s := range h.slots.all() {
		b := h.log.Backlog(s.id, s.durable.Load())
		if (!h.checkpointDue(s, b) && !retiring[s]) || h.now() < s.retryAt || !s.checkpointing.TryLock() {
			continue
		}
		if s.failed {
			s.failed, s.retryAt = false, h.now()+min(checkpointRetry, h.cfg.CheckpointEvery)
			h.carry(s, b)
			s.checkpointing.Unlock()
			continue
		}
		h.running.Go(func() {
			defer s.checkpointing.Unlock()
			s.failed = h.checkpointLocked(s) != nil
		})
	}
}

// carry moves the entries of a shard that is stuck to the end of the log, or they would pin all that follows them.
func (h *Host) carry(s *slot, b wal.Backlog) {
	if b.Idle < h.limit.Load()/2 {
		return
	}
	if err := h.log.Carry(s.id, s.durable.Load()); err != nil {
		h.cfg.Logger.Warn("a shard that cannot be checkpointed keeps the write-ahead log from shrinking", "shard", s.id, "err", err)
	}
}

var errNotNow = errors.New("the shard has nothing committed to checkpoint")

// checkpointLocked needs s.checkpointing.
func (h *Host) checkpointLocked(s *slot) error {
	sh := s.held.Load()
	if sh == nil || sh.Position() == sh.Durable() {
		return errNotNow
	}
	var cp *store.Checkpoint
	err := h.inCapturingTurn(sh, func() (err error) {
		cp, err = sh.Checkpoint()
		return err
	})
	if err == nil {
		if !h.awaitCommit(s.id, cp.Position) {
			cp.Abort()
			return errNotNow
		}
		err = h.inTurn(h.publishing, func() error { return s.publish(sh, cp) })
	}
	switch {
	case err == nil:
		h.metrics.checkpoints.Inc()
	case errors.Is(err, store.ErrCorrupt):
		h.Damaged(s.id, err)
	case errors.Is(err, store.ErrOutdated):
		return nil
	case !errors.Is(err, store.ErrClosed):
		h.noteDiskFailure(err, checkpointRetry)
		h.strain.failingUntil.Store(int64(h.now() + failingFor))
		h.checkpointLog.Do(func() { h.cfg.Logger.Error("cannot checkpoint a shard", "shard", s.id, "err", err) })
	}
	return err
}

// inCapturingTurn lets large shards write their checkpoints only one at a time. A checkpoint takes about as much memory again as
// the shard's series, and a runaway can fill a node with four shards that all come due at once.
func (h *Host) inCapturingTurn(sh *store.Shard, f func() error) error {
	const largePart, catalogCopies = 32, 4 // A catalog and its index take several times what the retired series do.
	series := sh.SeriesMemory()
	bytes := series.Bytes - series.ChunkBytes + catalogCopies*sh.Flushable().Retired
	if h.cfg.Memory == 0 || bytes <= h.cfg.Memory/largePart {
		return h.inTurn(h.capturing, f)
	}
	return h.inTurn(h.capturingLarge, func() error {
		h.series.meter.checkpoints.Insist(h.ctx, bytes, 2*time.Second) // It frees memory, so queries must make way.
		defer h.series.meter.checkpoints.Release(bytes)
		return h.inTurn(h.capturing, f)
	})
}

// inTurn runs f once it has one of the turns.
func (h *Host) inTurn(turns chan struct{}, f func() error) error {
	turns <- struct{}{}
	defer func() {
		h.strain.movedAt.Store(int64(h.now()))
		<-turns
	}()
	if h.ctx.Err() != nil {
		return store.ErrClosed
	}
	return f()
}

func (s *slot) publish(sh *store.Shard, cp *store.Checkpoint) error {
	s.files.Lock()
	defer s.files.Unlock()
	if s.held.Load() != sh {
		cp.Abort()
		return store.ErrClosed
	}
	if err := cp.Publish(); err != nil {
		return fmt.Errorf("publish: %w", err)
	}
	s.durable.Store(cp.Position.Index)
	return nil
}

// awaitCommit reports whether a position commits soon. The store applies entries before they do, and a checkpoint of
// one that a later epoch drops could never be undone.
func (h *Host) awaitCommit(id cluster.ShardID, pos cluster.Position) bool {
	return h.pollCommit(id, pos, commitPoll)
}

// pollCommit is awaitCommit with a first pause, which doubles.
func (h *Host) pollCommit(id cluster.ShardID, pos cluster.Position, pause time.Duration) bool {
	for deadline := h.now() + commitWait; h.now() < deadline; pause = min(2*pause, commitPoll) {
		var done, possible bool
		h.step(func(n *replica.Node) { done, possible = n.Committed(id, pos) })
		if done || !possible || !pulse.Sleep(h.ctx, pause) {
			return done
		}
	}
	return false
}

func (h *Host) trimLog() {
	pinned := h.exports.expire(h.now())
	if h.log.Size() > pinLimit*h.limit.Load() {
		pinned = nil // the peer is too slow, and will have to copy again
	}
	needed := func(id cluster.ShardID) uint64 {
		index := h.slots.get(id).durable.Load()
		if pin, ok := pinned[id]; ok {
			return min(index, pin)
		}
		return index
	}
	keepFor, keepBytes := min(keepLogFor, h.cfg.CheckpointEvery/2), h.limit.Load()/2
	if h.missesPeer() {
		keepFor, keepBytes = keptPeriods*h.cfg.CheckpointEvery, h.limit.Load()
	}
	if err := h.log.Trim(needed, keepFor, keepBytes); err != nil {
		h.noteDiskFailure(err, time.Second)
		h.cfg.Logger.Error("the write-ahead log is not shrinking", "err", err)
	}
}

// missesPeer reports whether a replica of a shard that is held here has dropped out of its view.
func (h *Host) missesPeer() bool {
	m := h.cfg.Control.Map()
	return m != nil && slices.ContainsFunc(h.slots.all(), func(s *slot) bool {
		if int(s.id) >= len(m.Shards) || s.permit.Load() == nil {
			return false
		}
		return lacksReplica(&m.Shards[s.id])
	})
}

func lacksReplica(shard *cluster.Shard) bool {
	return slices.ContainsFunc(shard.Replicas, func(id cluster.ID) bool { return id != shard.Joining && !shard.View.Has(id) })
}
