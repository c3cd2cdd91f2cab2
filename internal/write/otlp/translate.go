package otlp

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
)

// usualItems is the most samples that get room before their memory is charged. A collector sends 8,192 points at a time.
const usualItems = 1 << 15

// translate gives the request the samples of all, which it uses up. It returns the first reason for leaving a point out.
func (a *appender) translate(ctx context.Context, all pmetric.Metrics) (first error) {
	a.points = make([]point, 0, all.DataPointCount())
	a.items = make([]item, 0, min(countSamples(all), usualItems))
	for i, resource := range all.ResourceMetrics().All() {
		if ctx.Err() != nil || a.req.Full() {
			break
		}
		first = cmp.Or(first, a.addResource(ctx, resource, a.inherited[i]))
	}
	a.finish()
	return first
}

// countSamples is exact for most requests. It leaves out quantiles.
func countSamples(all pmetric.Metrics) int {
	n := all.DataPointCount() + all.ResourceMetrics().Len()
	for _, resource := range all.ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			for _, m := range scope.Metrics().All() {
				if m.Type() != pmetric.MetricTypeHistogram {
					continue
				}
				for _, p := range m.Histogram().DataPoints().All() {
					n += p.ExplicitBounds().Len() + 2
				}
			}
		}
	}
	return n
}

func (a *appender) addResource(ctx context.Context, from pmetric.ResourceMetrics, inherited labelList) (invalid error) {
	r := identify(from.Resource().Attributes())
	r.inherit(inherited)
	a.numberSender(r)
	a.keyResource(r)
	badAttributes := checkAttributes(r.attributes)
	if badAttributes != nil {
		invalid = fmt.Errorf("a resource gets no target_info: %w", badAttributes)
	}
	firstPoint, firstItem := len(a.points), len(a.items)
	for _, metrics := range from.ScopeMetrics().All() {
		invalid = cmp.Or(invalid, a.addScope(ctx, metrics, r))
	}
	if badAttributes == nil && r.hasInfo() {
		a.infos = append(a.infos, info{resource: r, from: firstPoint, to: len(a.points)})
	}
	// Only now is the start of the process known. With it in the key, a series is new to this gateway after a rollback too.
	for i := firstItem; i < len(a.items); i++ {
		if it := &a.items[i]; it.point.mayBeUpgraded(r.countStart, it.t) {
			it.key = it.key.With(uint64(r.countStart))
		}
	}
	return invalid
}

func (a *appender) addScope(ctx context.Context, from pmetric.ScopeMetrics, r *resource) (invalid error) {
	s, err := describeScope(from, r)
	if err != nil {
		return err
	}
	a.keyScope(s)
	for _, m := range from.Metrics().All() {
		if a.req.Full() {
			break
		}
		invalid = cmp.Or(invalid, a.addMetric(ctx, m, s))
	}
	return invalid
}

func (a *appender) addMetric(ctx context.Context, from pmetric.Metric, s *scope) (err error) {
	if err := checkMetric(from); err != nil {
		return err
	}
	m := describeMetric(from, s)
	if m.names, err = a.names.of(from); err != nil {
		return err
	}
	a.keyMetric(m)
	had := len(a.points)
	switch from.Type() {
	case pmetric.MetricTypeGauge:
		err = a.addNumbers(from.Gauge().DataPoints(), m)
	case pmetric.MetricTypeSum:
		err = a.addNumbers(from.Sum().DataPoints(), m)
	case pmetric.MetricTypeHistogram:
		err = a.addHistograms(from.Histogram().DataPoints(), m)
	case pmetric.MetricTypeExponentialHistogram:
		err = a.addExponentials(ctx, from.ExponentialHistogram().DataPoints(), m)
	case pmetric.MetricTypeSummary:
		err = a.addSummaries(from.Summary().DataPoints(), m)
	case pmetric.MetricTypeEmpty:
	}
	if len(a.points) > had {
		a.describe(m.names.metadata(from.Description()))
	}
	if err != nil {
		return fmt.Errorf("a data point of metric %.200q %w", from.Name(), err)
	}
	return nil
}

// dataPoint is what the points of every type of metric have.
type dataPoint interface {
	Timestamp() pcommon.Timestamp
	StartTimestamp() pcommon.Timestamp
	Attributes() pcommon.Map
	Flags() pmetric.DataPointFlags
}

