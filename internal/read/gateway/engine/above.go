package engine

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/column"
	"harborline.example/tidemark/internal/read/gateway/notes"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// maxEngineTime is the last that Prometheus' engine can hold, in nanoseconds.
const maxEngineTime = math.MaxInt64 / int64(time.Millisecond)

// above evaluates what stands above the leaves, in the cheapest way that applies.
func (r *run) above(ctx context.Context, p *pass) error {
	if err := r.placeLeaves(p); err != nil {
		return err
	}
	if err := r.chargeRelabelling(p); err != nil {
		return err
	}
	if r.finishesSums() {
		p.cancellation = new(partial.Cancellation)
	}
	evaluator, timedFrom := "none", int64(math.MinInt64)
	if i, ok := r.q.PartOf(r.q.Above); ok {
		m, err := r.matrixOf(p, i)
		if err != nil {
			return err
		}
		p.value = r.vectorValue(m)
	} else if res, ok := r.columns(ctx, p); ok {
		evaluator, p.value, timedFrom = "columns", r.vectorValue(res.Matrix), res.TimedFrom
		p.raised = res.Notes
	} else if ctx.Err() != nil {
		return ctx.Err()
	} else {
		res := r.prometheus(ctx, p)
		if res.Err != nil {
			return engineError(ctx, res.Err)
		}
		evaluator = "prometheus"
		p.value = res.Value
		p.raised.Place(r.q.Query, res.Warnings)
	}
	r.e.evaluations.WithLabelValues(evaluator).Inc()
	if r.annotate(p) {
		p.TimedFrom = timedFrom
	}
	return nil
}

func (r *run) columns(ctx context.Context, p *pass) (column.Result, bool) {
	const usualLabels = 512 // Columns allow for no more.
	if r.q.NeedsSamples || r.marks != nil || p.madeLabels > usualLabels {
		return column.Result{}, false
	}
	leaves := make([]column.Leaf, len(p.answers))
	for i := range leaves {
		res := &p.answers[i].Result
		leaves[i] = column.Leaf{Matrix: res.Matrix, Window: res.Window}
	}
	return column.EvalWithin(ctx, r.q.Query, p.Grid, leaves, int(min(r.memory.limit()/8, column.MaxCells)), p.cancellation)
}

// placeLeaves moves each leaf's points to the times at which the expression above expects them, and charges for evaluating that.
func (r *run) placeLeaves(p *pass) error {
	bytes := 0
	for i := range r.q.Parts {
		res := &p.answers[i].Result
		r.shift(p, i)
		bytes += res.Matrix.TotalSamples() * pointBytes
		if res.Window != nil {
			bytes += res.Window.Len() * res.Window.Grid.N * 8
		}
	}
	if err := r.memory.charge(bytes); err != nil {
		return err
	}
	return r.chargeGuess(r.repeatedPoints(p) * 8)
}

// repeatedPoints counts the points of the leaves again for each use after their first, since each use makes a copy.
func (r *run) repeatedPoints(p *pass) (points int64) {
	used := make([]bool, len(p.answers))
	parser.Inspect(r.q.Above, func(n parser.Node, _ []parser.Node) error {
		vs, _ := n.(*parser.VectorSelector)
		if i, ok := r.q.PartOf(vs); ok {
			if used[i] {
				points += int64(p.answers[i].Result.Len()) * int64(p.Grid.N)
			}
			used[i] = true
		}
		return nil
	})
	return points
}

// chargeGuess only makes the query take turns with others. Each evaluator has its own limit for one query.
func (r *run) chargeGuess(bytes int64) error {
	return r.memory.charge(int(min(bytes, max(r.memory.limit()-r.memory.bytes, 0)/2)))
}

// matrixOf returns the series of a leaf that has been placed.
func (r *run) matrixOf(p *pass, part int) (promql.Matrix, error) {
	res := &p.answers[part].Result
	if w := res.Window; w != nil {
		if err := r.memory.charge(w.Len() * w.Grid.N * pointBytes); err != nil {
			return nil, err
		}
		res.Spread()
		r.shift(p, part)
	}
	return res.Matrix, nil
}

// annotate gives p the annotations of its leaves and of the expression above them. It reports whether any names its steps.
func (r *run) annotate(p *pass) (timed bool) {
	p.notes = p.raised.All(r.q.Query, r.want, r.req.End, func(part int) annotations.Annotations { return p.answers[part].Result.Notes })
	p.Notes = nil
	if !p.raised.Whole() {
		p.TimedFrom = math.MinInt64 // No step can be reused without its count.
	}
	for text, note := range p.notes {
		if notes.Timed(note) {
			timed = true
		} else { // with its position, which other steps may give differently
			warnings, infos := annotations.Annotations{text: note}.AsStrings(r.req.Query, 0, 0)
			p.Notes = append(append(p.Notes, warnings...), infos...)
		}
	}
	return timed
}

func (r *run) shift(p *pass, part int) {
	read, use := r.q.Parts[part].Grids(p.Grid)
	by := use.Start - read.Start
	if by == 0 {
		return
	}
	for _, s := range p.answers[part].Result.Matrix {
		for i := range s.Floats {
			s.Floats[i].T += by
		}
		for i := range s.Histograms {
			s.Histograms[i].T += by
		}
	}
}

