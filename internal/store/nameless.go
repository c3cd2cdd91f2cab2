package store

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/tenant"
)

// A selector that names no metric, such as {pod="p"}, finds its strips in an index.Strips of all its tenant's live series. Those
// few are then indexed for that one read. The same index lists a label's values, or the labels' names.
//
// A selector with no narrow equality, such as {job!=""}, gets an index of all the series as if they were one metric. That takes
// several times the memory, and lasts only until the next sweep or retirement.

const (
	// namelessKeys bounds the labels that are indexed for one tenant.
	namelessKeys = 12
	// namelessSweeps is how long such an index lasts unused: six hours.
	namelessSweeps = 72
	// fewStrips are not worth building another label's index.
	fewStrips = 256
	// fewMetrics are quicker to go through by their names.
	fewMetrics = 32
	// stripsStep series take a few milliseconds to index.
	stripsStep = 16 << 10
	// freshStep series take as long to add to the indexes of a few keys.
	freshStep = 4 << 10
	// listStep series take about a turn to read a label of.
	listStep = 512
)

// nameless has those indexes by tenant. Readers share the shard's lock, and the first after a write brings them up to date.
type nameless struct {
	ahead    sync.Mutex // held while indexes are built in steps; taken before Shard.mu
	build    sync.Mutex // Writes take it too, since the budget drops keys with no other lock.
	byTenant map[tenant.ID]*tenantIndexes
}

type tenantIndexes struct {
	id     tenant.ID
	keys   []keyIndex // the most recently used last
	series int        // about how many are live
	fresh  []uint32   // the slots that keys have yet to be given
	all    *metric    // or nil
}

type keyIndex struct {
	*index.Strips
	item *kept.Item
	idle int // sweeps since it was used
}

// add notes a new series.
func (n *nameless) add(metric string, slot uint32) {
	if len(n.byTenant) == 0 {
		return
	}
	x := n.byTenant[tenant.OfMetric(metric)]
	if x == nil {
		return
	}
	if x.all != nil {
		x.all.Add(slot)
	}
	n.build.Lock()
	defer n.build.Unlock()
	if len(x.keys) > 0 {
		x.fresh = append(x.fresh, slot)
	}
}

// dropWide is for when series have retired, or their labels have moved.
func (n *nameless) dropWide() {
	for _, x := range n.byTenant {
		x.dropWide()
	}
}

func (x *tenantIndexes) dropWide() {
	if x.all != nil {
		x.all.Clear() // A reader may be indexing its slots, some of which are free by now.
		x.all = nil
	}
}

// drop drops all indexes.
func (n *nameless) drop() {
	n.build.Lock()
	defer n.build.Unlock()
	for _, x := range n.byTenant {
		n.dropTenantLocked(x)
	}
}

func (n *nameless) dropTenantLocked(x *tenantIndexes) {
	x.dropWide()
	x.dropKeys(func(keyIndex) bool { return true })
	delete(n.byTenant, x.id)
}

// dropKeys needs nameless.build.
func (x *tenantIndexes) dropKeys(which func(keyIndex) bool) {
	x.keys = slices.DeleteFunc(x.keys, func(k keyIndex) bool {
		goes := which(k)
		if goes {
			k.item.Close()
		}
		return goes
	})
}

// ageIndexes follows a sweep. It drops the indexes that nobody has used for a while, and those that would take longer to bring up
// to date than to build.
func (sh *Shard) ageIndexes() {
	for _, m := range sh.live.metrics {
		m.Age()
	}
	sh.nameless.build.Lock()
	defer sh.nameless.build.Unlock()
	for id, x := range sh.nameless.byTenant {
		x.dropWide()
		for i := range x.keys {
			x.keys[i].idle++
			x.keys[i].Purge(sh.indexSource())
		}
		x.dropKeys(func(k keyIndex) bool { return k.idle >= namelessSweeps })
		x.series = sh.countSeriesOf(id)
		if len(x.keys) == 0 || len(x.fresh) >= x.series {
			sh.nameless.dropTenantLocked(x)
		}
	}
}

