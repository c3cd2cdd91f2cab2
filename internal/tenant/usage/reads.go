package usage

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	patterns "harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	// A read is remembered for one or two generations.
	generation = 15 * 24 * time.Hour
	// With 100,000 metrics and labels in a filter, it takes one in 10,000 of the others for read.
	filterWords, filterHashes = 1 << 16, 4
	// maxPatterns bounds a generation's selectors that do not list their metrics. Each may have maxPatternBytes.
	maxPatterns, maxPatternBytes = 4096, 1024
)

// These stand for no label and for all labels of a metric.
const wholeMetric, everyLabel = "", "\xff"

// Reads remembers which stored metrics have been read, and by which labels. It errs only toward read. It is safe for concurrent use.
type Reads struct {
	mu           sync.RWMutex
	older, newer *readSet
	changes      atomic.Uint64
}

// A readSet is one generation.
type readSet struct {
	began    int64
	filter   []atomic.Uint64    // a Bloom filter of pairs of a metric and a label
	patterns map[string]pattern // by their encoding
}

// A pattern is a read by a selector that does not list its metrics.
type pattern struct {
	onName []*labels.Matcher
	used   []string
}

func newReadSet(began int64) *readSet {
	return &readSet{began: began, filter: make([]atomic.Uint64, filterWords), patterns: map[string]pattern{}}
}

// NewReads returns a Reads that knows of none.
func NewReads(now time.Time) *Reads {
	first := newReadSet(now.UnixMilli())
	return &Reads{older: first, newer: first}
}

// bitsOf yields the words and the masks of a pair.
func (s *readSet) bitsOf(metric, label string, visit func(word *atomic.Uint64, mask uint64)) {
	h := xxhash.Sum64String(metric)*31 + xxhash.Sum64String(label)
	for range filterHashes {
		h = (h ^ h>>29) * 0x9e3779b97f4a7c15
		visit(&s.filter[h>>40%filterWords], 1<<(h>>32%64))
	}
}

// add reports whether the pair is new.
func (s *readSet) add(metric, label string) (isNew bool) {
	s.bitsOf(metric, label, func(word *atomic.Uint64, mask uint64) {
		if word.Load()&mask == 0 {
			word.Or(mask)
			isNew = true
		}
	})
	return isNew
}

func (s *readSet) hasPair(metric, label string) bool {
	found := true
	s.bitsOf(metric, label, func(word *atomic.Uint64, mask uint64) { found = found && word.Load()&mask != 0 })
	return found
}

// Note takes a stored selector, and the labels that its results keep. keepsAll says that they keep all others too.
// A selector that says nothing of metric names is somebody's search, and marks no metric as read.
func (r *Reads) Note(ms []*labels.Matcher, kept []string, keepsAll bool) {
	p := pattern{used: append([]string{wholeMetric}, kept...)}
	if keepsAll {
		p.used = append(p.used, everyLabel)
	}
	var metrics []string
	narrows := false
	for _, m := range ms {
		if m.Name != model.MetricNameLabel {
			p.used = append(p.used, m.Name)
			continue
		}
		p.onName = append(p.onName, m)
		if m.Type == labels.MatchEqual {
			metrics = append(metrics, m.Value)
		}
		if _, isBoundary := tenant.BoundaryOf(m); m.Type == labels.MatchRegexp && !isBoundary {
			metrics = append(metrics, m.SetMatches()...)
			narrows = true
		}
	}
	if metrics != nil {
		r.notePairs(metrics, p.used)
	} else if narrows && !p.selectsAnyMetric() {
		r.notePattern(p)
	}
}

func (p pattern) selectsAnyMetric() bool {
	unlikely, _ := tenant.OfSelector(p.onName).StoredName("\x01")
	return p.selects(unlikely)
}

func (p pattern) selects(metric string) bool {
	return !slices.ContainsFunc(p.onName, func(m *labels.Matcher) bool { return !m.Matches(metric) })
}

