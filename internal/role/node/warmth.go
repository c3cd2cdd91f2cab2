package node

import (
	"maps"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/write/host"
)

// warmthReporter tells the controller which shards' summaries the node covers. Where they are divided, other nodes let go of
// theirs on that word. So there it counts only with a read lease, which comes a while after a crash.
type warmthReporter struct {
	keeper     *summary.Keeper
	shards     *host.Host
	currentMap func() *cluster.Map
}

func (r warmthReporter) warm() []cluster.ShardID {
	warm := r.keeper.Warm()
	m := r.currentMap()
	return slices.DeleteFunc(warm, func(id cluster.ShardID) bool { return m.Shards[id].Division != nil && r.lacksLease(id) })
}

func (r warmthReporter) takenOver() map[cluster.ShardID]uint64 {
	numbers := r.keeper.TakenOver()
	maps.DeleteFunc(numbers, func(id cluster.ShardID, _ uint64) bool { return r.lacksLease(id) })
	return numbers
}

func (r warmthReporter) lacksLease(id cluster.ShardID) bool {
	return !r.shards.MayRead(id)
}
