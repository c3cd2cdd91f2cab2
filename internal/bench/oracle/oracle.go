// Package oracle answers PromQL with Prometheus' own engine over a world's or an estate's samples, which it computes
// as they are read. It stores nothing, and shares no code with Tidemark's read path.
package oracle

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/bench/world"
)

// Lookback is how far back a selector looks for a sample.
const Lookback = 5 * time.Minute

// Data is the samples that a store should hold. It is a storage.Queryable.
type Data struct {
	World *world.World
	// Origin is the time of the oldest sample.
	Origin int64
	Past   world.Past
	// Until gives the time of a source's newest sample.
	Until func(*world.Source) int64
	// Shift, if set, moves a source's timestamps. Origin and Until apply before it.
	Shift func(*world.Source) world.Shift
}

// Parse parses a query.
func Parse(query string) (parser.Expr, error) {
	return parser.NewParser(parser.Options{}).ParseExpr(query)
}

// Eval evaluates a query from start to end, and calls each for every point of the result.
func Eval(ctx context.Context, d storage.Queryable, query string, start, end, step int64, each func(promql.Sample)) error {
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Hour, LookbackDelta: Lookback,
		EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
		Parser:                   parser.NewParser(parser.Options{}),
	})
	interval := time.Duration(max(step, 1)) * time.Millisecond
	q, err := engine.NewRangeQuery(ctx, d, nil, query, time.UnixMilli(start), time.UnixMilli(end), interval)
	if err != nil {
		return fmt.Errorf("prepare %s: %w", query, err)
	}
	defer q.Close()
	matrix, err := q.Exec(ctx).Matrix()
	if err != nil {
		return fmt.Errorf("evaluate %s: %w", query, err)
	}
	for _, s := range matrix {
		for _, p := range s.Floats {
			each(promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
		}
		for _, p := range s.Histograms {
			each(promql.Sample{Metric: s.Metric, T: p.T, H: p.H.Copy()})
		}
	}
	return nil
}

// Querier implements storage.Queryable. It selects series, and knows no label names or values.
func (d Data) Querier(mint, maxt int64) (storage.Querier, error) {
	return querier{storage.NoopQuerier(), d, mint, maxt}, nil
}

type querier struct {
	storage.Querier
	data       Data
	mint, maxt int64
}

func (q querier) Select(_ context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	mint, maxt := q.mint, q.maxt
	if hints != nil {
		mint, maxt = hints.Start, hints.End
	}
	if q.data.Shift != nil { // the engine ignores the samples that this adds
		mint -= world.Interval
		maxt += world.Interval
	}
	set := &seriesSet{}
	for _, m := range q.data.World.Select(matchers, max(mint, q.data.Origin), maxt) {
		source := m.Run.Source
		m.Run.To = min(m.Run.To, source.After(q.data.Until(source)))
		if m.Run.From >= m.Run.To {
			continue
		}
		var shift world.Shift
		if q.data.Shift != nil {
			shift = q.data.Shift(source)
		}
		for _, t := range m.Templates {
			run, past := m.Run, q.data.Past
			if run.From < past.End && !past.Has(t) {
				run.From = past.End
			}
			if past.Next(run, run.From) < run.To {
				set.rest = append(set.rest, &series{world.SeriesLabels(m.Labels, t), run, t, past, shift})
			}
		}
	}
	return set.inOrder(sorted)
}

type seriesSet struct {
	current storage.Series
	rest    []storage.Series
}

func (s *seriesSet) inOrder(sorted bool) *seriesSet {
	if sorted {
		slices.SortFunc(s.rest, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	}
	return s
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current = s.rest[0]
	s.rest = s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return s.current }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
