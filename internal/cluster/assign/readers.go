package assign

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A popular metric can overload the two replicas that answer its shard's reads, and moving the shard would only move the problem.
// So the shard gets readers: its third replica, and further nodes that take a copy. With reads of 6 cores, two servers have 3
// each, and a third takes 1 off each of them. A reader stays for a day after it was last needed.

const (
	// MaxHolders bounds a shard's replicas and readers together. Every write goes to each, and waits for the slowest.
	MaxHolders = 8

	// Shares of the median node's CPU, in percent.
	hotAbove     = 150 // a node above this has its hottest shard's reads shared with one more node
	coolBelow    = 125 // a reader may go if the others would stay below this
	worthReader  = 8   // what a reader must take off each of the others
	worthReplica = 5   // the same for a replica, which needs no copy

	// A replica with nearlyAsBusy percent of a hot node's CPU is no help to that. Its warm-up would not end, and hold up all other help.
	nearlyAsBusy = 75

	// idleBelow is the CPU, in millionths of a core, under which a node holds nothing up however it compares.
	idleBelow = 100_000

	// Shares of a node's series limit, in percent.
	roomyBelow = 60 // it may become a reader if it stays below this
	fullAbove  = 80 // it stops being one at once

	// readersStay is how long readers outlast the need for them, so that a daily peak copies nothing twice.
	readersStay = 26 * time.Hour
)

// heat models each node's CPU: what it has measured besides reads, and an equal part of the reads of each shard that it serves.
// A shard's reads cost the same whoever serves them, so the model shows a change at once, long before the averages do.
type heat struct {
	*fleet
	r      Reports
	reads  []int64 // by shard
	cpu    map[*node]int64
	median int64
}

// shareReads gives the shards of hot nodes more readers, and takes away those that are gone, full or long unneeded.
func (f *fleet) shareReads(r Reports) {
	h := newHeat(f, r)
	for s := range f.m.Shards {
		if len(f.m.Shards[s].Readers) > 0 {
			h.review(s)
		}
	}
	if !h.known() || f.overloaded(r) {
		return
	}
	hot := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return !n.open() || !h.needsHelp(n) })
	byKey(hot, func(n *node) int64 { return -h.cpu[n] })
	for _, n := range hot {
		h.relieve(n)
	}
}

func newHeat(f *fleet, r Reports) *heat {
	h := &heat{fleet: f, r: r, reads: make([]int64, len(f.placed)), cpu: map[*node]int64{}}
	for _, n := range f.nodes {
		e := r.Efforts[n.id]
		h.cpu[n] = e.CPU
		for s, cpu := range e.Reads {
			if int(s) < len(h.reads) {
				h.reads[s] += cpu
				h.cpu[n] -= cpu
			}
		}
	}
	for s := range f.placed {
		h.count(s, +1)
	}
	var all []int64
	for _, n := range f.nodes {
		if _, reported := r.Efforts[n.id]; reported && n.open() {
			all = append(all, h.cpu[n])
		}
	}
	slices.Sort(all)
	if 2*len(all) > f.staying {
		h.median = max(all[len(all)/2], 1)
	}
	return h
}

// known reports whether enough has been measured to judge by.
func (h *heat) known() bool { return h.median > 0 && h.r.Loads != nil }

// overloaded reports whether a third of the nodes are behind. A new holder then has no idle cores to offer, and its warm-up takes busy ones.
// The holders of one shard never count as that many.
func (f *fleet) overloaded(r Reports) bool {
	behind := 0
	for _, e := range r.Efforts {
		if e.Behind {
			behind++
		}
	}
	return behind > max(f.staying/3, MaxHolders)
}

func (h *heat) above(cpu, percent int64) bool {
	return cpu > max(h.median, idleBelow*100/hotAbove)*percent/100
}

// needsHelp reports whether a node is hot both in the model and in fact. The model knows of help that is too new to be measured,
// but not that gateways have sent a warm replica's exact reads to the third.
func (h *heat) needsHelp(n *node) bool {
	return h.above(min(h.cpu[n], h.r.Efforts[n.id].CPU), hotAbove)
}

// servers returns the nodes that answer a shard's reads from summaries.
func (h *heat) servers(s int) []*node {
	return slices.Concat(h.placed[s][:min(warmCopies, len(h.placed[s]))], h.lookUp(h.m.Shards[s].Readers))
}

// extra returns those of some readers that hold shard s only as readers.
func (h *heat) extra(s int, readers []*node) []*node {
	return slices.DeleteFunc(slices.Clone(readers), func(n *node) bool { return slices.Contains(h.placed[s], n) })
}

