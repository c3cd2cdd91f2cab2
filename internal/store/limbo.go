package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
)

// limboIndexes has an index for the retirees of each metric that a query has named. After a rollout they can be as many as
// its live series, and to test one takes several waits for memory. It is emptied whenever limbo gains series or is flushed.
type limboIndexes struct {
	build    sync.Mutex // readers share the shard's lock
	byMetric map[uint32]*limboIndex
}

// limboIndex is an index whose slots are places in all. Some of those may have come back to life since.
type limboIndex struct {
	index.Metric
	all  []*retiree // without the streams
	size int        // with them
}

func (x *limboIndex) Value(slot uint32, name string) string { return x.all[slot].lset.Get(name) }

func (x *limboIndex) AppendNames(dst []byte, slot uint32) []byte {
	x.all[slot].lset.Range(func(l labels.Label) { dst = append(append(dst, l.Name...), 0xff) })
	return dst
}

func (xs *limboIndexes) of(metric uint32, peers map[segment.Key]*retiree) *limboIndex {
	xs.build.Lock()
	defer xs.build.Unlock()
	x := xs.byMetric[metric]
	if x == nil {
		x = &limboIndex{size: len(peers)}
		x.all = slices.DeleteFunc(slices.Collect(maps.Values(peers)), func(r *retiree) bool { return r.is(aStream) })
		for slot := range uint32(len(x.all)) {
			x.Add(slot)
		}
		if xs.byMetric == nil {
			xs.byMetric = map[uint32]*limboIndex{}
		}
		xs.byMetric[metric] = x
	}
	return x
}

// eachRetiree visits the series in limbo that match. The caller holds mu.
func (sh *Shard) eachRetiree(ms []*labels.Matcher, visit func(*retiree)) {
	if name, fixed := segment.MetricOf(ms); fixed {
		metric := segment.MetricHash(name)
		if peers := sh.limbo[metric]; len(peers) > 0 {
			x := sh.limboIndexes.of(metric, peers)
			x.Select(ms, x, func(slot uint32) {
				if r := x.all[slot]; len(peers) == x.size || peers[r.key] == r {
					visit(r)
				}
			})
		}
		return
	}
	for _, peers := range sh.limbo {
		for _, r := range peers {
			if !r.is(aStream) && index.Matches(r.lset, ms) {
				visit(r)
			}
		}
	}
}
