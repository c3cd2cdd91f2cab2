package engine

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
)

// rawStorage gives Prometheus' engine the samples of the selectors that are in no leaf, and keeps account of them.
type rawStorage struct {
	storage.Querier // for the label look-ups, which the engine does not use
	r               *run

	applied uint64
	floor   int64 // the retention floor that a fetch reached past, or MinInt64
	fetches []LeafTrace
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
	for _, f := range next.fetches {
		if i := slices.IndexFunc(s.fetches, func(t LeafTrace) bool { return t.Expr == f.Expr }); i < 0 {
			s.fetches = append(s.fetches, f)
		} else {
			s.fetches[i].Series, s.fetches[i].Samples = max(s.fetches[i].Series, f.Series), s.fetches[i].Samples+f.Samples
		}
	}
	return s
}

// Select is lazy, because the engine also calls it for the stand-ins of leaves, and then ignores the result.
func (s *rawStorage) Select(ctx context.Context, _ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	return &lazySet{fetch: func() ([]shardapi.Series, error) { return s.fetch(ctx, ms, hints.Start, hints.End) }}
}

func (s *rawStorage) queryable() storage.Queryable {
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return s, nil })
}

func (s *rawStorage) fetch(ctx context.Context, ms []*labels.Matcher, start, end int64) ([]shardapi.Series, error) {
	req := shardapi.SamplesRequest{Matchers: ms, Start: start, End: end, Shards: s.r.m.ShardsFor(ms)}
	raw, err := s.r.e.gatherer.Samples(ctx, req, s.r.memory.charge)
	if err != nil {
		return nil, err
	}
	if s.applied = min(s.applied, raw.Applied); start < raw.Floor {
		s.floor = max(s.floor, raw.Floor)
	}
	trace := LeafTrace{
		Expr: (&leaf.Leaf{Matchers: ms}).Selector(), Path: PathExact, Shards: len(req.Shards), Series: int64(len(raw.Series)),
		Reason: "the gateway needs this selector's raw samples",
	}
	for _, series := range raw.Series {
		trace.Samples += int64(len(series.T))
	}
	s.fetches = append(s.fetches, trace)
	slices.SortFunc(raw.Series, func(a, b shardapi.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return raw.Series, nil
}

type lazySet struct {
	fetch  func() ([]shardapi.Series, error) // nil once it has run
	series []shardapi.Series                 // the first is the current one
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

func (s *lazySet) At() storage.Series {
	in := &s.series[0]
	out := promql.Series{Metric: in.Labels}
	for i, t := range in.T {
		if len(in.H) > 0 && in.H[i] != nil {
			out.Histograms = append(out.Histograms, promql.HPoint{T: t, H: in.H[i]})
		} else {
			out.Floats = append(slices.Grow(out.Floats, len(in.T)-i), promql.FPoint{T: t, F: in.V[i]})
		}
	}
	return promql.NewStorageSeries(out)
}

func (s *lazySet) Err() error                      { return s.err }
func (*lazySet) Warnings() annotations.Annotations { return nil }
