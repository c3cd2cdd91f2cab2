package partial

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

var (
	// ErrBound means that a sketch cannot answer within its bound. Take the exact path.
	ErrBound = errors.New("a sketch cannot keep its error bound here")
	// ErrSameLabelset is the evaluation error, in Prometheus' words, for two series that have a
	// value at one step and the same labels once their names are dropped.
	ErrSameLabelset = errors.New("vector cannot contain metrics with the same labelset")
)

// Result is a finished table. It shares no mutable memory with the table.
type Result struct {
	// Matrix has the series with any value, ordered by labels. For topk and bottomk at an instant
	// it is ordered by group, and then best first. The points of leaf.Samples have their own times, and include stale markers.
	Matrix promql.Matrix
	// Window, if set, is in the place of Matrix. Only Replies that Keep give one.
	Window *Window
	// Bands are set for a quantile, by Replies that were told to Remember.
	Bands *Bands
	// Notes have Prometheus' texts. Locate gives them positions.
	Notes annotations.Annotations
	// ErrorBound is the relative error of a sketch, or 0 if the result is exact.
	ErrorBound float64
	// MayCollide means that the result does not count, since it may hide an ErrSameLabelset. Ask for the series
	// as they are just after their names are dropped.
	MayCollide bool

	groups int // that the nodes had, if they left some out
	rests  int // the series of Matrix that are no groups
	traits sumTraits
}

// Len returns about how many groups r has, or would have if the nodes had left none out.
func (r *Result) Len() int {
	if r.Window != nil {
		return r.Window.groups
	}
	return max(len(r.Matrix)-r.rests, r.groups)
}

// Annotations returns r's Notes.
func (r *Result) Annotations() annotations.Annotations { return r.Notes }

// Floats reports whether r has only floats, none of its series has any of some labels, and, if ones is set, every value is 1.
func (r *Result) Floats(without []string, ones bool) bool {
	if r.Window != nil {
		return (len(without) == 0 && !ones) || r.Window.All(func(lset labels.Labels, v []float64) bool {
			return !slices.ContainsFunc(without, lset.Has) && (!ones || !slices.ContainsFunc(v, func(x float64) bool { return x != 1 && !IsAbsent(x) }))
		})
	}
	return !slices.ContainsFunc(r.Matrix, func(s promql.Series) bool {
		return len(s.Histograms) > 0 || slices.ContainsFunc(without, s.Metric.Has) ||
			(ones && slices.ContainsFunc(s.Floats, func(p promql.FPoint) bool { return p.F != 1 }))
	})
}

// Spread puts the series of r's Window, if it has one, in its Matrix, and returns that.
func (r *Result) Spread() promql.Matrix {
	if r.Window != nil {
		r.Matrix = r.Window.Matrix(r.Window.Grid.Start)
		r.rests = max(len(r.Matrix)-r.Window.groups, 0)
		r.traits |= sumTraits(r.Window.traits.Load())
		r.Window = nil
	}
	return r.Matrix
}

// Finish computes the result, and leaves the table as it is.
func (t *Table) Finish() (Result, error) {
	f := finisher{leaf: t.leaf, grid: t.grid, withRests: t.hasRests()}
	f.Matrix = make(promql.Matrix, 0, len(t.groups))
	if err := f.checkParam(); err != nil {
		return Result{}, err
	}
	order := make([]*group, len(t.groups))
	for i := range order {
		order[i] = &t.groups[i]
	}
	slices.SortFunc(order, func(a, b *group) int { return labels.Compare(a.labels, b.labels) })
	for _, g := range order {
		if err := f.group(t, g); err != nil {
			return Result{}, err
		}
	}
	return f.conclude(t)
}

