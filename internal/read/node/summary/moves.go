package summary

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
)

// A metric can move to other shards (package widen). Summaries follow each shard's own log in that, and not the map, which
// learns of a move only after the switch.

// holders is what the warm shards' logs say of the metrics that have come or gone. Any other lies where the layout puts it.
type holders map[string]map[cluster.ShardID]widen.Holding

func holdersAmong(shards []*shard) holders {
	all := holders{}
	for _, sh := range shards {
		if sh.store == nil {
			continue
		}
		for _, h := range sh.store.Moves().Holdings() {
			if all[h.Metric] == nil {
				all[h.Metric] = map[cluster.ShardID]widen.Holding{}
			}
			all[h.Metric][sh.id] = h
		}
	}
	return all
}

func (hs holders) equal(other holders) bool {
	return maps.EqualFunc(hs, other, maps.Equal)
}

// shardsFor returns, in order, the shards that can hold what the matchers select. It is complete only for the warm ones.
// metric is the name that the matchers fix, or empty.
func (hs holders) shardsFor(layout placement.Layout, metric string, ms []*labels.Matcher) []cluster.ShardID {
	byLayout := cluster.NewDirectory(layout)
	moved := hs[metric]
	ids := slices.DeleteFunc(byLayout.Route(ms).Shards, func(id cluster.ShardID) bool {
		_, known := moved[id]
		return known
	})
	for id, h := range moved {
		if h.Grid != nil && slices.Contains(byLayout.Learn([]*cluster.Grid{h.Grid}).Route(ms).Shards, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// noteCopies marks the feeds of copies that are being loaded. seq is that of the newest summary.
func (st *state) noteCopies(seq uint64) {
	for metric, moved := range st.holders {
		for id, h := range moved {
			f := st.families[metric].feed(id)
			switch {
			case f == nil:
			case !h.Hidden:
				f.copyOwes.Store(0)
			case f.copyOwes.Load() == 0:
				f.copyOwes.Store(seq)
			}
		}
	}
}

// followsCopy reports whether no read reaches the feed yet, so that it must not hold back what the node reports as covered.
func (f *feed) followsCopy() bool { return f.copyOwes.Load() > 0 }

// outlivedLocked reports whether samples that a summary may hold have left the shard, with a metric that has moved.
func (f *feed) outlivedLocked() bool {
	var metrics []string
	metrics, f.removals = f.shard.store.Removed(f.removals)
	return f.started.Load() > 0 && slices.ContainsFunc(metrics, func(metric string) bool {
		return slices.ContainsFunc(f.family.summaries, func(s *summary) bool { return cluster.AllowsMetric(s.leaf.Matchers, metric) })
	})
}

// CoversCopies reports whether a metric's summaries cover their windows on those of some targets that are warm here.
// Summaries that have come since a target had all its history do not count, since under churn one of them is always warming.
func (k *Keeper) CoversCopies(metric string, targets []cluster.ShardID) (covered bool) {
	k.workOnAll(func() {
		st := k.state.Load()
		covered = !slices.ContainsFunc(targets, func(id cluster.ShardID) bool { return !st.coversCopy(metric, id) })
	})
	return covered
}

func (st *state) coversCopy(metric string, id cluster.ShardID) bool {
	if st.holders[metric][id].Grid == nil { // The next tick will see it.
		return false
	}
	fam := st.families[metric]
	f := fam.feed(id)
	return f == nil || !slices.ContainsFunc(fam.summaries, func(s *summary) bool {
		return s.seq <= f.copyOwes.Load() && f.coveredFrom(s) != never
	})
}
