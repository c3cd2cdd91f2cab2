package host

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/replica"
)

var frameMethod = rpc.Method{Name: "replica.frame", Lane: rpc.Write}

const (
	proposalGather  = 20 * time.Millisecond // so that the shards which one event touches share a Raft entry
	proposalRetry   = 200 * time.Millisecond
	proposalTimeout = 2 * time.Second
	maxKeptFrame    = 1 << 20
)

// step runs f on the protocol and acts on what follows. It returns false, without running f, once the host is closed.
func (h *Host) step(f func(*replica.Node)) bool { return h.stepFor("", f) }

// stepFor is step for a peer's frame.
func (h *Host) stepFor(peer cluster.ID, f func(*replica.Node)) bool {
	h.mu.Lock()
	if h.ctx.Err() != nil {
		h.mu.Unlock()
		return false
	}
	f(h.node)
	h.node.Flush()
	if h.node.HasWork() {
		pulse.Wake(h.workReady)
	}
	if h.node.HasProposals() {
		pulse.Wake(h.viewsReady)
	}
	resolved := h.resolved
	h.resolved = nil
	h.mu.Unlock()
	for _, c := range resolved {
		if c.isSteps {
			h.reach("committed", batch.StepOf(c.frame[0].Data))
			pulse.Wake(h.mover.stepped)
		} else {
			h.copies.commits.Observe(time.Since(c.submitted))
			h.noteCommit(c, peer)
		}
		h.finish(c, h.encodeReply(c), nil)
	}
	return true
}

// await waits for a signal, and returns false if the host closes first.
func (h *Host) await(c chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-h.ctx.Done():
		return false
	}
}

func (h *Host) receive(msg []byte) {
	f, ok := h.frames.Get().(*replica.Frame)
	if !ok {
		f = new(replica.Frame)
	}
	defer func() {
		clear(f.Messages)
		h.frames.Put(f)
	}()
	if err := f.Decode(msg); err != nil {
		h.cfg.Logger.Warn("ignoring a frame from a peer", "err", err)
		return
	}
	if h.fences(f) {
		return
	}
	h.stepFor(f.From, func(n *replica.Node) { n.Receive(f) })
	h.arrivals.fire()
	h.exemplars.hear(f, h.cfg.Store)
}

// fences reports whether a frame is from a process that is being replaced, or has been. It goes by the map that the
// heartbeats speak for, which the protocol may not have yet.
func (h *Host) fences(f *replica.Frame) bool {
	m := h.cfg.Control.Map()
	if m == nil {
		return false
	}
	listed := m.Members[f.From]
	return listed.Fenced != 0 || cluster.Member{Address: listed.Address, Folder: f.Folder, Network: f.Network}.Displaces(listed)
}

func (h *Host) watch(start []byte) {
	var f replica.Frame
	if f.DecodeHeader(start) == nil {
		h.step(func(n *replica.Node) { n.Arriving(&f) })
	}
}

func (h *Host) adoptMap(n *replica.Node) {
	if m := h.cfg.Control.Map(); m != nil {
		h.m = m
		h.permits.setMap(m)
		n.SetMap(m)
	}
}

func (h *Host) runMaps() {
	for {
		changed := h.cfg.Control.Changed()
		h.step(h.adoptMap)
		select {
		case <-h.ctx.Done():
			return
		case <-changed:
		}
	}
}

// runClock gives the protocol the ticks that no Work has brought.
func (h *Host) runClock() {
	for h.clock.set(pulse.Until(replica.TickEvery)); h.clock.wait(); {
		h.step(h.tickLocked)
	}
}

// takeWork also ticks, if that is nearly due. Writes come about as often as ticks, so a busy node is not woken for those.
func (h *Host) takeWork(n *replica.Node) *replica.Work {
	h.worked = true
	if h.now()-h.tickedAt >= replica.TickEvery*3/4 {
		h.tickLocked(n)
	}
	return n.TakeWork()
}

func (h *Host) tickLocked(n *replica.Node) {
	if h.worked {
		h.clock.set(replica.TickEvery * 9 / 8)
	} else {
		h.clock.set(pulse.Until(replica.TickEvery))
	}
	// A peer is often ahead for a moment, so only what a tick finds is worth a request.
	h.tickedAt = h.now()
	h.worked = false
	h.outdated = false
	n.Tick()
	if h.outdated {
		h.cfg.Control.Refresh()
	}
}

