package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

type sample struct {
	t int64
	v float64
	h *histogram.FloatHistogram
}

type series struct {
	Series
	samples  []sample
	idle     int
	returned bool
}

type change struct {
	index   uint64
	metric  string
	rewrite bool
	Rewrite
}

// Shard is one replica of one shard. It has one writer and any number of readers.
type Shard struct {
	mu           sync.RWMutex
	err          error
	path         string
	log          []byte
	flushed      int
	pos, durable cluster.Position
	seen         map[cluster.Position]bool
	floor        int64
	births       uint32
	all          []*series
	byLabels     map[string]*series
	live         map[batch.Ref]*series
	changes      []change
	metadata     map[string][]metadata.Metadata
}

func newShard(path string) *Shard {
	return &Shard{
		path: path, floor: math.MinInt64, seen: map[cluster.Position]bool{{}: true},
		byLabels: map[string]*series{}, live: map[batch.Ref]*series{}, metadata: map[string][]metadata.Metadata{},
	}
}

// Apply applies the log entry at pos. res may be nil.
func (sh *Shard) Apply(pos cluster.Position, entry []byte, res *batch.Result) error {
	var b batch.Batch
	if err := b.Decode(entry); err != nil {
		return err
	}
	res = cmp.Or(res, new(batch.Result))
	res.Reset()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return sh.err
	}
	sh.pos, sh.seen[pos] = pos, true
	sh.log = wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(sh.log, uint64(pos.Epoch)), pos.Index), entry)
	if b.Sweep {
		sh.floor = max(sh.floor, b.Floor)
		for ref, s := range sh.live {
			if s.idle++; s.idle == 3 {
				delete(sh.live, ref)
				s.ref, s.returned = 0, true
			}
		}
	}
	for _, lset := range b.Defines {
		res.Refs = append(res.Refs, sh.define(lset))
	}
	for i, f := range b.Floats {
		sh.add(res, batch.Reject{Index: i}, f.Ref, sample{t: f.T, v: f.V})
	}
	for i, h := range b.Histograms {
		x := sample{t: h.T, h: h.FH}
		if h.H != nil {
			x.h = h.H.ToFloat(nil)
		}
		if value.IsStaleNaN(x.h.Sum) {
			x.v, x.h = x.h.Sum, nil
		} else if x.h.CounterResetHint != histogram.GaugeType {
			x.h.CounterResetHint = histogram.UnknownCounterReset
		}
		sh.add(res, batch.Reject{Index: i, Histogram: true}, h.Ref, x)
	}
	for _, m := range b.Metadata {
		if !slices.Contains(sh.metadata[m.Name], m.Metadata) {
			sh.metadata[m.Name] = append(sh.metadata[m.Name], m.Metadata)
		}
	}
	return nil
}

func (sh *Shard) define(lset labels.Labels) batch.Ref {
	s := sh.byLabels[string(lset.Bytes(nil))]
	if s == nil {
		s = &series{Series: Series{lset: lset}}
		sh.byLabels[string(lset.Bytes(nil))], sh.all = s, append(sh.all, s)
	}
	if s.idle = 0; s.ref == 0 {
		sh.births++
		s.ref = batch.MakeRef(sh.births-1, sh.births)
		sh.live[s.ref] = s
	}
	return s.ref
}

func (sh *Shard) add(res *batch.Result, reject batch.Reject, ref batch.Ref, x sample) {
	if ref.Provisional() {
		ref = res.Refs[ref.Slot()]
	}
	if reject.Cause = sh.insert(sh.live[ref], x); reject.Cause != 0 {
		res.Rejects = append(res.Rejects, reject)
	}
}

func (s *series) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(s.samples, t, func(x sample, t int64) int { return cmp.Compare(x.t, t) })
}

func (sh *Shard) insert(s *series, x sample) batch.Cause {
	if s == nil {
		return batch.UnknownRef
	}
	if s.idle = 0; x.t < sh.floor {
		return batch.TooOld
	}
	i, found := s.search(x.t)
	if found {
		old := s.samples[i]
		if math.Float64bits(old.v) != math.Float64bits(x.v) || (old.h == nil) != (x.h == nil) || x.h != nil && !x.h.Equals(old.h) {
			return batch.Conflict
		}
		return 0
	}
	sh.changes = append(sh.changes, change{sh.pos.Index, s.lset.Get("__name__"), s.returned || i < len(s.samples), Rewrite{s.Series, x.t, x.t}})
	s.samples, s.returned = slices.Insert(s.samples, i, x), false
	return 0
}

// Position is that of the last entry applied.
func (sh *Shard) Position() cluster.Position {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.pos
}

// Durable is the position of the last published checkpoint.
func (sh *Shard) Durable() cluster.Position {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.durable
}

// Floor is the oldest time that is kept. It is math.MinInt64 before the first sweep.
func (sh *Shard) Floor() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.floor
}

// Usage is the shard's size.
func (sh *Shard) Usage() Usage {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return Usage{int64(len(sh.live)), int64(sh.flushed), int64(len(sh.log) - sh.flushed)}
}

func matches(lset labels.Labels, ms []*labels.Matcher) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) })
}

