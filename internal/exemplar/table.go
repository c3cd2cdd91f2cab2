package exemplar

import (
	"cmp"
	"container/heap"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// seriesBytes is what a series takes in a Table besides its labels and records. Replicas must agree on what fits, so this
// is part of the log's meaning.
const seriesBytes = 192

// Table holds a shard's exemplars. Its content and Bytes depend only on the calls that changed it, so the replicas of a shard
// agree, whichever checkpoints they began from. The zero value is empty. The caller does the locking.
type Table struct {
	metrics map[string]*metric // by name
	parts   []*part            // of the tenants that have any, by name
	count   int64
	bytes   int64
}

// A part is one tenant's series.
type part struct {
	tenant tenant.ID
	byAge  ageHeap
	bytes  int64
}

// metric has at least one series while it is in a Table.
type metric struct {
	series map[string]*series // by the bytes of the labels
	bytes  int64
}

// series has at least one exemplar while it is in a Table.
type series struct {
	labels labels.Labels // never changes
	metric *metric
	part   *part
	list   list
	oldest int64 // the time of the first record
	place  int   // in part.byAge
}

// overhead counts the labels twice, since they are also a key.
func (s *series) overhead() int64 { return seriesBytes + 2*int64(s.labels.ByteSize()) }

// Len is the number of exemplars.
func (t *Table) Len() int64 { return t.count }

// Bytes estimates the table's memory.
func (t *Table) Bytes() int64 { return t.bytes }

// BytesOf is one metric's part of Bytes.
func (t *Table) BytesOf(name string) int64 {
	if m := t.metrics[name]; m != nil {
		return m.bytes
	}
	return 0
}

// Add copies the exemplars that the table lacks. They may come in any order.
// Those that are older than their series' newest are sorted first, and then merged into it in one pass.
func (t *Table) Add(all ...Series) {
	backlogs := map[*series][]record{}
	for _, from := range all {
		if len(from.Records) == 0 {
			continue
		}
		s := t.findOrCreate(from.Labels, from.Records.head().time())
		for rest := from.Records; len(rest) > 0; rest = rest.tail() {
			r := rest.head()
			last := s.list.last()
			if last != nil && r.compare(last) < 0 {
				backlogs[s] = append(backlogs[s], r)
			} else if !r.repeats(last, nil) {
				s.list = s.list.append(r)
				t.weigh(s, r)
			}
		}
	}
	for s, backlog := range backlogs {
		slices.SortFunc(backlog, record.compareFully)
		s.list.merge(backlog, func(r record) { t.weigh(s, r) })
		t.review(s)
	}
}

// weigh counts a record that has been added.
func (t *Table) weigh(s *series, r record) {
	t.count++
	t.grow(s, int64(len(r)))
}

func (t *Table) grow(s *series, bytes int64) {
	t.bytes += bytes
	s.metric.bytes += bytes
	s.part.bytes += bytes
}

func (t *Table) findPart(id tenant.ID) (at int, found bool) {
	return slices.BinarySearchFunc(t.parts, id, func(p *part, id tenant.ID) int { return cmp.Compare(p.tenant, id) })
}

func (t *Table) partOf(id tenant.ID) *part {
	at, found := t.findPart(id)
	if !found {
		t.parts = slices.Insert(t.parts, at, &part{tenant: id})
	}
	return t.parts[at]
}

func (t *Table) allSeries() (all []*series) {
	for _, p := range t.parts {
		all = append(all, p.byAge...)
	}
	return all
}

func (t *Table) findOrCreate(lset labels.Labels, oldest int64) *series {
	name := lset.Get(model.MetricNameLabel)
	key := wire.LabelBytes(lset)
	if t.metrics == nil {
		t.metrics = map[string]*metric{}
	}
	m := t.metrics[name]
	if m == nil {
		m = &metric{series: map[string]*series{}}
		t.metrics[strings.Clone(name)] = m
	}
	if s := m.series[string(key)]; s != nil {
		return s
	}
	s := &series{labels: lset, metric: m, part: t.partOf(tenant.OfMetric(name)), oldest: oldest}
	m.series[string(key)] = s
	heap.Push(&s.part.byAge, s)
	t.grow(s, s.overhead())
	return s
}

// review must follow a change to a series' list.
func (t *Table) review(s *series) {
	if len(s.list) == 0 {
		t.remove(s)
	} else if oldest := s.list[0].head().time(); oldest != s.oldest {
		s.oldest = oldest
		heap.Fix(&s.part.byAge, s.place)
	}
}

func (t *Table) remove(s *series) {
	name := s.labels.Get(model.MetricNameLabel)
	delete(s.metric.series, string(wire.LabelBytes(s.labels)))
	if len(s.metric.series) == 0 {
		delete(t.metrics, name)
	}
	heap.Remove(&s.part.byAge, s.place)
	if len(s.part.byAge) == 0 {
		at, _ := t.findPart(s.part.tenant)
		t.parts = slices.Delete(t.parts, at, at+1)
	}
	t.grow(s, -s.overhead())
}

// Trim drops the oldest exemplars until Bytes is within capacity, and returns how many it dropped.
func (t *Table) Trim(capacity int64) (dropped int) {
	return t.trim(capacity, func(a, b *part) int { return a.byAge[0].compareAge(b.byAge[0]) })
}

// TrimByTenant is Trim that always takes from the tenant with the most bytes.
func (t *Table) TrimByTenant(capacity int64) (dropped int) {
	return t.trim(capacity, func(a, b *part) int { return cmp.Compare(b.bytes, a.bytes) })
}

// fewDrops each take a pass over the tenants, since that costs less than ranking those.
const fewDrops = 64

func (t *Table) trim(capacity int64, order func(a, b *part) int) (dropped int) {
	isOver := func() bool { return t.count > 0 && t.bytes > capacity }
	for ; isOver() && (dropped < fewDrops || len(t.parts) == 1); dropped++ {
		t.dropOldest(slices.MinFunc(t.parts, order))
	}
	if !isOver() {
		return dropped
	}
	parts := make(map[tenant.ID]*part, len(t.parts))
	for _, p := range t.parts {
		parts[p.tenant] = p
	}
	ranking := tenant.Rank(slices.Collect(maps.Keys(parts)), func(a, b tenant.ID) int { return order(parts[a], parts[b]) })
	for ; isOver(); dropped++ {
		id, _ := ranking.First()
		ranking.Remove(id)
		t.dropOldest(parts[id])
		if len(parts[id].byAge) > 0 {
			ranking.Update(id)
		}
	}
	return dropped
}

// Expire drops the exemplars before floor.
func (t *Table) Expire(floor int64) {
	for _, p := range slices.Backward(t.parts) { // A part that becomes empty leaves the list.
		for len(p.byAge) > 0 && p.byAge[0].oldest < floor {
			t.dropOldest(p)
		}
	}
}

func (t *Table) dropOldest(p *part) {
	s := p.byAge[0]
	t.grow(s, -int64(s.list.dropOldest()))
	t.count--
	t.review(s)
}

// Candidates returns the series that Delete would ask about: all that match a selector, and maybe others.
func (t *Table) Candidates(selectors [][]*labels.Matcher) (all []labels.Labels) {
	for _, s := range t.candidates(selectors) {
		all = append(all, s.labels)
	}
	return all
}

// Delete removes the exemplars from mint to maxt, both inclusive, of those Candidates that are picked.
func (t *Table) Delete(selectors [][]*labels.Matcher, mint, maxt int64, picks func(labels.Labels) bool) {
	for _, s := range t.candidates(selectors) {
		if !picks(s.labels) {
			continue
		}
		var kept list
		for r := range s.list.all {
			if r.time() < mint || r.time() > maxt {
				kept = kept.append(r)
				continue
			}
			t.count--
			t.grow(s, -int64(len(r)))
		}
		s.list = kept
		t.review(s)
	}
}

// Select visits the series that match any selector, with copies of their exemplars from mint to maxt, both inclusive.
// Of twins it gives only the earliest.
// Select takes the table's lock itself, and holds it only to copy pointers, so that a slow query holds up no write.
func (t *Table) Select(lock sync.Locker, selectors [][]*labels.Matcher, mint, maxt int64) iter.Seq[Series] {
	return func(yield func(Series) bool) {
		lock.Lock()
		candidates := t.candidates(selectors)
		lock.Unlock()
		var chunks list
		for _, s := range matching(candidates, selectors) {
			lock.Lock()
			chunks = append(chunks[:0], s.list.around(earliestTwin(mint), maxt)...)
			lock.Unlock()
			records := chunks.between(mint, maxt)
			if len(records) > 0 && !yield(Series{Labels: s.labels, Records: records}) {
				return
			}
		}
	}
}

// candidates returns the series of the metrics that the selectors name, or all series if a selector names none.
func (t *Table) candidates(selectors [][]*labels.Matcher) (found []*series) {
	namesMetric := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual }
	names := map[string]bool{}
	for _, ms := range selectors {
		i := slices.IndexFunc(ms, namesMetric)
		if i < 0 {
			return t.allSeries()
		}
		names[ms[i].Value] = true
	}
	for name := range names {
		if m := t.metrics[name]; m != nil {
			found = slices.AppendSeq(found, maps.Values(m.series))
		}
	}
	return found
}

// matching filters candidates in place.
func matching(candidates []*series, selectors [][]*labels.Matcher) []*series {
	return slices.DeleteFunc(candidates, func(s *series) bool { return !slices.ContainsFunc(selectors, s.matches) })
}

func (s *series) matches(ms []*labels.Matcher) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(s.labels.Get(m.Name)) })
}

// ageHeap has the series with the oldest exemplar first. Labels break ties, so that every replica drops the same one.
type ageHeap []*series

func (h ageHeap) Len() int { return len(h) }

func (h ageHeap) Less(i, j int) bool { return h[i].compareAge(h[j]) < 0 }

func (s *series) compareAge(o *series) int {
	if s.oldest != o.oldest {
		return cmp.Compare(s.oldest, o.oldest)
	}
	return labels.Compare(s.labels, o.labels)
}

func (h ageHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place = i
	h[j].place = j
}

func (h *ageHeap) Push(x any) {
	s := x.(*series)
	s.place = len(*h)
	*h = append(*h, s)
}

func (h *ageHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return s
}
