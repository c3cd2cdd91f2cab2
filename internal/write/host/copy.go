package host

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	copiesAtOnce    = 16
	copyCallTimeout = 20 * time.Second
	// These are bytes a second, for all the copies that a node sends and receives.
	firstCopyRate, minCopyRate = 64 << 20, 8 << 20
)

// copier throttles the copies that a node takes.
type copier struct {
	turns chan struct{}
	pace  *sched.Pace // also of those that it sends
	// commits is the time from a write's arrival at its primary to its answer, which includes the links to the backups and
	// their disks. appends is that of this node's log, for a node that leads nothing.
	commits, appends *sched.Latency
	window           copyWindow
	warn             *rate.Limiter
	bytes            *atomic.Int64 // of those that have not failed
}

// newCopier returns one whose copies use what live writes and queries leave.
func newCopier(cores *sched.Cores) copier {
	commits, appends := new(sched.Latency), new(sched.Latency)
	pace := sched.PaceConfig{
		First: firstCopyRate, Least: minCopyRate, Burst: store.ChunkBytes, Every: 100 * time.Millisecond,
		Watches: []*sched.Latency{commits, appends, cores.QueryWaits()},
	}
	return copier{
		commits: commits,
		appends: appends,
		turns:   make(chan struct{}, copiesAtOnce),
		pace:    sched.NewPace(pace, time.Now()),
		window:  newCopyWindow(),
		warn:    rate.NewLimiter(rate.Every(time.Second), 1),
		bytes:   new(atomic.Int64),
	}
}

// CaughtUp returns a number that reaches new heights while this node gets further with shards that it is not in sync for.
func (h *Host) CaughtUp() (count int64) {
	h.step(func(n *replica.Node) { count = n.Replayed() })
	return count + h.copies.bytes.Load()
}

// copyShard brings a shard to a peer's checkpoint, and tells the protocol how that went.
func (h *Host) copyShard(clusterName string, id cluster.ShardID, from cluster.Member) {
	h.copies.turns <- struct{}{}
	defer func() { <-h.copies.turns }()
	s := h.slots.get(id)
	s.importing.Lock()
	defer s.importing.Unlock()
	var pos cluster.Position
	err := h.download(clusterName, s, from)
	if errors.Is(err, syscall.ENOSPC) {
		h.noteDiskFailure(err, time.Second)
	}
	if sh := s.held.Load(); err == nil && sh == nil {
		err = store.ErrClosed // by forfeitExpired
	} else if err == nil {
		pos = sh.Position()
		h.metrics.copies.Inc()
	} else if h.copies.warn.Allow() && h.ctx.Err() == nil {
		h.cfg.Logger.Warn("cannot copy a shard; will try again", "shard", id, "from", from.ID, "err", err)
	}
	h.step(func(n *replica.Node) { n.Copied(id, pos, err == nil) })
}

func (h *Host) download(clusterName string, s *slot, from cluster.Member) (err error) {
	defer func() {
		fetched := s.arriving.Swap(0)
		if err != nil {
			h.copies.bytes.Add(-fetched)
		}
	}()
	if err := h.requireAlive(from); err != nil {
		return err
	}
	old := s.held.Load()
	im, err := h.cfg.Store.Import(s.id, old == nil || old == s.reported.Load())
	if err != nil {
		return err
	}
	defer im.Close()
	reply, err := h.ask(from, exportMethod, exportRequest{clusterName, s.id, im.Position().Index}.encode())
	if err != nil {
		return err
	}
	var listing copyMessage
	if err := listing.decode(reply); err != nil {
		return fmt.Errorf("the listing of node %s: %w", from.ID, err)
	}
	worker := h.cfg.Cores.Begin(sched.CatchUp)
	defer worker.End()
	err = im.Fetch(h.ctx, listing.body, func(req []byte) ([]byte, error) {
		worker.End()
		if err := h.checkRoomForCopy(s.id); err != nil {
			return nil, err
		}
		chunk, err := h.askForChunk(from, s.id, copyMessage{listing.session, req})
		if err != nil {
			return nil, err
		}
		h.metrics.copiedBytes.Add(float64(len(chunk)))
		s.arriving.Add(int64(len(chunk)))
		h.copies.bytes.Add(int64(len(chunk)))
		if err := h.paceCopy(h.ctx, s.id, len(chunk)); err != nil {
			return nil, err
		}
		return chunk, h.awaitCopyTurn(h.ctx, s.id, worker)
	})
	worker.End()
	if err != nil {
		return err
	}
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := im.Commit()
	if err != nil {
		return err
	}
	h.log.Forget(s.id)
	s.holdLocked(sh)
	return nil
}

// isRescue reports whether a shard is down until it has another copy. Nothing holds that copy back.
func (h *Host) isRescue(id cluster.ShardID) bool {
	m := h.cfg.Control.Map()
	return m != nil && int(id) < len(m.Shards) && m.LiveCopies(id) < min(m.Copies, 2)
}

func (h *Host) askForChunk(from cluster.Member, id cluster.ShardID, req copyMessage) ([]byte, error) {
	if !h.isRescue(id) {
		leave := h.copies.window.enter()
		defer leave()
	}
	return h.ask(from, chunkMethod, req.encode())
}

// paceCopy waits after a chunk of a shard.
func (h *Host) paceCopy(ctx context.Context, id cluster.ShardID, bytes int) error {
	if h.isRescue(id) {
		return nil
	}
	return h.copies.pace.Wait(ctx, bytes)
}

// awaitCopyTurn returns when serving leaves a core for a chunk of a shard.
func (h *Host) awaitCopyTurn(ctx context.Context, id cluster.ShardID, worker *sched.Worker) error {
	if h.isRescue(id) {
		return nil
	}
	return worker.Wait(ctx)
}

// requireAlive gives up early on a source that has gone silent, since many copies may be queued for it.
func (h *Host) requireAlive(from cluster.Member) error {
	alive := false
	h.step(func(n *replica.Node) { alive = n.Hears(from.ID) })
	if !alive {
		return fmt.Errorf("node %s is silent", from.ID)
	}
	return nil
}

// ask calls the source of a copy.
func (h *Host) ask(from cluster.Member, method rpc.Method, req []byte) ([]byte, error) {
	if err := h.requireAlive(from); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(h.ctx, copyCallTimeout)
	defer cancel()
	return h.cfg.Pool.Call(ctx, from.Address, method, req)
}

// pruneCopies deletes what interrupted copies have left of shards that have caught up otherwise, or are wanted elsewhere.
func (h *Host) pruneCopies() {
	m := h.cfg.Control.Map()
	err := h.cfg.Store.PruneImports(func(id cluster.ShardID) bool {
		s := h.slots.find(id)
		return (m == nil || (int(id) < len(m.Shards) && m.Shards[id].Involves(h.cfg.ID))) && (s == nil || s.permit.Load() == nil)
	})
	if err != nil {
		h.cfg.Logger.Warn("cannot remove what a copy has left", "err", err)
	}
}