func (h *heat) count(s int, sign int64) {
	servers := h.servers(s)
	for _, n := range servers {
		h.cpu[n] += sign * (h.reads[s] / int64(len(servers)))
	}
}

func (h *heat) set(s int, readers []*node) {
	h.count(s, -1)
	sh := &h.m.Shards[s]
	if len(readers) > 0 {
		sh.Readers = h.ids(readers)
	} else {
		sh.Readers = nil
		sh.ReadersUntil = 0
	}
	h.count(s, +1)
}

// survivesZones reports whether a view of shard s with these readers could drop at once all the members of any zone that has at
// most one of its replicas. With three zones that holds for two further holders and more, but not for one.
func (h *heat) survivesZones(s int, readers []*node) bool {
	extra := h.extra(s, readers)
	return !slices.ContainsFunc(extra, func(n *node) bool { return !h.zoneFits(s, extra, n.zone, len(extra)) })
}

// leavesRoomToMove is survivesZones for the steps of a move, each of which has a joiner beside the replica of its zone. With no
// further holders those two are twins.
func (h *heat) leavesRoomToMove(s int, readers []*node) bool {
	extra := h.extra(s, readers)
	from := h.lookUp(settled(&h.m.Shards[s]))
	return len(extra) == 0 || !slices.ContainsFunc(h.placed[s], func(n *node) bool {
		return !slices.Contains(from, n) && inZone(from, n.zone) == 1 && 2+inZone(extra, n.zone) > cluster.Minority(len(from)+len(extra)+1)
	})
}

// zoneFits is survivesZones for one zone, and some of so many further holders.
func (h *heat) zoneFits(s int, some []*node, zone, extra int) bool {
	replicas := inZone(h.placed[s], zone)
	return replicas > 1 || replicas+inZone(some, zone) <= cluster.Minority(len(h.placed[s])+extra)
}

func inZone(nodes []*node, zone int) (count int) {
	for _, n := range nodes {
		if n.zone == zone {
			count++
		}
	}
	return count
}

// review keeps those of a shard's readers that can serve and are needed, or were within readersStay.
func (h *heat) review(s int) {
	sh := &h.m.Shards[s]
	readers := slices.DeleteFunc(h.lookUp(sh.Readers), func(n *node) bool {
		slot := slices.Index(h.placed[s], n)
		unable := !n.staying || (n.away && h.replicasCover(s)) || (n.stuck && !sh.View.Has(n.id))
		warmAnyway := sh.Target == nil && slot >= 0 && slot < warmCopies
		return unable || warmAnyway || (slot < 0 && n.tooFullToRead())
	})
	if len(readers) == len(sh.Readers) && h.known() {
		if h.needsAll(s) {
			h.renew(s)
		} else if h.m.Clock > sh.ReadersUntil && sh.Handover == nil {
			readers = readers[:len(readers)-1]
		}
	}
	for !h.survivesZones(s, readers) || !h.leavesRoomToMove(s, readers) {
		readers = readers[:len(readers)-1]
	}
	if len(readers) < len(sh.Readers) {
		h.set(s, readers)
	}
}

// replicasCover reports whether every summary of shard s has a keeper among its replicas. Not so while a zone is down. If that zone's
// reader went then, the other zone's would have to go too, and take along the last copies of some summaries.
func (h *heat) replicasCover(s int) bool {
	sh := &h.m.Shards[s]
	isCold := func(n *node) bool { return sh.Division.Names(n.id) && !h.r.Warm(n.id, cluster.ShardID(s)) }
	isOut := func(n *node) bool { return !serves(h.m, sh, n.id) }
	replicas := h.lookUp(settled(sh))
	return !slices.ContainsFunc(replicas, isOut) && !slices.ContainsFunc(replicas, isCold)
}

// tooFullToRead reports whether a node needs the room that its copies as a reader take.
func (n *node) tooFullToRead() bool {
	return n.measured && (!n.memory.allows(0, fullAbove) || !n.disk.allows(0, cluster.RescuePercent))
}

// renew puts off the end of a shard's readers. It changes the map once an hour at most.
func (h *heat) renew(s int) {
	if sh, until := &h.m.Shards[s], h.m.Clock+readersStay.Milliseconds(); sh.ReadersUntil < until-time.Hour.Milliseconds() {
		sh.ReadersUntil = until
	}
}

// needsAll reports whether a shard with one reader fewer would leave some node too warm.
func (h *heat) needsAll(s int) bool {
	servers := h.servers(s)
	others := servers[:len(servers)-1]
	more := h.relief(s, len(others))
	return more > h.median*worthReader/200 && slices.ContainsFunc(others, func(n *node) bool { return h.above(h.cpu[n]+more, coolBelow) })
}