// eachIndex visits indexes that together hold every series that can match, and gives the matchers that are left to test.
// The caller holds mu.
func (sh *Shard) eachIndex(ms []*labels.Matcher, ts *index.Trials, visit func(m *metric, rest []*labels.Matcher)) {
	_, rest, isBounded := cutBoundary(ms)
	hasName := slices.ContainsFunc(rest, onName)
	if hasName && (!isBounded || len(sh.live.metrics) <= fewMetrics || slices.ContainsFunc(rest, listsNames)) {
		sh.live.eachMetric(ms, visit)
		return
	}
	for _, id := range sh.tenantsOf(ms) {
		few, isNarrow := sh.narrowIndex(id, rest, ts)
		switch {
		case ts.Pending():
		case isNarrow && few == nil:
		case isNarrow:
			visit(few, rest)
		case hasName:
			sh.live.eachMetric(ms, visit)
		default:
			visit(sh.wideIndex(id), rest)
		}
	}
}

func listsNames(m *labels.Matcher) bool { return onName(m) && demandedValues(m) != nil }

// demandedValues returns the values of which a matcher demands one, or nil.
func demandedValues(m *labels.Matcher) []string {
	if o := pattern.OutlineOf(m); o.Listed && !o.Negated && len(o.Values) > 0 && o.Values[0] != "" {
		return o.Values
	}
	return nil
}

// tenantsOf returns the tenants with live series that a selector may be for. The caller holds mu.
func (sh *Shard) tenantsOf(ms []*labels.Matcher) (ids []tenant.ID) {
	if id, _, ok := cutBoundary(ms); ok {
		if sh.live.byTenant[id] == nil {
			return nil
		}
		return []tenant.ID{id}
	}
	for id := range sh.live.byTenant {
		ids = append(ids, id)
	}
	return ids
}

// indexesOfLocked needs mu and nameless.build.
func (sh *Shard) indexesOfLocked(id tenant.ID) *tenantIndexes {
	x := sh.nameless.byTenant[id]
	if x == nil {
		if sh.nameless.byTenant == nil {
			sh.nameless.byTenant = map[tenant.ID]*tenantIndexes{}
		}
		x = &tenantIndexes{id: id}
		sh.nameless.byTenant[id] = x
	}
	sh.indexFreshLocked(x, len(x.fresh))
	return x
}

// indexFreshLocked gives the keys up to so many of the fresh slots. It needs mu and nameless.build.
func (sh *Shard) indexFreshLocked(x *tenantIndexes, most int) {
	n := min(most, len(x.fresh))
	if n == 0 {
		return
	}
	slots := slices.DeleteFunc(x.fresh[:n], func(slot uint32) bool { return !sh.isSeriesOf(x.id, slot) })
	hasPanicked := true
	defer x.dropKeys(func(keyIndex) bool { return hasPanicked }) // None may be left that lacks series.
	for _, k := range x.keys {
		k.Add(slots, sh.indexSource())
		k.item.Resize(k.Bytes())
	}
	hasPanicked = false
	x.series += len(slots)
	x.fresh = x.fresh[n:]
	if len(x.fresh) == 0 {
		x.fresh = nil
	}
}

// lagsLocked reports whether a tenant's keys lack over a step of series, as after a sender's backlog, and then leaves those to ts.
// It needs mu and nameless.build.
func (sh *Shard) lagsLocked(id tenant.ID, ts *index.Trials) bool {
	x := sh.nameless.byTenant[id]
	if x == nil || len(x.fresh) <= freshStep || !ts.MayPostpone() {
		return false
	}
	ts.Postpone(func() {
		sh.nameless.ahead.Lock()
		defer sh.nameless.ahead.Unlock()
		sh.indexFreshAhead(id, ts.Reading)
	})
	return true
}

// indexFreshAhead indexes the slots that are fresh by now, in steps that reading runs under mu. It needs nameless.ahead.
func (sh *Shard) indexFreshAhead(id tenant.ID, reading func(func())) {
	for left := math.MaxInt; left > 0; {
		reading(func() {
			sh.nameless.build.Lock()
			defer sh.nameless.build.Unlock()
			x := sh.nameless.byTenant[id]
			if x == nil {
				left = 0
				return
			}
			left = min(left, len(x.fresh)) - freshStep
			sh.indexFreshLocked(x, freshStep)
		})
	}
}

