package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

// limboIndexes has an index for the retirees of each metric that a query has named, and one of them all if a query has named
// none. After a rollout they can be as many as the live series, and to test one takes several waits for memory. They are
// dropped when limbo is flushed.
type limboIndexes struct {
	build    sync.Mutex // readers share the shard's lock
	byMetric map[uint64]*limboIndex
	returns  bool // some of their series may have come back to life
}

// allMetrics is in the place of a metric's hash.
const allMetrics = 1 << 32

func (xs *limboIndexes) drop() {
	for _, x := range xs.byMetric {
		x.Clear()
	}
	xs.byMetric = nil
	xs.returns = false
}

// add notes a series that has retired.
func (xs *limboIndexes) add(r *retiree) {
	for _, metric := range [...]uint64{uint64(r.key.Metric()), allMetrics} {
		if x := xs.byMetric[metric]; x != nil {
			x.fresh = append(x.fresh, r)
		}
	}
}

// limboLog lists who has come to limbo and left it since the last capture, so that a checkpoint need not go through the maps
// while writes wait.
type limboLog struct{ came, left []*retiree }

// staying returns those who came and have not left. It spends the log.
func (g limboLog) staying() []*retiree {
	if len(g.left) == 0 {
		return g.came
	}
	hasLeft := map[*retiree]bool{}
	for _, r := range g.left {
		hasLeft[r] = true
	}
	return slices.DeleteFunc(g.came, func(r *retiree) bool { return hasLeft[r] })
}

func (sh *Shard) enterLimbo(r *retiree) {
	metric := r.key.Metric()
	if len(sh.limbo) == 0 || r.oldest < sh.limboEarliest {
		sh.limboEarliest = r.oldest
	}
	if sh.limbo == nil {
		sh.limbo = map[uint32]map[segment.Key]*retiree{}
	}
	if sh.limbo[metric] == nil {
		sh.limbo[metric] = map[segment.Key]*retiree{}
	}
	sh.limbo[metric][r.key] = r
	sh.limboLog.came = append(sh.limboLog.came, r)
	sh.limboIndexes.add(r)
}

// leaveLimbo is for a series that comes back to life, or is new.
func (sh *Shard) leaveLimbo(key segment.Key) {
	if peers := sh.limbo[key.Metric()]; peers[key] != nil {
		sh.limboLog.left = append(sh.limboLog.left, peers[key])
		delete(peers, key)
		sh.limboIndexes.returns = true
	}
}

// flushLimbo leaves only the series that have retired since the last capture.
func (sh *Shard) flushLimbo() {
	later := sh.limboLog.staying()
	sh.limbo = nil
	sh.limboLog = limboLog{}
	sh.limboEarliest = math.MaxInt64
	sh.limboIndexes.drop()
	for _, r := range later {
		sh.enterLimbo(r)
	}
}

// limboIndex is an index in which each series is a strip and a base of its own. All three are numbered by its place in all.
type limboIndex struct {
	index.Metric
	sh    *Shard
	all   []*retiree // without the streams; those that came together are by compareRetirees
	fresh []*retiree // that are to follow

	absorbed int        // counts the changes of all
	sorting  sync.Mutex // held by absorbAhead; taken before Shard.mu
}

// limboStep retirees take a few milliseconds to sort.
const limboStep = 8 << 10

// absorb indexes the fresh series.
func (x *limboIndex) absorb() {
	if len(x.fresh) == 0 {
		return
	}
	x.addAll(sortRetirees(x.fresh))
	x.fresh = nil
}

func (x *limboIndex) addAll(sorted []*retiree) {
	for i := range sorted {
		x.Add(uint32(len(x.all) + i))
	}
	x.all = append(x.all, sorted...)
	x.absorbed++
}

// sortRetirees leaves out the streams. It needs no lock.
func sortRetirees(list []*retiree) []*retiree {
	list = slices.DeleteFunc(list, func(r *retiree) bool { return r.is(aStream) })
	slices.SortFunc(list, compareRetirees)
	return list
}