// takesAnyOrder reports whether the leaves may come unsorted.
func (r *run) takesAnyOrder() bool { return r.sortsLast() || r.q.RanksLast }

// sortsLast reports whether the result is sorted in the place of the leaves, since it often has far fewer series.
func (r *run) sortsLast() bool {
	if r.req.Step > 0 {
		return !r.q.TakesFirst
	}
	return !r.q.Ordered && !r.q.NeedsSamples
}

// vectorValue gives the series of a vector expression the form that the request calls for.
func (r *run) vectorValue(m promql.Matrix) parser.Value {
	if r.sortsLast() {
		sortSeries(m)
	}
	if r.req.Step > 0 {
		if m == nil {
			return promql.Matrix{}
		}
		return m
	}
	vec := make(promql.Vector, len(m))
	for i, s := range m {
		vec[i] = (promql.Sample{Metric: s.Metric, T: r.req.End})
		if len(s.Floats) > 0 {
			vec[i].F = s.Floats[0].F
		} else {
			vec[i].H = s.Histograms[0].H
		}
	}
	return vec
}

func sortSeries(m promql.Matrix) {
	fan.Sort(m, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
}

// prometheus runs Prometheus' engine on the split expression. Giving it a tree instead of a text saves a parse and
// keeps the user's positions in annotations.
func (r *run) prometheus(ctx context.Context, p *pass) *promql.Result {
	if p.Grid.Start < -maxEngineTime || max(p.Grid.End(), r.req.End) > maxEngineTime {
		return &promql.Result{Err: fault.Invalid("this expression can be evaluated only between the years 1678 and 2262")}
	}
	series := make([][]storage.Series, len(p.answers))
	p.raw = newRawStorage(r)
	for i := range p.answers {
		m, err := r.matrixOf(p, i)
		if err != nil {
			return &promql.Result{Err: err}
		}
		if r.reads[i].Leaf.Op == leaf.Samples {
			p.raw.hold(i, m, p.answers[i].Floor)
			continue
		}
		_, use := r.q.Parts[i].Grids(p.Grid)
		if r.takesAnyOrder() {
			sortSeries(m) // The engine breaks ties by order.
		}
		series[i] = make([]storage.Series, len(m))
		for j, s := range m {
			series[i][j] = promql.NewStorageSeries(withStaleMarkers(s, use))
		}
	}
	if err := r.chargeEngine(p); err != nil {
		return &promql.Result{Err: err}
	}
	opts := promql.NewPrometheusQueryOpts(false, time.Duration(r.req.Lookback)*time.Millisecond, nil)
	query, err := r.e.promql.NewInstantQuery(ctx, p.raw.queryable(), opts, "0", time.UnixMilli(p.Grid.Start))
	if err != nil {
		return &promql.Result{Err: err}
	}
	// The query is never closed, since that would recycle the result's memory.
	stmt := query.Statement().(*parser.EvalStmt)
	end := r.req.End - (r.want.End() - p.Grid.End())
	bound := hooked(ctx, r.q.Bind(series), &p.raised, r.memory.charge)
	var sums []*parser.BinaryExpr
	if r.marks != nil || r.q.NeedsSamples { // Nothing else has a mark of "reset".
		sums = markedSums(r.q.Query, bound) // first, since the calls that are added next would shift the numbers of the sites
	}
	marking(bound, r.marks)
	for _, sum := range sums {
		guardCollisions(sum)
	}
	joiningInfos(bound, r.q.Query, r.req.scope.IsSeveral())
	stmt.Expr = countingValues(bound, p.madeLabels, r.memory.charge)
	if r.finishesSums() || awkward(p.histograms) {
		summing(stmt.Expr, p.cancellation)
	}
	stmt.Expr = withLeanRanks(withStoppableReplacing(ctx, stmt.Expr))
	if r.req.scope.IsSeveral() {
		stmt.Expr = withSortedLimits(stmt.Expr, r.req.Step > 0)
	}
	stmt.End, stmt.Interval = time.UnixMilli(end), time.Duration(r.req.Step)*time.Millisecond
	return query.Exec(ctx)
}

// withStaleMarkers ends each run of s's points with a stale marker, so that the engine does not look back over a gap.
func withStaleMarkers(s promql.Series, g leaf.Grid) promql.Series {
	if n := len(s.Floats); len(s.Histograms) == 0 && n > 0 && s.Floats[0].T == g.At(g.N-n) {
		return s // It has every step from its first on.
	}
	floats, histograms := s.Floats, s.Histograms
	s.Floats = make([]promql.FPoint, 0, len(floats)+1)
	for i, live := 0, false; i < g.N && (live || len(floats)+len(histograms) > 0); i++ {
		switch t := g.At(i); {
		case len(floats) > 0 && floats[0].T == t:
			s.Floats = append(s.Floats, floats[0])
			floats = floats[1:]
			live = true
		case len(histograms) > 0 && histograms[0].T == t:
			histograms, live = histograms[1:], true
		case live:
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: partial.Absent()})
			live = false
		}
	}
	return s
}

func engineError(ctx context.Context, err error) error {
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); ok {
		return fault.Limit("%w", err)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
