package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// usersOf returns the nodes that hold shard s, or have been promised it.
func (f *fleet) usersOf(s int) []*node {
	sh := &f.m.Shards[s]
	return f.lookUp(slices.Compact(slices.Sorted(slices.Values(slices.Concat(sh.Holders(), sh.Target)))))
}

// reserve counts what shard s will gain, against its nodes and any that it moves to.
func (f *fleet) reserve(s int, more cluster.Size) {
	f.sizes[s] = f.sizes[s].Grown(more)
	for _, n := range f.usersOf(s) {
		n.disk.reserved += more.Bytes
		n.memory.reserved += more.Memory
		n.checkpoint = max(n.checkpoint, f.sizes[s].Checkpoint)
	}
}

// Room lets a metric's move keep the invariant of capacity.go, beside the moves of shards.
type Room struct{ fleet *fleet }

// RoomOf takes the nodes' reports, and the metrics that are on their way.
func RoomOf(m *cluster.Map, capacities map[cluster.ID]cluster.Capacity, arriving []cluster.Growth) Room {
	return Room{survey(m, Reports{Capacities: capacities, Arriving: arriving})}
}

// Allows reports whether a shard can gain so much, and leave each of its nodes within a share of its series limit and a safe one of its disk.
func (r Room) Allows(s cluster.ShardID, more cluster.Size, memoryPercent int64) bool {
	more.Checkpoint += r.fleet.sizes[s].Checkpoint
	return !slices.ContainsFunc(r.fleet.usersOf(int(s)), func(n *node) bool {
		return !n.hasMemory(more, memoryPercent) || !n.hasDisk(more, cluster.SafePercent)
	})
}

// Reserve counts what a shard will gain.
func (r Room) Reserve(s cluster.ShardID, more cluster.Size) { r.fleet.reserve(int(s), more) }