// conclude returns the result once every group of t is finished.
func (f *finisher) conclude(t *Table) (Result, error) {
	f.MayCollide = t.MayCollide()
	if f.sieve != nil && f.sieve.missed.Load() {
		return Result{}, ErrBand
	}
	if f.ErrorBound > 0 && !t.leaf.Sketch {
		return Result{}, ErrBound
	}
	if ranks(t.leaf) && t.grid.N > 1 {
		slices.SortFunc(f.Matrix, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	}
	return f.Result, nil
}

func ranks(l *leaf.Leaf) bool { return l.Op == leaf.TopK || l.Op == leaf.BottomK }

type finisher struct {
	Result
	leaf      *leaf.Leaf
	grid      leaf.Grid
	withRests bool

	ranked  Table // numbers the series of topk as Matrix does
	entries []entry
	values  []float64

	// Only Replies sets these.
	sieve    *Sieve
	tally    Tally
	capacity []promql.FPoint // empty, with capacity for the next points
	charge   func(bytes int) error
	largest  int // the bytes of the largest group of a quantile so far
}

func (f *finisher) annotate(text string) {
	if _, ok := f.Notes[text]; !ok {
		f.Notes.Add(&annotation{text: text})
	}
}

func (f *finisher) annotateGroup(text string) { f.Notes.Add(&annotation{text: text, ofGroup: true}) }

func (f *finisher) checkParam() error {
	switch p := f.leaf.Param; f.leaf.Op {
	case leaf.Quantile:
		if _, invalid := invalidQuantile(p); invalid {
			f.annotateGroup(annotations.NewInvalidQuantileWarning(p, posrange.PositionRange{}).Error())
		}
	case leaf.TopK, leaf.BottomK:
		// Both texts are the engine's.
		if math.IsNaN(p) {
			return errors.New("Parameter value is NaN") //nolint:staticcheck // see above
		}
		if p >= math.Nextafter(math.MaxInt64, 0) {
			return fmt.Errorf("Scalar value %v overflows int64", p) //nolint:staticcheck // see above
		}
	}
	return nil
}

func (f *finisher) group(t *Table, g *group) error {
	c := g.open
	if g.packed != nil {
		c = t.decodePacked(g, 0, t.grid.N)
		defer c.release()
	}
	if c == nil {
		return nil
	}
	return f.cells(g.labels, c)
}

func (f *finisher) cells(lset labels.Labels, c *cells) error {
	if err := f.notes(c.notes); err != nil {
		return err
	}
	var err error
	s := promql.Series{Metric: lset}
	switch f.leaf.Op {
	case leaf.TopK, leaf.BottomK:
		return f.rankings(c)
	case leaf.Quantile:
		s.Floats, err = f.quantiles(lset, c)
	case leaf.Distinct:
		s.Floats = f.distinct(c.members)
	case leaf.Samples:
		s, err = f.samples(c)
		s.Metric = lset
	default:
		s.Floats = f.rows(c)
		f.traits |= traitsOf(f.leaf, c.rows.v, f.withRests)
		s.Histograms, err = f.histograms(c)
	}
	if len(s.Floats)+len(s.Histograms) > 0 {
		f.Matrix = append(f.Matrix, s)
	}
	if err == nil && f.withRests {
		return f.appendRests(lset, c)
	}
	return err
}

func (f *finisher) notes(ns notes) error {
	for _, n := range ns {
		switch n.text {
		case noteCollision:
			return ErrSameLabelset
		case noteIgnored:
			if op := f.leaf.Op; (op != leaf.TopK && op != leaf.BottomK) || f.leaf.Param >= 1 {
				f.annotateGroup(annotations.NewHistogramIgnoredInAggregationInfo(op.String(), posrange.PositionRange{}).Error())
			}
		default:
			f.annotate(n.text)
		}
	}
	return nil
}

func (f *finisher) rows(c *cells) []promql.FPoint {
	op := rowOpOf(f.leaf.Op)
	lo, hi := trim(c.rows.v, op.width)
	if lo == hi {
		return nil
	}
	points := slices.Grow(f.capacity, hi-lo)
	switch t, rows := f.grid.At(c.rows.lo+lo), c.rows.v[lo*op.width:hi*op.width]; {
	case len(c.objects.v) == 0 && op.width == 1:
		points = appendPoints(points, t, f.grid.Step, rows, 1, firstNumber)
	case len(c.objects.v) == 0 && f.leaf.Op == leaf.Sum:
		points = appendPoints(points, t, f.grid.Step, rows, sumWidth, sumValue)
	default:
		points = slices.DeleteFunc(appendPoints(points, t, f.grid.Step, rows, op.width, op.value), func(p promql.FPoint) bool {
			return len(c.objects.v) > 0 && c.histogramAt(f.grid.Search(p.T)) != nil
		})
	}
	f.capacity = points[len(points):]
	return slices.Clip(points)
}

// appendPoints is small enough to be inlined, and value with it.
func appendPoints(points []promql.FPoint, t, step int64, rows []float64, w int, value func([]float64) float64) []promql.FPoint {
	for ; len(rows) >= w; rows, t = rows[w:], t+step {
		if math.Float64bits(rows[0]) != absentBits {
			points = append(points, promql.FPoint{T: t, F: value(rows)})
		}
	}
	return points
}

func (f *finisher) histograms(c *cells) (points []promql.HPoint, err error) {
	var nowhere posrange.PositionRange
	for i, obj := range c.objects.v {
		if obj == nil {
			continue
		}
		s, step := obj.(*histogramSum), c.objects.lo+i
		if s.flags&malformed != 0 {
			return nil, errBuckets
		}
		// Which of a group's faults the engine reports depends on the order of its series. We report each.
		if s.flags&incompatible != 0 {
			f.annotateGroup(annotations.NewMixedExponentialCustomHistogramsWarning(tenant.Metric(cmp.Or(s.metric, f.metricName())), nowhere).Error())
		} else if s.flags&reconciled != 0 {
			f.annotateGroup(annotations.NewMismatchedCustomBucketsHistogramsInfo(nowhere, annotations.HistogramAgg).Error())
		}
		mixed := c.rowAt(step, rowWidth(f.leaf.Op)) != nil
		if mixed {
			f.annotateGroup(annotations.NewMixedFloatsHistogramsAggWarning(nowhere).Error())
		}
		if mixed || s.flags&incompatible != 0 {
			continue
		}
		if s.flags&sawReset != 0 && s.flags&sawNoReset != 0 {
			f.annotateGroup(annotations.NewHistogramCounterResetCollisionWarning(nowhere, annotations.HistogramAgg).Error())
		}
		h, err := s.value(f.leaf.Op)
		if err != nil {
			return nil, fmt.Errorf("summing native histograms: %w", err)
		}
		points = append(points, promql.HPoint{T: f.grid.At(step), H: h})
	}
	return points, nil
}

// metricName is the name that the aggregation's input series have.
func (f *finisher) metricName() string {
	if f.leaf.DropName {
		return ""
	}
	return f.leaf.Metric()
}

func (f *finisher) quantiles(group labels.Labels, c *cells) (_ []promql.FPoint, err error) {
	bands, points := f.sieve.bandsOf(group), make([]promql.FPoint, 0, len(c.objects.v))
	for i, obj := range c.objects.v {
		if obj == nil {
			continue
		}
		var v, bound float64
		d, step := obj.(*distribution), c.objects.lo+i
		if f.Bands != nil {
			f.Bands.note(group, f.grid.At(step), f.leaf.Param, d, bandAt(bands, step), &f.values)
		}
		if bandAt(bands, step) != everything() {
			v = f.quantileInBand(d, bands, step)
		} else if v, bound, err = d.quantile(f.leaf.Param, &f.values); err != nil {
			return nil, err
		}
		f.ErrorBound = max(f.ErrorBound, bound)
		points = append(points, promql.FPoint{T: f.grid.At(step), F: v})
	}
	return points, nil
}

func (f *finisher) rankings(c *cells) error {
	for i, obj := range c.objects.v {
		if obj == nil {
			continue
		}
		at := f.grid.At(c.objects.lo + i)
		f.entries = obj.(*ranking).bestFirst(f.leaf.Op, f.entries)
		for _, e := range f.entries {
			n := f.ranked.Group(e.series)
			if n == len(f.Matrix) {
				f.Matrix = append(f.Matrix, promql.Series{Metric: e.series})
			}
			s := &f.Matrix[n]
			if len(s.Floats) > 0 && s.Floats[len(s.Floats)-1].T == at {
				return ErrSameLabelset
			}
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: e.v})
		}
	}
	return nil
}
