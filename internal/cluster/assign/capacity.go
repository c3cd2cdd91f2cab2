package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// The invariant: a node is given a copy only if hasRoom allows it, and promise then counts the copy at once. hasRoom counts all
// that the node holds or has been promised, and gives no credit for a copy that has yet to be deleted. So no order in which
// moves end or are called off takes a node past its share.
//
// All of it is in bytes, which the holders of a shard measure. A count of series would not do: a pair's take six times as many as others.

// A node that has crowdedAbove percent of the mean load, and more than a trivial part of its series limit, slows every write
// and most queries. Rather than give it more, a shard keeps two copies in one zone.
const (
	crowdedAbove = 300
	trivialBelow = 10
)

// budget is the bytes of one disk, or those that one node has for series.
type budget struct {
	limit   int64
	used    int64 // held or promised
	leaving int64 // the part of used that goes once the present moves have ended
	// reserved is for metrics that are being widened. used has a growing part of that too, so it keeps copies out and moves none away.
	reserved int64
}

func (b *budget) allows(more, percent int64) bool { return (b.used+more)*100 <= b.limit*percent }

// staysFull reports whether the present moves free too little.
func (b *budget) staysFull() bool { return !b.allows(-b.leaving, cluster.FullPercent) }

func (b *budget) percent() int64 { return b.used * 100 / max(b.limit, 1) }

// hasRoom reports whether a further copy leaves the node within a share of both its disk and its series limit.
func (n *node) hasRoom(size cluster.Size, percent int64) bool {
	return n.hasMemory(size, percent) && n.hasDisk(size, percent)
}

// hasMemory goes by the limit that the node will have, since a very large shard lowers it.
func (n *node) hasMemory(size cluster.Size, percent int64) bool {
	then := n.memory
	then.limit = n.report.MaxMemoryWith(max(n.checkpoint, size.Checkpoint))
	return then.allows(then.reserved+n.comingText+size.Memory, percent)
}

func (n *node) hasDisk(size cluster.Size, percent int64) bool {
	return n.disk.allows(n.disk.reserved+size.Bytes, percent)
}

func (n *node) full() bool {
	return n.measured && (!n.memory.allows(0, cluster.FullPercent) || !n.disk.allows(0, cluster.FullPercent))
}

// claim counts a copy against the node.
func (n *node) claim(size cluster.Size) {
	n.disk.used += size.Bytes
	n.memory.used += size.Memory
	n.checkpoint = max(n.checkpoint, size.Checkpoint)
}

// unclaim undoes claim, but for the checkpoint.
func (n *node) unclaim(size cluster.Size) {
	n.disk.used -= size.Bytes
	n.memory.used -= size.Memory
}

// markLeaving notes that a copy which is counted against the node can go.
func (n *node) markLeaving(size cluster.Size) {
	n.disk.leaving += size.Bytes
	n.memory.leaving += size.Memory
}

// welcomes reports whether a node is a good place for a further copy, and not only a possible one. others is as in arriving.
func (f *fleet) welcomes(n *node, l lot, others []*node) bool {
	return n.open() && f.fits(n, l.shards[0], f.arriving(l, n, others), cluster.SafePercent) && !f.crowded(n)
}

// arriving returns what a lot's move brings to n and its disk, if some other nodes are in the new team too.
func (f *fleet) arriving(l lot, n *node, others []*node) cluster.Size {
	size := l.size
	for _, other := range others {
		if other.disk == n.disk && !slices.Contains(f.placed[l.shards[0]], other) {
			size.Bytes += l.size.Bytes
		}
	}
	return size
}

func (f *fleet) crowded(n *node) bool {
	return n.load*100 >= f.mean*crowdedAbove && !n.memory.allows(0, trivialBelow)
}

