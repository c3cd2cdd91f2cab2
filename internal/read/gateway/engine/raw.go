package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/suspect"
)

// rawStorage gives Prometheus' engine samples: those of a leaf if one holds them, and otherwise fetched ones, of which
// it keeps account.
type rawStorage struct {
	storage.Querier // for the label look-ups, which the engine does not use
	r               *run

	held     []heldSamples
	applied  uint64
	floor    int64         // the retention floor that a fetch reached past, or MinInt64
	floors   gather.Floors // of the fetches
	fetches  []LeafTrace
	suspects suspect.List // among the fetched series
}

// heldSamples is the result of a leaf of samples: all that its selector has in [from, to].
type heldSamples struct {
	leaf            *leaf.Leaf
	from, to, floor int64
	series          promql.Matrix
}

func (s *rawStorage) hold(part int, m promql.Matrix, floor int64) {
	rd := &s.r.reads[part]
	if g := rd.Grid; g.N > 0 {
		sortSeries(m)
		for i := 0; i < len(m) && s.r.q.ForResets; i++ {
			settleHints(m[i])
		}
		s.held = append(s.held, heldSamples{s.r.q.Parts[part].Asked, g.Start - rd.Leaf.Reach + 1, g.End(), floor, m})
	}
}

// find returns the samples in [start, end] and no others, since under some uses of @ the engine would read them.
func (s *rawStorage) find(ctx context.Context, ms []*labels.Matcher, start, end int64) (promql.Matrix, error) {
	i := slices.IndexFunc(s.held, func(h heldSamples) bool {
		return h.from <= start && end <= h.to && leaf.OfSamples(ms, time.Duration(h.leaf.Reach)*time.Millisecond).Key() == h.leaf.Key()
	})
	if i < 0 {
		return s.fetch(ctx, ms, start, end)
	}
	h := &s.held[i]
	if start < h.floor {
		s.floor = max(s.floor, h.floor)
	}
	m := make(promql.Matrix, 0, len(h.series))
	for _, series := range h.series {
		series = within(series, start, end)
		if len(series.Floats)+len(series.Histograms) > 0 {
			m = append(m, series)
		}
	}
	return m, nil
}

func within(s promql.Series, start, end int64) promql.Series {
	s.Floats = between(s.Floats, start, end, func(p promql.FPoint) int64 { return p.T })
	s.Histograms = between(s.Histograms, start, end, func(p promql.HPoint) int64 { return p.T })
	return s
}

func between[P any](points []P, start, end int64, timeOf func(P) int64) []P {
	search := func(t int64) int { return sort.Search(len(points), func(i int) bool { return timeOf(points[i]) >= t }) }
	return points[search(start):search(max(start, end+1))]
}

func newRawStorage(r *run) *rawStorage {
	return &rawStorage{Querier: storage.NoopQuerier(), r: r, applied: math.MaxUint64, floor: math.MinInt64}
}

// followedBy adds the account of the next slice of a range. Either may be nil.
func (s *rawStorage) followedBy(next *rawStorage) *rawStorage {
	if s == nil || next == nil {
		return cmp.Or(s, next)
	}
	s.floor = max(s.floor, next.floor)
	s.floors = s.floors.With(next.floors)
	s.suspects = s.suspects.With(next.suspects...)
	for _, f := range next.fetches {
		if i := slices.IndexFunc(s.fetches, func(t LeafTrace) bool { return t.Expr == f.Expr }); i < 0 {
			s.fetches = append(s.fetches, f)
		} else {
			s.fetches[i].Series = max(s.fetches[i].Series, f.Series)
			s.fetches[i].Samples = s.fetches[i].Samples + f.Samples
		}
	}
	return s
}

// Select is lazy, because the engine also calls it for the stand-ins of leaves, and then ignores the result.
func (s *rawStorage) Select(ctx context.Context, _ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	return &lazySet{fetch: func() (promql.Matrix, error) {
		if last := len(ms) - 1; last > 0 && ms[last].Name == keptName {
			m, err := s.findVisible(ctx, ms[:last], hints.Start, hints.End)
			return keepNames(m), err
		}
		return s.findVisible(ctx, ms, hints.Start, hints.End)
	}}
}

// A View stands between the stored samples and a query.
type View interface {
	// Of returns what the query sees of a series, which it must not change.
	Of(promql.Series) promql.Series
	// Reach returns by how many milliseconds Of may move a sample back.
	Reach() int64
}