// isSeriesOf reports whether a slot, which may have been given away, has a series of a tenant.
func (sh *Shard) isSeriesOf(id tenant.ID, slot uint32) bool {
	s := sh.live.inSlot(slot)
	return s != nil && !s.is(aStream) && tenant.OfMetric(sh.live.metrics[sh.live.metricAt(s, slot)].name) == id
}

func (x *tenantIndexes) find(key index.Key) int {
	return slices.IndexFunc(x.keys, func(k keyIndex) bool { return k.Key == key })
}

// stripsByLocked returns the index of a key, which it builds if there is none. If that is much work it leaves it to ts, and returns
// nil. The caller holds mu and nameless.build.
func (sh *Shard) stripsByLocked(x *tenantIndexes, key index.Key, ts *index.Trials) *index.Strips {
	if i := x.find(key); i >= 0 {
		k := x.keys[i]
		k.idle = 0
		k.item.Use()
		ts.Hold(k.item)
		x.keys = append(slices.Delete(x.keys, i, i+1), k)
		return k.Strips
	}
	if sh.countSeriesOf(x.id) > stripsStep && ts.MayPostpone() {
		ts.Postpone(func() { sh.buildStripsAhead(x.id, key, ts) })
		return nil
	}
	strips := index.NewStrips(key, sh.store.labelSeed)
	slots := sh.slotsOf(x.id)
	strips.Add(slots, sh.indexSource())
	x.series = len(slots)
	sh.keepStripsLocked(x, strips, ts)
	return strips
}

// keepStripsLocked adds the index of a key, which ts then holds. It needs mu and nameless.build.
func (sh *Shard) keepStripsLocked(x *tenantIndexes, strips *index.Strips, ts *index.Trials) {
	if len(x.keys) == namelessKeys {
		oldest := x.keys[0].Strips
		x.dropKeys(func(k keyIndex) bool { return k.Strips == oldest })
	}
	item := sh.kept.Add(func() {
		if sh.nameless.build.TryLock() {
			defer sh.nameless.build.Unlock()
			x.dropKeys(func(k keyIndex) bool { return k.Strips == strips && !k.item.IsHeld() })
		}
	})
	item.Use()
	ts.Hold(item)
	item.Resize(strips.Bytes())
	x.keys = append(x.keys, keyIndex{Strips: strips, item: item})
}

// buildStripsAhead builds the index of a key in steps, between which writes go on.
func (sh *Shard) buildStripsAhead(id tenant.ID, key index.Key, ts *index.Trials) {
	defer sh.store.kept.Trim()
	sh.nameless.ahead.Lock()
	defer sh.nameless.ahead.Unlock()
	withIndexes := func(f func(*tenantIndexes)) {
		sh.indexFreshAhead(id, sh.reading)
		sh.reading(func() {
			sh.nameless.build.Lock()
			defer sh.nameless.build.Unlock()
			if x := sh.indexesOfLocked(id); x.find(key) < 0 {
				f(x)
			}
		})
	}
	var (
		slots  []uint32
		births uint64
	)
	withIndexes(func(*tenantIndexes) {
		slots = sh.slotsOf(id)
		births = sh.births
	})
	if slots == nil {
		return
	}
	strips := index.NewStrips(key, sh.store.labelSeed)
	for some := range slices.Chunk(slots, stripsStep) {
		sh.reading(func() {
			strips.Gather(slices.DeleteFunc(some, func(slot uint32) bool { return !sh.isSeriesOf(id, slot) }), sh.indexSource())
		})
	}
	strips.Merge()
	withIndexes(func(x *tenantIndexes) {
		for _, m := range sh.live.metricsOf(id) {
			strips.Add(sh.live.bornAfter(m, births), sh.indexSource())
		}
		x.series = sh.countSeriesOf(id)
		sh.keepStripsLocked(x, strips, ts)
	})
}

func (sh *Shard) countSeriesOf(id tenant.ID) (n int) {
	for _, m := range sh.live.metricsOf(id) {
		n += len(m.Slots)
	}
	return n
}

