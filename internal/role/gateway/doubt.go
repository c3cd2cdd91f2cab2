package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// doubtAfter is how long a gateway has had no leading controller before it doubts a shard that lacks a copy.
	doubtAfter = time.Minute
	// From then on it calls every node each second, or in a large fleet about so many nodes a second.
	rollCallsPerSecond = 200
)

// doubts keeps the list of shards whose answers get a warning.
//
// Say that a gateway is cut off with two of a shard's three nodes, and an operator on the other side declares those two gone. The
// shard goes on there, and the two go on answering here, without the new samples. From this side, that looks just like the death
// of the controllers and the third node, through which queries must go on. So the gateway answers, and warns.
type doubts struct {
	currentMap  func() *cluster.Map
	hasLeader   func() bool
	silentAmong func(context.Context, []cluster.Member) map[cluster.ID]bool

	shards atomic.Pointer[[]cluster.ShardID]
}

// current returns the shards in doubt, in order.
func (d *doubts) current() []cluster.ShardID {
	if shards := d.shards.Load(); shards != nil {
		return *shards
	}
	return nil
}

// run keeps the list up to date until ctx ends.
func (d *doubts) run(ctx context.Context) {
	ledAt := time.Now()
	for pause := time.Second; pulse.Sleep(ctx, pause); {
		if d.hasLeader() {
			ledAt = time.Now()
		}
		m := d.currentMap()
		if m == nil || time.Since(ledAt) < doubtAfter {
			d.shards.Store(nil)
			pause = time.Second
			continue
		}
		nodes := m.WithRole(cluster.Node)
		d.shards.Store(new(lackingACopy(m, d.silentAmong(ctx, nodes))))
		pause = max(time.Second, time.Duration(len(nodes))*time.Second/rollCallsPerSecond)
	}
}

func lackingACopy(m *cluster.Map, silent map[cluster.ID]bool) (shards []cluster.ShardID) {
	for id := range cluster.ShardID(len(m.Shards)) {
		inSync := m.Shards[id].View.InSync
		if len(inSync) < m.Copies || slices.ContainsFunc(inSync, func(node cluster.ID) bool { return silent[node] }) {
			shards = append(shards, id)
		}
	}
	return shards
}