func (h *Host) runGatherer() {
	for h.reminder.wait() {
		h.gatherer.release()
	}
}

// runProposals takes the protocol's views to the controller, one batch at a time.
func (h *Host) runProposals() {
	for failing := false; h.await(h.viewsReady) && pulse.Sleep(h.ctx, proposalGather); {
		var proposals []cluster.Proposal
		var before *cluster.Map
		h.step(func(n *replica.Node) { proposals, before = n.Proposals(), h.m })
		if len(proposals) == 0 {
			continue
		}
		proposals = h.witnessed(before, proposals)
		if len(proposals) == 0 {
			h.cfg.Control.Refresh()
			pulse.Sleep(h.ctx, proposalRetry)
			continue
		}
		ctx, cancel := context.WithTimeout(h.ctx, proposalTimeout)
		err := h.cfg.Control.Propose(ctx, proposals)
		cancel()
		h.step(h.adoptMap)
		if err == nil {
			h.logViews(before, proposals)
		} else if !failing && h.ctx.Err() == nil {
			h.cfg.Logger.Warn("no controller takes this node's views, so some shards may wait", "shards", len(proposals), "err", err)
		}
		failing = err != nil
		if failing || h.cfg.Control.Map() == before {
			pulse.Sleep(h.ctx, proposalRetry)
		}
	}
}

func (h *Host) logViews(before *cluster.Map, proposals []cluster.Proposal) {
	h.metrics.views.Add(float64(len(proposals)))
	tookOver, dropped := 0, map[cluster.ID]int{}
	for _, p := range proposals {
		old := &before.Shards[p.Shard].View
		if old.Epoch > 0 && old.Primary != h.cfg.ID {
			tookOver++
		}
		for _, id := range p.View.Dropped {
			if old.Has(id) {
				dropped[id]++
			}
		}
	}
	if tookOver > 0 || len(dropped) > 0 {
		h.cfg.Logger.Info("proposed new views", "shards", len(proposals), "taking_over", tookOver, "dropping", dropped)
	}
}

// env is the protocol's way out. Its methods run under Host.mu.
type env struct{ h *Host }

func (e env) Now() time.Duration { return e.h.now() }

func (e env) Refresh() { e.h.outdated = true }

func (e env) Send(f *replica.Frame) {
	h := e.h
	addr := h.m.Members[f.To].Address
	// A process that has been replaced would keep resetting its successor's streams, and one that has not been
	// admitted would count as a copy while its predecessor may still run.
	if addr == "" || h.isReplacedIn(h.m) {
		return
	}
	f.Folder = h.cfg.Self.Folder
	f.Network = h.cfg.Self.Network
	f.ExemplarRoom = h.exemplars.own.Load()
	b := f.Append(h.frame[:0])
	if cap(b) <= maxKeptFrame {
		h.frame = b
	}
	h.cfg.Pool.Send(addr, frameMethod, b)
}

func (e env) Permit(id cluster.ShardID, p *replica.Permit) {
	e.h.slots.get(id).permit.Store(p)
	e.h.permits.changes.Add(1)
}

func (e env) Resolve(client any, status batch.Status, epoch uint32, cause string) {
	if status == batch.Committed && e.h.closedLocked() {
		status, cause = batch.Refused, causeClosed
	}
	if outcome, ok := client.(partWriter); ok {
		outcome <- status
	}
	if w, ok := client.(*pending); ok {
		if status == batch.Committed && e.h.renamedLocked(w) {
			status, cause = batch.Refused, causeRenamed
		}
		w.epoch = epoch
		e.h.resolveLocked(w, status, cause)
	}
}

func (e env) Copy(id cluster.ShardID, from cluster.ID) {
	if from == replica.FromBucket {
		e.h.running.Go(func() {
			e.h.catchUp(e.h.slots.get(id))
			e.h.seedShard(id)
		})
		return
	}
	h, source, name := e.h, e.h.m.Members[from], e.h.m.Cluster
	h.running.Go(func() {
		h.catchUp(h.slots.get(id))
		h.copyShard(name, id, source)
	})
}