func (sh *Shard) slotsOf(id tenant.ID) []uint32 {
	var slots [][]uint32
	for _, m := range sh.live.metricsOf(id) {
		slots = append(slots, m.Slots)
	}
	return slices.Concat(slots...)
}

// narrowIndex returns an index of a few series, among which are all of a tenant's that match, or nil if none does. It returns false
// if no matcher leaves only a few. The caller holds mu.
func (sh *Shard) narrowIndex(id tenant.ID, ms []*labels.Matcher, ts *index.Trials) (_ *metric, ok bool) {
	strips, ok := sh.narrowStrips(id, ms, ts)
	var slots []uint32
	for _, strip := range strips {
		for i := range sh.arena.Live(strip).All() {
			slots = append(slots, sh.arena.Slot(strip.Number, i))
		}
	}
	if len(slots) == 0 {
		return nil, ok
	}
	return &metric{Metric: index.Metric{Slots: slots, Fleeting: true}, typed: true}, true
}

// narrowStrips returns the strips that the narrowest of some matchers leaves. It asks the indexes that exist before it builds one.
func (sh *Shard) narrowStrips(id tenant.ID, ms []*labels.Matcher, ts *index.Trials) (best []head.StripID, ok bool) {
	sh.nameless.build.Lock()
	defer sh.nameless.build.Unlock()
	if sh.lagsLocked(id, ts) {
		return nil, false
	}
	x := sh.indexesOfLocked(id)
	var indexed, others []*labels.Matcher
	for _, m := range ms {
		switch {
		case demandedValues(m) == nil:
		case x.find(index.Key{Label: m.Name}) >= 0:
			indexed = append(indexed, m)
		default:
			others = append(others, m)
		}
	}
	for k, m := range append(indexed, others...) {
		if ok && (len(best) == 0 || (len(best) <= fewStrips && k >= len(indexed))) {
			break
		}
		if k > 0 && k >= len(indexed) && sh.kept.Room() < 0 { // A read may go beyond the budget by one such index.
			break
		}
		strips := sh.stripsByLocked(x, index.Key{Label: m.Name}, ts)
		if strips == nil {
			return nil, false
		}
		limit := fewStrips + x.series/32
		if ok {
			limit = len(best)
		}
		if found, isFew := strips.Find(demandedValues(m), limit); isFew {
			best = found
			ok = true
		}
	}
	return best, ok
}

// wideIndex returns an index of all a tenant's series. The caller holds mu.
func (sh *Shard) wideIndex(id tenant.ID) *metric {
	sh.nameless.build.Lock()
	defer sh.nameless.build.Unlock()
	x := sh.indexesOfLocked(id)
	if x.all == nil {
		x.all = &metric{Metric: index.Metric{Slots: sh.slotsOf(id)}, typed: true}
	}
	return x.all
}

// listTenant adds to l what a tenant's live series have, as far as they are wanted. The caller holds mu. Reading 100,000 pods' names
// would hold that for a second, so it finds a step's worth and sets l.unfinished. After the last step it passes over the whole index
// for what has shifted meanwhile, which is quick since it reads no value that it has seen.
func (sh *Shard) listTenant(l *Listing, id tenant.ID, wanted func(slot uint32) bool) {
	strips := func() *index.Strips {
		sh.nameless.build.Lock()
		defer sh.nameless.build.Unlock()
		if sh.lagsLocked(id, &l.trials) {
			return nil
		}
		return sh.stripsByLocked(sh.indexesOfLocked(id), l.key, &l.trials)
	}()
	if strips == nil {
		return
	}
	labelsOf := func(strip head.StripID, i int) (labelpool.Ref, bool) {
		l.trials.Work++
		slot := sh.arena.Slot(strip.Number, i)
		return sh.live.labelsAt(slot), wanted(slot)
	}
	from := l.resume[id]
	if next := strips.Distinct(from, listStep, &l.seen, sh.indexSource(), l.add, labelsOf); next > 0 {
		l.resume[id] = next
		l.unfinished = true
	} else if from > 0 {
		l.resume[id] = math.MaxInt
		strips.Distinct(0, math.MaxInt, &l.seen, sh.indexSource(), l.add, labelsOf)
	}
}
