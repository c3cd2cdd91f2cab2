// Package oracle is the slow twin of the read path, for tests: Prometheus' engine over series in
// memory, random series to give it, and a comparison of results.
package oracle

import (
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
)

// Answer is a query's result, with its annotations as the API prints them, sorted.
type Answer struct {
	Matrix promql.Matrix
	Notes  []string
}

// Query runs Prometheus' engine on the times of g. The series must not share labels.
func Query(series []promql.Series, query string, g leaf.Grid, lookback int64) (Answer, error) {
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Hour, LookbackDelta: time.Duration(lookback) * time.Millisecond,
		EnableNegativeOffset: true, EnableAtModifier: true, NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 },
	})
	step := time.Duration(max(g.Step, 1)) * time.Millisecond
	q, err := engine.NewRangeQuery(context.Background(), queryable(series), nil, query, time.UnixMilli(g.Start), time.UnixMilli(g.End()), step)
	if err != nil {
		return Answer{}, err
	}
	// The query is not closed, since that would hand the result's memory back to the engine.
	res := q.Exec(context.Background())
	matrix, err := res.Matrix()
	return Answer{Matrix: matrix, Notes: Texts(res.Warnings, query)}, err
}

// Texts returns annotations as the API prints them for a query, sorted.
func Texts(notes annotations.Annotations, query string) []string {
	warnings, infos := notes.AsStrings(query, 0, 0)
	return slices.Sorted(slices.Values(append(warnings, infos...)))
}

func queryable(series []promql.Series) storage.Queryable {
	sorted := make([]*promql.Series, len(series))
	for i, s := range slices.SortedFunc(slices.Values(series), byLabels) {
		sorted[i] = &s
	}
	return Queryable(sorted)
}

// Queryable gives Prometheus' engine the series, in the order that they have. Like Prometheus' own storage it gives
// only the range that the engine asks for, which under some uses of @ is less than the engine then reads. Histograms
// come without empty spans, which its sums get wrong, and with the reset hints of chunks that end only at a pause of five minutes.
func Queryable(series []*promql.Series) storage.Queryable {
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
			set := &seriesSet{}
			for _, s := range series {
				if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) }) {
					set.rest = append(set.rest, within(*s, hints.Start, hints.End))
				}
			}
			return set
		},
	}}
}

func within(s promql.Series, from, to int64) promql.Series {
	float := func(t int64) int { return sort.Search(len(s.Floats), func(i int) bool { return s.Floats[i].T >= t }) }
	hist := func(t int64) int {
		return sort.Search(len(s.Histograms), func(i int) bool { return s.Histograms[i].T >= t })
	}
	out := promql.Series{Metric: s.Metric, Floats: s.Floats[float(from):float(to+1)]}
	for i, end := hist(from), hist(to+1); i < end; i++ {
		p := promql.HPoint{T: s.Histograms[i].T, H: withoutEmptySpans(s.Histograms[i].H)}
		if i > 0 && p.H.CounterResetHint == histogram.UnknownCounterReset {
			before := s.Histograms[i-1]
			sameChunk := float(before.T) == float(p.T) && p.T-before.T <= 5*60_000 && before.H.CounterResetHint != histogram.GaugeType
			if sameChunk && !p.H.Copy().Compact(0).DetectReset(before.H.Copy().Compact(0)) {
				p.H.CounterResetHint = histogram.NotCounterReset
			}
		}
		out.Histograms = append(out.Histograms, p)
	}
	return out
}

func byLabels(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) }

type seriesSet struct {
	current promql.Series
	rest    []promql.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.current) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// Appender is what Write needs of a test shard.
type Appender[R any] interface {
	AppendAll(lset labels.Labels, ts []int64, vs []float64) R
	AppendHistogram(lset labels.Labels, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) R
}

// Write stores a series: its floats, and then its histograms.
func Write[R any](to Appender[R], s promql.Series) {
	ts, vs := make([]int64, len(s.Floats)), make([]float64, len(s.Floats))
	for i, p := range s.Floats {
		ts[i], vs[i] = p.T, p.F
	}
	to.AppendAll(s.Metric, ts, vs)
	for _, p := range s.Histograms {
		to.AppendHistogram(s.Metric, p.T, nil, p.H)
	}
}