// absorbAhead is absorb for many series, which it sorts while writes go on.
func (sh *Shard) absorbAhead(x *limboIndex) {
	x.sorting.Lock()
	defer x.sorting.Unlock()
	var (
		fresh []*retiree
		had   int
	)
	sh.readingIndexes(func() {
		fresh = slices.Clone(x.fresh)
		had = x.absorbed
	})
	taken, sorted := len(fresh), sortRetirees(fresh)
	sh.readingIndexes(func() {
		if x.absorbed == had && taken > 0 {
			x.addAll(sorted)
			x.fresh = x.fresh[taken:]
		}
	})
}

func (x *limboIndex) Members(dst []index.Member, slots []uint32) []index.Member {
	for _, slot := range slots {
		dst = append(dst, index.Member{Strip: head.StripID{Serial: slot}, Labels: labelpool.Ref{Base: slot}, Scrape: x.all[slot].key.Scrape()})
	}
	return dst
}

func (x *limboIndex) Live(head.StripID) lane.Mask { return lane.Only(0) }

func (x *limboIndex) Budget() *kept.Budget { return x.sh.kept }

func (x *limboIndex) Get(ref labelpool.Ref, label string) string {
	r := x.all[ref.Base]
	return r.text.Get(r.labels, label)
}

func (x *limboIndex) Replacement(uint32, string) (string, bool) { return "", false }

func (x *limboIndex) AppendNames(dst []byte, base uint32) []byte {
	r := x.all[base]
	return r.text.AppendNames(dst, r.labels.Base)
}

// retireeIn returns the series of a strip of x, or nil if it has come back to life.
func (sh *Shard) retireeIn(x *limboIndex, strip head.StripID) *retiree {
	if r := x.all[strip.Serial]; !sh.limboIndexes.returns || sh.limbo[r.key.Metric()][r.key] == r {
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

// limboOf returns an index that has the series in limbo which can match, or nil if there are none or it has left work to ts.
// The caller holds mu.
func (sh *Shard) limboOf(ms []*labels.Matcher, ts *index.Trials) *limboIndex {
	metric, size := uint64(allMetrics), len(sh.limbo)
	if name, fixed := segment.MetricOf(ms); fixed {
		metric = uint64(segment.MetricHash(name))
		size = len(sh.limbo[uint32(metric)])
	}
	if size == 0 {
		return nil
	}
	xs := &sh.limboIndexes
	xs.build.Lock()
	defer xs.build.Unlock()
	x := xs.byMetric[metric]
	if x == nil {
		x = &limboIndex{sh: sh}
		for hash, peers := range sh.limbo {
			if metric == allMetrics || metric == uint64(hash) {
				x.fresh = slices.AppendSeq(slices.Grow(x.fresh, len(peers)), maps.Values(peers))
			}
		}
		if xs.byMetric == nil {
			xs.byMetric = map[uint64]*limboIndex{}
		}
		xs.byMetric[metric] = x
	}
	if len(x.fresh) > limboStep && ts.MayPostpone() {
		ts.Postpone(func() { sh.absorbAhead(x) })
		return nil
	}
	x.absorb()
	return x
}

// eachRetiree visits the series in limbo that match. The caller holds mu.
func (sh *Shard) eachRetiree(ms []*labels.Matcher, visit func(*retiree)) {
	x := sh.limboOf(ms, nil)
	if x == nil {
		return
	}
	hits, _, _ := x.Select(nil, ms, x, nil)
	for _, h := range hits {
		if r := sh.retireeIn(x, h.Strip); r != nil {
			visit(r)
		}
	}
}

// eachRetireeIn is eachRetiree for those whose lives overlap a range.
func (sh *Shard) eachRetireeIn(ms []*labels.Matcher, mint, maxt int64, visit func(*retiree)) {
	if mint > sh.retiredUntil {
		return
	}
	sh.eachRetiree(ms, func(r *retiree) {
		if r.span().Overlaps(mint, maxt) {
			visit(r)
		}
	})
}