// relief is what one more server of shard s takes off each of so many.
func (h *heat) relief(s, servers int) int64 {
	return h.reads[s] / int64(max(servers, 1)*(servers+1))
}

// relieve adds readers to the shard for which that helps n most.
func (h *heat) relieve(n *node) {
	var shards []int
	for s := range h.r.Efforts[n.id].Reads {
		if int(s) < len(h.reads) && slices.Contains(h.servers(int(s)), n) {
			if !h.steady(int(s)) {
				return // what it measures includes a warm-up, or help is on its way
			}
			shards = append(shards, int(s))
		}
	}
	gain := func(s int) int64 { return h.relief(s, len(h.servers(s))) }
	slices.Sort(shards)
	byKey(shards, func(s int) int64 { return -gain(s) })
	for _, s := range shards {
		if !h.needsHelp(n) || gain(s) < h.median*worthReplica/100 {
			return
		}
		more := h.coolest(s, n)
		copies := h.extra(s, more)
		if more == nil || (len(copies) > 0 && gain(s) < h.median*worthReader/100) {
			continue
		}
		h.set(s, append(h.lookUp(h.m.Shards[s].Readers), more...))
		h.renew(s)
		countMove(more, nil)
		for _, reader := range copies {
			reader.promise(h.sizeOn(reader, s, h.sizes[s]))
		}
		return
	}
}

// steady reports whether a shard is where it should be, with every server warm.
func (h *heat) steady(s int) bool {
	sh := &h.m.Shards[s]
	return sh.Target == nil && h.healthy(s) && !slices.ContainsFunc(h.servers(s), func(n *node) bool {
		return !serves(h.m, sh, n.id) || !h.r.Warm(n.id, cluster.ShardID(s))
	})
}

// coolest returns the fewest further readers for shard s that the zones allow, and that would each use less CPU than a hot node, or nil.
// A replica needs no copy, so it comes first, or last if it is nearly as busy.
// Of the others they are the coolest, counting their zones too, which may be machines.
func (h *heat) coolest(s int, hot *node) []*node {
	below := h.cpu[hot]
	servers := h.servers(s)
	extra := h.extra(s, h.lookUp(h.m.Shards[s].Readers))
	gains := func(n *node, more int) bool {
		return n.open() && !slices.Contains(servers, n) && h.cpu[n]+h.reads[s]/int64(len(servers)+more) < below
	}
	hasIdleCores := func(n *node) bool {
		e := h.r.Efforts[n.id]
		return !e.Behind && 100*e.CPU < nearlyAsBusy*h.r.Efforts[hot.id].CPU
	}
	if i := slices.IndexFunc(h.placed[s], func(n *node) bool { return gains(n, 1) && hasIdleCores(n) }); i >= 0 {
		return []*node{h.placed[s][i]}
	}
	zoneCPU, zoneSize := map[int]int64{}, map[int]int64{}
	for _, n := range h.nodes {
		zoneCPU[n.zone] += h.cpu[n]
		zoneSize[n.zone]++
	}
	able := slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool {
		size := h.sizeOn(n, s, h.sizes[s])
		roomy := n.hasRoom(size, cluster.SafePercent) && n.hasMemory(size, roomyBelow)
		return !roomy || slices.Contains(h.placed[s], n) || h.busy(n) || h.r.Efforts[n.id].Behind
	})
	byKey(able, func(n *node) int64 { return h.cpu[n] + zoneCPU[n.zone]/zoneSize[n.zone] })
	byKey(able, func(n *node) int64 { return int64(min(len(h.largeOn(s, n)), 1)) }) // What it would keep for both is not in the model.
	for more := 1; len(h.placed[s])+len(extra)+more <= MaxHolders; more++ {
		with := slices.Clone(extra)
		// They join one by one, so a zone must fit as soon as the first has. The very first may be a twin until the second joins.
		joined := min(len(extra)+more, max(len(extra)+1, 2))
		for _, n := range able {
			if !gains(n, more) || !h.zoneFits(s, append(with, n), n.zone, joined) {
				continue
			}
			with = append(with, n)
			if len(with) == len(extra)+more {
				return with[len(extra):]
			}
		}
	}
	if i := slices.IndexFunc(h.placed[s], func(n *node) bool { return gains(n, 1) && !h.r.Efforts[n.id].Behind }); i >= 0 && len(extra) > 0 {
		return []*node{h.placed[s][i]}
	}
	return nil
}
