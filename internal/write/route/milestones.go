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
// must tell of each before the first write after it is acknowledged, as hint.Epochs explains.
//
// A gateway tells of each once after it has happened. A write may count as of an epoch that has not begun. News of that serves no
// later write, since a reader that misses it learns the present epoch from peers.
type milestones struct {
	mu        sync.RWMutex
	begun     map[cluster.ShardID]uint32 // the epoch of the last entry to commit, which falls if data folders are put back
	untold    map[cluster.ShardID]untoldEpoch
	noted     uint64 // counts the changes to untold
	toldMoves map[placement.Pod]bool
}

// An untoldEpoch is one that the news may lack.
type untoldEpoch struct {
	epoch uint32
	noted uint64 // as in milestones, after the last write that needs it
}

// noteEpoch takes a commit, before any request learns of it.
func (m *milestones) noteEpoch(id cluster.ShardID, o *batch.Outcome) {
	m.mu.RLock()
	known := o.Epoch == m.begun[id]
	m.mu.RUnlock()
	if known {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.begun == nil {
		m.begun = map[cluster.ShardID]uint32{}
		m.untold = map[cluster.ShardID]untoldEpoch{}
	}
	m.begun[id] = o.Position.Epoch
	m.noted++
	m.untold[id] = untoldEpoch{max(m.untold[id].epoch, o.Epoch), m.noted}
}

// noteTold takes milestones that have committed in a news shard. noted is from untoldEpochs.
func (m *milestones) noteTold(news []placement.Pod, noted uint64) {
	if len(news) == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.toldMoves == nil {
		m.toldMoves = map[placement.Pod]bool{}
	}
	for _, p := range news {
		shard, _, isEpoch := p.MaybeEpoch()
		if !isEpoch {
			m.toldMoves[p] = true
		} else if m.untold[cluster.ShardID(shard)].noted <= noted {
			delete(m.untold, cluster.ShardID(shard))
		}
	}
}

// untoldEpochs returns what the news lacks about the request's shards, and the count of changes that this covers.
func (r *Request) untoldEpochs() (news []placement.Pod, noted uint64) {
	m := &r.w.milestones
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.untold) == 0 {
		return nil, m.noted
	}
	seen := shardSet(nil).emptied(len(r.layout.Shards))
	for i := range r.series {
		id := r.series[i].shard
		if seen.has(id) {
			continue
		}
		seen.add(id)
		if untold, ok := m.untold[id]; ok {
			news = append(news, placement.NewsOfEpoch(id, untold.epoch))
		}
	}
	return news, m.noted
}

// untoldMoves returns what the news lacks about the request's metrics. The first write to a metric's new shards defines its series, or meets a recall.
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
