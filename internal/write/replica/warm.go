package replica

import (
	"unsafe"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
)

// A tick has an entry for each of hundreds of shards, and the store's samples have pushed their state out of the processor's cache.
// Six misses in a row took 2.5 µs at each step of an entry, so the state of many shards is fetched together first.

// warmRun shards fit the second-level cache many times over, and their misses take longer than one does.
const warmRun = 64

// warmAhead is how far ahead a loop that needs only the shards themselves fetches them.
const warmAhead = 8

func prefetch[T any](p *T) {
	lane.PrefetchAll(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
}

// warm fetches up to warmRun shards, which may be nil, and what an entry touches through them.
func warm(shards []*shard) {
	for _, s := range shards {
		if s != nil {
			prefetch(s)
		}
	}
	var capacity [3 * warmRun]uintptr
	lines := capacity[:0]
	for _, s := range shards {
		if s != nil {
			lines = append(lines, uintptr(unsafe.Pointer(unsafe.SliceData(s.links))))
		}
		if s != nil && s.lead != nil {
			lines = append(lines, uintptr(unsafe.Pointer(s.lead)), uintptr(unsafe.Pointer(unsafe.SliceData(s.writes))))
		}
	}
	lane.Prefetch(lines)
	for _, s := range shards {
		if s == nil {
			continue
		}
		for _, l := range s.links {
			prefetch(l)
		}
	}
}

// Warm comes before item i of a list whose items each name a shard, such as the entries to Submit. It changes nothing.
func (n *Node) Warm(i, count int, shardOf func(int) cluster.ShardID) {
	const worthwhile = 4
	if i%warmRun != 0 || count-i < worthwhile {
		return
	}
	var capacity [warmRun]*shard
	shards := capacity[:min(count-i, warmRun)]
	for k := range shards {
		shards[k] = n.find(shardOf(i + k))
	}
	warm(shards)
}