// Select appends each series that matches, once. Some may have no sample in the range.
func (sh *Shard) Select(dst []Series, ms []*labels.Matcher, mint, maxt int64) ([]Series, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, s := range sh.all {
		if n := len(s.samples); n > 0 && s.samples[0].t <= maxt && s.samples[n-1].t >= max(mint, sh.floor) && matches(s.lset, ms) {
			dst = append(dst, s.Series)
		}
	}
	return dst, sh.err
}

// Labels returns the labels of s. They may be kept.
func (sh *Shard) Labels(s Series) labels.Labels { return s.lset }

// Born appends the live series that match and became live after the mark, and returns the new mark.
func (sh *Shard) Born(dst []Series, ms []*labels.Matcher, after uint64) ([]Series, uint64) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, s := range sh.all {
		if uint64(s.ref.Gen()) > after && matches(s.lset, ms) {
			dst = append(dst, s.Series)
		}
	}
	return dst, uint64(sh.births)
}

// Newest appends the time of each series' newest sample, or Retired.
func (sh *Shard) Newest(dst []int64, ss []Series) []int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, s := range ss {
		dst = append(dst, sh.live[s.ref].newest())
	}
	return dst
}

func (s *series) newest() int64 {
	if s == nil {
		return Retired
	}
	if len(s.samples) == 0 {
		return Retired + 1
	}
	return s.samples[len(s.samples)-1].t
}

// Load replaces dst with the samples of s in [mint, maxt], stale markers included.
func (sh *Shard) Load(h Series, mint, maxt int64, dst *Samples) error {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	*dst = Samples{dst.T[:0], dst.V[:0], dst.H[:0], sh.live[h.ref].newest()}
	s := sh.byLabels[string(h.lset.Bytes(nil))]
	if s == nil {
		return sh.err
	}
	mixed := false
	for i, _ := s.search(max(mint, sh.floor)); i < len(s.samples) && s.samples[i].t <= maxt; i++ {
		x := s.samples[i]
		if x.h != nil {
			x.h, mixed = x.h.Copy(), true
		}
		dst.T, dst.V, dst.H = append(dst.T, x.t), append(dst.V, x.v), append(dst.H, x.h)
	}
	if !mixed {
		dst.H = dst.H[:0]
	}
	return sh.err
}

// Stats describes s in [mint, maxt]. It returns false if there are histograms, NaNs or infinities.
func (sh *Shard) Stats(s Series, mint, maxt int64) (st Stats, ok bool, err error) {
	var all Samples
	if err := sh.Load(s, mint, maxt, &all); err != nil || len(all.H) > 0 {
		return Stats{}, false, err
	}
	for i, v := range all.V {
		if value.IsStaleNaN(v) {
			continue
		}
		if st.Count++; st.Count == 1 {
			st.FirstT, st.First, st.Min, st.Max = all.T[i], v, v, v
		} else if v < st.Last {
			st.Resets += st.Last
		}
		st.LastT, st.Last, st.Min, st.Max, st.Sum = all.T[i], v, min(st.Min, v), max(st.Max, v), st.Sum+v
	}
	return st, !math.IsNaN(st.Sum) && !math.IsInf(st.Sum, 0), nil
}

func (sh *Shard) since(metric string, since cluster.Position, visit func(change)) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, c := range slices.Backward(sh.changes) {
		if c.index <= since.Index {
			break
		}
		if metric == "" || metric == c.metric {
			visit(c)
		}
	}
	return sh.seen[since] && sh.err == nil
}

// Oldest returns a time no later than the oldest sample written after since, or math.MaxInt64.
func (sh *Shard) Oldest(metric string, since cluster.Position) (t int64, ok bool) {
	t = math.MaxInt64
	ok = sh.since(metric, since, func(c change) { t = min(t, c.MinT) })
	return t, ok
}

// Rewrites appends the writes after since that were not plain appends.
func (sh *Shard) Rewrites(dst []Rewrite, metric string, since cluster.Position) ([]Rewrite, bool) {
	ok := sh.since(metric, since, func(c change) {
		if c.rewrite {
			dst = append(dst, c.Rewrite)
		}
	})
	return dst, ok
}

func (sh *Shard) distinct(ms []*labels.Matcher, mint, maxt int64, pick func(labels.Label) string) ([]string, error) {
	ss, err := sh.Select(nil, ms, mint, maxt)
	set := map[string]bool{}
	for _, s := range ss {
		s.lset.Range(func(l labels.Label) { set[pick(l)] = true })
	}
	delete(set, "")
	return slices.Sorted(maps.Keys(set)), err
}

// LabelNames returns the sorted label names of the series that match.
func (sh *Shard) LabelNames(ms []*labels.Matcher, mint, maxt int64) ([]string, error) {
	return sh.distinct(ms, mint, maxt, func(l labels.Label) string { return l.Name })
}

// LabelValues returns the sorted values of one label among the series that match.
func (sh *Shard) LabelValues(name string, ms []*labels.Matcher, mint, maxt int64) ([]string, error) {
	return sh.distinct(ms, mint, maxt, func(l labels.Label) string {
		if l.Name != name {
			return ""
		}
		return l.Value
	})
}

// Metadata returns what is known of one metric family, or of all if metric is "".
func (sh *Shard) Metadata(metric string) map[string][]metadata.Metadata {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	out := map[string][]metadata.Metadata{}
	for name, list := range sh.metadata {
		if metric == "" || metric == name {
			out[name] = slices.Clone(list)
		}
	}
	return out
}
