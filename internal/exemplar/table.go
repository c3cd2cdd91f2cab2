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
	metrics map[string]map[string]*series // by name, and then by the bytes of the labels
	parts   []*part                       // of the tenants that have any, by name
	count   int64
	bytes   int64
}

// part is one tenant's part of a Table.
type part struct {
	tenant tenant.ID
	byAge  ageHeap
	bytes  int64
}

// series has at least one exemplar while it is in a Table.
type series struct {
	labels labels.Labels // never changes
	list   list
	oldest int64 // the time of the first record
	part   *part
	place  int // in part.byAge
}

// overhead counts the labels twice, since they are also a key.
func (s *series) overhead() int { return seriesBytes + 2*int(s.labels.ByteSize()) }

// Len is the number of exemplars.
func (t *Table) Len() int64 { return t.count }

// Bytes estimates the table's memory.
func (t *Table) Bytes() int64 { return t.bytes }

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
				t.account(s, 1, len(r))
			}
		}
	}
	for s, backlog := range backlogs {
		slices.SortFunc(backlog, record.compareFully)
		s.list.merge(backlog, func(r record) { t.account(s, 1, len(r)) })
		t.review(s)
	}
}

// account counts what a series has gained or lost.
func (t *Table) account(s *series, records, bytes int) {
	t.count += int64(records)
	t.bytes += int64(bytes)
	s.part.bytes += int64(bytes)
}

func (t *Table) partOf(id tenant.ID) *part {
	at, found := slices.BinarySearchFunc(t.parts, id, func(p *part, id tenant.ID) int { return cmp.Compare(p.tenant, id) })
	if !found {
		t.parts = slices.Insert(t.parts, at, &part{tenant: id})
	}
	return t.parts[at]
}

func (t *Table) findOrCreate(lset labels.Labels, oldest int64) *series {
	name := lset.Get(model.MetricNameLabel)
	key := wire.LabelBytes(lset)
	if s := t.metrics[name][string(key)]; s != nil {
		return s
	}
	if t.metrics == nil {
		t.metrics = map[string]map[string]*series{}
	}
	if t.metrics[name] == nil {
		t.metrics[strings.Clone(name)] = map[string]*series{}
	}
	s := &series{labels: lset, oldest: oldest, part: t.partOf(tenant.OfMetric(name))}
	t.metrics[name][string(key)] = s
	heap.Push(&s.part.byAge, s)
	t.account(s, 0, s.overhead())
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
	delete(t.metrics[name], string(wire.LabelBytes(s.labels)))
	if len(t.metrics[name]) == 0 {
		delete(t.metrics, name)
	}
	heap.Remove(&s.part.byAge, s.place)
	t.account(s, 0, -s.overhead())
	if len(s.part.byAge) == 0 {
		t.parts = slices.DeleteFunc(t.parts, func(p *part) bool { return p == s.part })
	}
}

// Trim drops exemplars until Bytes is within capacity, and returns how many. Each is the oldest of the tenant that has the most bytes.
func (t *Table) Trim(capacity int64) (dropped int) {
	for ; t.count > 0 && t.bytes > capacity; dropped++ {
		t.dropOldest(slices.MaxFunc(t.parts, func(a, b *part) int { return cmp.Compare(a.bytes, b.bytes) }))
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
	t.account(s, -1, -s.list.dropOldest())
	t.review(s)
}

// Delete drops the exemplars from mint to maxt, both inclusive, of the series that match any selector.
func (t *Table) Delete(selectors [][]*labels.Matcher, mint, maxt int64) {
	for _, s := range matching(t.candidates(selectors), selectors) {
		var kept list
		for r := range s.list.all {
			if r.time() < mint || r.time() > maxt {
				kept = kept.append(r)
				continue
			}
			t.account(s, -1, -len(r))
		}
		s.list = kept
		t.review(s)
	}
}

// Select visits the series that match any selector, with copies of their exemplars from mint to maxt, both inclusive.
// Select takes the table's lock itself, and holds it only to copy pointers, so that a slow query holds up no write.
func (t *Table) Select(lock sync.Locker, selectors [][]*labels.Matcher, mint, maxt int64) iter.Seq[Series] {
	return func(yield func(Series) bool) {
		lock.Lock()
		candidates := t.candidates(selectors)
		lock.Unlock()
		var chunks list
		for _, s := range matching(candidates, selectors) {
			lock.Lock()
			chunks = append(chunks[:0], s.list.around(mint, maxt)...)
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
		found = slices.AppendSeq(found, maps.Values(t.metrics[name]))
	}
	return found
}

func (t *Table) allSeries() (all []*series) {
	for _, p := range t.parts {
		all = append(all, p.byAge...)
	}
	return all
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

func (h ageHeap) Less(i, j int) bool {
	if h[i].oldest != h[j].oldest {
		return h[i].oldest < h[j].oldest
	}
	return labels.Compare(h[i].labels, h[j].labels) < 0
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