// measure fills in the shards' sizes and the nodes' budgets. A node that has not reported has no room.
func (f *fleet) measure(reports map[cluster.ID]cluster.Capacity) {
	disks := map[string]*budget{}
	for _, n := range f.nodes {
		report, reported := reports[n.id]
		n.measured = reported
		n.report = report
		n.memory.limit = report.MaxMemory
		if shared := disks[report.Disk]; shared != nil && report.Disk != "" {
			n.disk = shared
		} else {
			n.disk.limit = max(report.FreeBytes, 0)
		}
		if n.live { // the free space that a dead node last saw may be long gone
			disks[report.Disk] = n.disk
		}
		for id, size := range report.Shards {
			f.countHeld(n, int(id), size)
		}
	}
	for s := range f.m.Shards {
		f.sizes[s] = f.sizeOf(s)
		f.countPromised(s, reports)
	}
}

// countHeld counts a copy that a node has.
func (f *fleet) countHeld(n *node, s int, size cluster.Size) {
	if s >= len(f.placed) { // the node's map is newer
		return
	}
	n.disk.limit += size.Bytes
	n.claim(size)
	f.markIfLeaving(n, s, size)
}

// sizeOf returns that of the largest copy that is up and in sync, with their mean Text.
func (f *fleet) sizeOf(s int) (size cluster.Size) {
	var text, copies int64
	for _, id := range f.m.Shards[s].View.InSync {
		if n := f.byID[id]; n != nil && !n.down {
			if held, holds := n.report.Shards[cluster.ShardID(s)]; holds {
				size = size.Max(held.WithText(0))
				text += held.Text
				copies++
			}
		}
	}
	return size.WithText(text / max(copies, 1))
}

// markIfLeaving takes some or all of a copy of shard s that has been claimed, and may be on its way out.
func (f *fleet) markIfLeaving(n *node, s int, size cluster.Size) {
	if !slices.Contains(f.placed[s], n) && !slices.Contains(f.m.Shards[s].Readers, n.id) {
		n.markLeaving(size)
	}
}

// countPromised counts what the holders and targets of shard s have yet to copy, or to report.
func (f *fleet) countPromised(s int, reports map[cluster.ID]cluster.Capacity) {
	sh := &f.m.Shards[s]
	size := f.sizes[s]
	if size == (cluster.Size{}) { // A shard that is down keeps its room, since it may return.
		for _, id := range sh.View.InSync {
			size = size.Max(reports[id].Shards[cluster.ShardID(s)])
		}
	}
	count := func(id cluster.ID) {
		held, holds := reports[id].Shards[cluster.ShardID(s)]
		if n := f.byID[id]; n != nil && (!holds || !sh.View.Has(id)) {
			rest := f.sizeOn(n, s, size.WithText(0).Beyond(held.WithText(0)))
			n.promise(rest)
			f.markIfLeaving(n, s, rest.WithText(0))
		}
	}
	holders := sh.Holders()
	for _, id := range holders {
		count(id)
	}
	for _, id := range sh.Target {
		if !slices.Contains(holders, id) {
			count(id)
		}
	}
}

// callOffOverflows ends the moves to nodes that have filled up meanwhile, and reports whether there were any.
func (f *fleet) callOffOverflows() (found bool) {
	for s := range f.m.Shards {
		sh := &f.m.Shards[s]
		overflows := func(n *node) bool {
			return n.full() && !sh.View.Has(n.id) && !slices.Contains(settled(sh), n.id)
		}
		if sh.Target != nil && slices.ContainsFunc(f.placed[s], overflows) {
			callOff(sh)
			found = true
		}
	}
	return found
}

// drainFull moves shards off the nodes that are about to refuse samples or series, such as one with a smaller disk than the rest.
func (f *fleet) drainFull() {
	for _, n := range f.nodes {
		if !n.live || !n.full() {
			continue
		}
		for _, s := range slices.Clone(n.shards) {
			freesDisk := n.disk.staysFull() && f.sizes[s].Bytes > 0
			freesMemory := n.memory.staysFull() && f.sizes[s].Memory > 0
			// A view that lacks a copy keeps the replaced node in its stead, so that move would free nothing.
			short := slices.ContainsFunc(f.placed[s], (*node).lost)
			if (freesDisk || freesMemory) && !short && f.movable(s) {
				l := f.alone(s)
				f.start(l, f.replacing(l, n, cluster.SafePercent))
			}
		}
	}
}