func (r *Reads) notePairs(metrics, used []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, metric := range metrics {
		for _, label := range used {
			if r.newer.add(metric, label) {
				r.changes.Add(1)
			}
		}
	}
}

// everyMetric stands for all metrics of a tenant whose pattern could not be kept.
func everyMetric(id tenant.ID) string { return "\xff" + string(id) }

func (r *Reads) notePattern(p pattern) {
	key := string(wire.AppendStrings(wire.AppendMatchers(nil, p.onName), p.used))
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.newer.patterns[key]; known {
		return
	}
	if len(r.newer.patterns) < maxPatterns && len(key) <= maxPatternBytes && patterns.Bytes(p.onName) <= 8*maxPatternBytes {
		r.newer.patterns[key], _ = decodePattern(key) // p's strings are slices of a query's text.
		r.changes.Add(1)
	} else if r.newer.add(everyMetric(tenant.OfSelector(p.onName)), everyLabel) {
		r.changes.Add(1)
	}
}

// A Use is a stored metric, and one of its labels or "" for the metric itself.
type Use struct {
	Metric string `json:"m"`
	Label  string `json:"l,omitempty"`
}

// WereRead reports that for each of some uses of one tenant's metrics. It also returns the time from which it knows.
func (r *Reads) WereRead(id tenant.ID, uses []Use) (read []bool, since int64) {
	var own []pattern
	r.mu.RLock()
	sets := [...]*readSet{r.older, r.newer}
	for _, s := range sets {
		for _, p := range s.patterns {
			if tenant.OfSelector(p.onName) == id {
				own = append(own, p)
			}
		}
	}
	r.mu.RUnlock()
	for _, u := range uses {
		byName := func(s *readSet) bool {
			return s.hasPair(u.Metric, u.Label) || s.hasPair(u.Metric, everyLabel) || s.hasPair(everyMetric(id), everyLabel)
		}
		byPattern := func(p pattern) bool {
			usesLabel := slices.Contains(p.used, u.Label) || slices.Contains(p.used, everyLabel)
			return usesLabel && p.selects(u.Metric)
		}
		read = append(read, slices.ContainsFunc(sets[:], byName) || slices.ContainsFunc(own, byPattern))
	}
	return read, sets[0].began
}

// Save begins a new generation if one is due. It then encodes both, unless they are as they were at mark, and returns the next mark.
func (r *Reads) Save(now time.Time, mark uint64) (saved []byte, nextMark uint64) {
	r.mu.Lock()
	if now.UnixMilli()-r.newer.began > generation.Milliseconds() {
		r.older = r.newer
		r.newer = newReadSet(now.UnixMilli())
		r.changes.Add(1)
	}
	r.mu.Unlock()
	if nextMark = r.changes.Load(); nextMark == mark {
		return nil, mark
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.newer.append(r.older.append(nil)), nextMark
}

func (s *readSet) append(b []byte) []byte {
	b = binary.AppendVarint(b, s.began)
	for i := range s.filter {
		b = binary.AppendUvarint(b, s.filter[i].Load())
	}
	b = binary.AppendUvarint(b, uint64(len(s.patterns)))
	for key := range s.patterns {
		b = wire.AppendString(b, key)
	}
	return b
}

func readReadSet(in *wire.Reader) *readSet {
	s := newReadSet(in.Varint())
	for i := range s.filter {
		s.filter[i].Store(in.Uvarint())
	}
	for n := in.Count(); n > 0 && in.Err() == nil; n-- {
		key := in.String()
		p, err := decodePattern(key)
		s.patterns[key] = p
		in.Fail(err)
	}
	return s
}

func decodePattern(key string) (pattern, error) {
	in := wire.NewReader([]byte(key))
	return pattern{in.Matchers(), in.Strings()}, in.Done()
}

// Load replaces what r knows by what Save returned in an earlier process.
func (r *Reads) Load(saved []byte) error {
	in := wire.NewReader(saved)
	older := readReadSet(in)
	newer := readReadSet(in)
	if err := in.Done(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.older = older
	r.newer = newer
	return nil
}
