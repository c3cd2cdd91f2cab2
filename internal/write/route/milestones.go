package route

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// milestones are the changes that a replica can miss by being left behind: a shard's new epoch, and a metric's move. The news
// must tell of each before the first write after it is acknowledged, as hint.Epochs explains. A gateway tells of each once.
type milestones struct {
	mu        sync.RWMutex
	epochs    map[cluster.ShardID]uint32 // the latest in which a write has committed
	untold    map[cluster.ShardID]uint32 // those of them that the news may lack
	toldMoves map[placement.Pod]bool
}

// noteEpoch takes a commit, before any request learns of it.
func (m *milestones) noteEpoch(id cluster.ShardID, epoch uint32) {
	m.mu.RLock()
	known := epoch <= m.epochs[id]
	m.mu.RUnlock()
	if known {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.epochs == nil {
		m.epochs = map[cluster.ShardID]uint32{}
		m.untold = map[cluster.ShardID]uint32{}
	}
	if epoch > m.epochs[id] {
		m.epochs[id] = epoch
		m.untold[id] = epoch
	}
}

// noteTold takes milestones that have committed in a news shard.
func (m *milestones) noteTold(news []placement.Pod) {
	if len(news) == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.toldMoves == nil {
		m.toldMoves = map[placement.Pod]bool{}
	}
	for _, p := range news {
		shard, epoch, isEpoch := p.MaybeEpoch()
		if !isEpoch {
			m.toldMoves[p] = true
		} else if m.untold[cluster.ShardID(shard)] == epoch {
			delete(m.untold, cluster.ShardID(shard))
		}
	}
}

// untoldEpochs returns what the news lacks about the request's shards.
func (r *Request) untoldEpochs() (news []placement.Pod) {
	m := &r.w.milestones
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.untold) == 0 {
		return nil
	}
	seen := shardSet(nil).emptied(len(r.layout.Shards))
	for i := range r.series {
		id := r.series[i].shard
		if seen.has(id) {
			continue
		}
		seen.add(id)
		if epoch, untold := m.untold[id]; untold {
			news = append(news, placement.NewsOfEpoch(id, epoch))
		}
	}
	return news
}

// untoldMoves returns what the news lacks about the request's metrics. A gateway's first write to a metric's new shards defines its series.
func (r *Request) untoldMoves() []placement.Pod {
	if len(r.layout.Grids) == 0 || len(r.defines) == 0 {
		return nil
	}
	moves := map[*cluster.Grid]placement.Pod{}
	for _, d := range r.defines {
		g := r.layout.Directory().GridOf(d.lset.Get(model.MetricNameLabel))
		_, listed := moves[g]
		if g != nil && !listed && r.series[d.series].ref != batch.NoRef {
			moves[g] = placement.NewsOfMove(g.Metric, g.Version.Generation)
		}
	}
	m := &r.w.milestones
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(moves)), func(p placement.Pod) bool { return m.toldMoves[p] })
}