// header is a data point without its values.
type header struct {
	start, t   pcommon.Timestamp
	attributes pcommon.Map
	exemplars  []pmetric.Exemplar
	isMarker   bool
	isOne      bool  // it is a number, and that is 1
	invalid    error // what is wrong with its values
}

func headerOf[P dataPoint](p P) header {
	return header{start: p.StartTimestamp(), t: p.Timestamp(), attributes: p.Attributes(), isMarker: p.Flags().NoRecordedValue()}
}

// addPoint returns nil and the reason if the point cannot be stored.
func (a *appender) addPoint(h *header, m *metric) (*point, error) {
	spelling := hashSpelling(h.attributes)
	if err := checkPoint(h); err != nil {
		return nil, err
	}
	a.points = append(a.points, point{
		metric: m, attributes: h.attributes, claim: m.claimOf(h, spelling), spelling: spelling,
		exemplars: h.exemplars, t: int64(h.t) / 1e6, isMarker: h.isMarker,
	})
	p := &a.points[len(a.points)-1]
	m.noteStart(p.claim.Start)
	m.protect(p.attributes)
	p.promoted = a.promotedBy(a.schedule.Index(p.t), m.resource)
	if p.isPromotedUp() { // Its shard then tells when it follows a gap.
		p.claim.Traits |= batch.Located
	}
	a.keyPoint(p)
	return p, nil
}

func (a *appender) addSample(p *point, which part, bound, v float64, h *histogram.Histogram) {
	if p.isMarker && h == nil {
		v = math.Float64frombits(value.StaleNaN)
	}
	it := item{key: p.key, resource: p.resource, point: p, part: which, bound: bound, t: p.t, v: v, h: h}
	if which != wholePart {
		it.key = p.key.With(uint64(which)).With(math.Float64bits(bound))
	}
	it.exemplars = a.assignExemplars(&it)
	a.add(it, p.labelBytes)
}

func (a *appender) addNumbers(points pmetric.NumberDataPointSlice, m *metric) (first error) {
	for _, from := range points.All() {
		v := from.DoubleValue()
		if from.ValueType() == pmetric.NumberDataPointValueTypeInt {
			v = float64(from.IntValue())
		}
		h := headerOf(from)
		h.exemplars = sortedExemplars(from.Exemplars(), h.t)
		h.isOne = v == 1
		if from.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !h.isMarker {
			h.invalid = errNoValue
		}
		p, err := a.addPoint(&h, m)
		if err != nil {
			first = cmp.Or(first, err)
			continue
		}
		a.addSample(p, wholePart, 0, v, nil)
	}
	return first
}

func (a *appender) addHistograms(points pmetric.HistogramDataPointSlice, m *metric) (first error) {
	for _, from := range points.All() {
		h := headerOf(from)
		h.exemplars = sortedExemplars(from.Exemplars(), h.t)
		p, err := a.addPoint(&h, m)
		if err != nil {
			first = cmp.Or(first, err)
			continue
		}
		if from.HasSum() {
			a.addSample(p, sumPart, 0, from.Sum(), nil)
		}
		a.addSample(p, countPart, 0, float64(from.Count()), nil)
		bounds, counts := from.ExplicitBounds(), from.BucketCounts()
		var upToBound uint64
		for i := range min(bounds.Len(), counts.Len()) {
			upToBound += counts.At(i)
			if bound := bounds.At(i); !math.IsInf(bound, 1) {
				a.addSample(p, bucketPart, bound, float64(upToBound), nil)
			}
		}
		a.addSample(p, bucketPart, math.Inf(1), float64(from.Count()), nil)
	}
	return first
}

func (a *appender) addSummaries(points pmetric.SummaryDataPointSlice, m *metric) (first error) {
	for _, from := range points.All() {
		h := headerOf(from)
		p, err := a.addPoint(&h, m)
		if err != nil {
			first = cmp.Or(first, err)
			continue
		}
		a.addSample(p, sumPart, 0, from.Sum(), nil)
		a.addSample(p, countPart, 0, float64(from.Count()), nil)
		for _, q := range from.QuantileValues().All() {
			a.addSample(p, quantilePart, q.Quantile(), q.Value(), nil)
		}
	}
	return first
}
