package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

// limboIndexes has an index for the retirees of each metric that a query has named. After a rollout they can be as many as
// its live series, and to test one takes several waits for memory. It is emptied whenever limbo gains series or is flushed.
type limboIndexes struct {
	build    sync.Mutex // readers share the shard's lock
	byMetric map[uint32]*limboIndex
}

// limboIndex is an index in which each series is a strip and a base of its own. All three are numbered by its place in all.
// Some of those series may have come back to life since.
type limboIndex struct {
	index.Metric
	all   []*retiree // by compareRetirees, without the streams
	peers map[segment.Key]*retiree
	size  int // of peers at first
}

func (x *limboIndex) Members(dst []index.Member, slots []uint32) []index.Member {
	for _, slot := range slots {
		dst = append(dst, index.Member{Strip: head.StripID{Serial: slot}, Labels: labelpool.Ref{Base: slot}, Scrape: x.all[slot].key.Scrape()})
	}
	return dst
}

func (x *limboIndex) Live(head.StripID) lane.Mask { return lane.Only(0) }

func (x *limboIndex) Get(r labelpool.Ref, label string) string { return x.all[r.Base].lset.Get(label) }

func (x *limboIndex) Replacement(uint32, string) (string, bool) { return "", false }

func (x *limboIndex) AppendNames(dst []byte, base uint32) []byte {
	x.all[base].lset.Range(func(l labels.Label) { dst = append(append(dst, l.Name...), 0xff) })
	return dst
}

// retireeOf returns nil if the series has come back to life.
func (x *limboIndex) retireeOf(h *index.Hit) *retiree {
	if r := x.all[h.Base]; len(x.peers) == x.size || x.peers[r.key] == r {
		return r
	}
	return nil
}

// compareRetirees puts series in the order of files, and those of a strip in that of their lanes.
func compareRetirees(a, b *retiree) int {
	if a.key.Source() != b.key.Source() {
		return cmp.Compare(a.key.Source(), b.key.Source())
	}
	return cmp.Or(cmp.Compare(a.strip.Serial, b.strip.Serial), cmp.Compare(a.buffer.Place().Lane, b.buffer.Place().Lane))
}

// limboOf returns the index of a metric's series in limbo, or nil if there are none. The caller holds mu.
func (sh *Shard) limboOf(name string) *limboIndex {
	metric := segment.MetricHash(name)
	peers := sh.limbo[metric]
	if len(peers) == 0 {
		return nil
	}
	xs := &sh.limboIndexes
	xs.build.Lock()
	defer xs.build.Unlock()
	x := xs.byMetric[metric]
	if x == nil {
		x = &limboIndex{peers: peers, size: len(peers)}
		x.all = slices.DeleteFunc(slices.Collect(maps.Values(peers)), func(r *retiree) bool { return r.is(aStream) })
		slices.SortFunc(x.all, compareRetirees)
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
	name, fixed := segment.MetricOf(ms)
	if !fixed {
		for _, peers := range sh.limbo {
			for _, r := range peers {
				if !r.is(aStream) && index.Matches(r.lset, ms) {
					visit(r)
				}
			}
		}
		return
	}
	if x := sh.limboOf(name); x != nil {
		hits, _ := x.Select(nil, ms, x)
		for k := range hits {
			if r := x.retireeOf(&hits[k]); r != nil {
				visit(r)
			}
		}
	}
}

// eachRetireeIn is eachRetiree for those whose lives overlap a range.
func (sh *Shard) eachRetireeIn(ms []*labels.Matcher, mint, maxt int64, visit func(*retiree)) {
	if mint > sh.retiredUntil {
		return
	}
	sh.eachRetiree(ms, func(r *retiree) {
		if r.entry().Overlaps(mint, maxt) {
			visit(r)
		}
	})
}