// A PartialView changes only the series of some metrics. Shards evaluate the selectors of the others, as usual.
type PartialView interface {
	View
	Metrics() []string
}

// An AddingView has series that may have no stored sample. Its method Of gives them theirs.
type AddingView interface {
	View
	Added(selector []*labels.Matcher) []labels.Labels
}

// withSeries adds empty series to a sorted matrix, unless it has them.
func withSeries(m promql.Matrix, added []labels.Labels) promql.Matrix {
	for _, series := range added {
		m = append(m, promql.Series{Metric: series})
	}
	slices.SortStableFunc(m, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return slices.CompactFunc(m, func(a, b promql.Series) bool { return labels.Equal(a.Metric, b.Metric) })
}

func (s *rawStorage) findVisible(ctx context.Context, ms []*labels.Matcher, start, end int64) (promql.Matrix, error) {
	view := s.r.req.Visible
	if view == nil {
		return s.find(ctx, ms, start, end)
	}
	m, err := s.find(ctx, ms, start, end+view.Reach())
	if adding, ok := view.(AddingView); ok {
		m = withSeries(m, adding.Added(ms))
	}
	for i := range m {
		m[i] = within(view.Of(m[i]), start, end)
	}
	return m, err
}

// settleHints marks each counter histogram that carries on from the sample before it, as a chunk of Prometheus does. The
// store's own hints depend on where its blocks end.
func settleHints(s promql.Series) {
	for i, p := range s.Histograms {
		if p.H.CounterResetHint == histogram.GaugeType {
			continue
		}
		p.H.CounterResetHint = histogram.UnknownCounterReset
		if i == 0 {
			continue
		}
		before := s.Histograms[i-1]
		floats := between(s.Floats, before.T, p.T, func(p promql.FPoint) int64 { return p.T })
		if len(floats) == 0 && p.T-before.T <= split.HintReach && before.H.CounterResetHint != histogram.GaugeType && !p.H.DetectReset(before.H) {
			p.H.CounterResetHint = histogram.NotCounterReset
		}
	}
}

func (s *rawStorage) queryable() storage.Queryable {
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return s, nil })
}

func (s *rawStorage) fetch(ctx context.Context, ms []*labels.Matcher, start, end int64) (promql.Matrix, error) {
	req := shardapi.SamplesRequest{Class: s.r.ticket.Class, Matchers: ms, Start: start, End: end}
	raw, err := s.r.samples(ctx, req, s.r.memory.charge)
	if err != nil {
		return nil, err
	}
	s.applied = min(s.applied, raw.Applied)
	s.floors = s.floors.With(raw.Floors)
	if start < raw.Floor {
		s.floor = max(s.floor, raw.Floor)
	}
	s.suspects = s.suspects.With(raw.Suspects...)
	trace := LeafTrace{
		Expr: (&leaf.Leaf{Matchers: ms}).Selector(), Path: PathExact, Shards: raw.Shards, Series: int64(len(raw.Series)),
		Reason: "the gateway needs this selector's raw samples",
	}
	m := make(promql.Matrix, len(raw.Series))
	for i := range m {
		m[i], trace.Samples = pointsOf(&raw.Series[i]), trace.Samples+int64(len(raw.Series[i].T))
		raw.Series[i] = shardapi.Series{} // so that the samples are not held twice
	}
	s.fetches = append(s.fetches, trace)
	sortSeries(m)
	return m, nil
}

type lazySet struct {
	fetch  func() (promql.Matrix, error) // nil once it has run
	series promql.Matrix                 // the first is the current one
	err    error
}

func (s *lazySet) Next() bool {
	if s.fetch != nil {
		s.series, s.err = s.fetch()
		s.fetch = nil
	} else if len(s.series) > 0 {
		s.series = s.series[1:]
	}
	return len(s.series) > 0
}

func (s *lazySet) At() storage.Series { return promql.NewStorageSeries(s.series[0]) }

func pointsOf(in *shardapi.Series) promql.Series {
	out := promql.Series{Metric: in.Labels}
	for i, t := range in.T {
		if len(in.H) > 0 && in.H[i] != nil {
			out.Histograms = append(out.Histograms, promql.HPoint{T: t, H: in.H[i]})
		} else {
			out.Floats = append(slices.Grow(out.Floats, len(in.T)-i), promql.FPoint{T: t, F: in.V[i]})
		}
	}
	return out
}

func (s *lazySet) Err() error                      { return s.err }
func (*lazySet) Warnings() annotations.Annotations { return nil }
