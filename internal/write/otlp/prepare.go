package otlp

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// prepare readies a resource for the translator, which would merge streams that differ, and make up a time or a value
// for a point that lacks one. It removes such points, and describes the first.
func (a *appender) prepare(resource pmetric.ResourceMetrics) (invalid error) {
	id := text(resource.Resource().Attributes(), serviceInstance)
	o := &origin{unnamed: id == "" || isLoopback(id)}
	o.job, o.instance = identify(resource.Resource().Attributes())
	for _, scope := range resource.ScopeMetrics().All() {
		o.stream.scope = pcommon.NewInstrumentationScope()
		scope.Scope().MoveTo(o.stream.scope)
		within := scopeID(o.stream.scope)
		for _, metric := range scope.Metrics().All() {
			o.own, o.counts, o.stream.id = "", metric.Type() != pmetric.MetricTypeGauge, metricID(within, metric)
			var lacks string
			switch metric.Type() {
			case pmetric.MetricTypeGauge:
				lacks = preparePoints(metric.Gauge().DataPoints().RemoveIf, o, a)
			case pmetric.MetricTypeSum:
				lacks = preparePoints(metric.Sum().DataPoints().RemoveIf, o, a)
			case pmetric.MetricTypeExponentialHistogram:
				lacks = preparePoints(metric.ExponentialHistogram().DataPoints().RemoveIf, o, a)
			case pmetric.MetricTypeHistogram:
				o.own = model.BucketLabel
				lacks = preparePoints(metric.Histogram().DataPoints().RemoveIf, o, a)
			case pmetric.MetricTypeSummary:
				o.own = model.QuantileLabel
				lacks = preparePoints(metric.Summary().DataPoints().RemoveIf, o, a)
			case pmetric.MetricTypeEmpty: // the translator rejects it
			}
			if lacks != "" && invalid == nil {
				invalid = fmt.Errorf("a data point of metric %q has no %s", metric.Name(), lacks)
			}
		}
	}
	return invalid
}

type point interface {
	Timestamp() pcommon.Timestamp
	StartTimestamp() pcommon.Timestamp
	SetStartTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
}

// preparePoints returns what a removed point lacked, if there was one.
func preparePoints[P point](removeIf func(func(P) bool), o *origin, a *appender) (lacks string) {
	removeIf(func(p P) bool {
		if t := p.Timestamp(); t == 0 || t > math.MaxInt64 {
			lacks = "valid timestamp"
			return true
		}
		if n, ok := any(p).(pmetric.NumberDataPoint); ok && n.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !n.Flags().NoRecordedValue() {
			lacks = "value"
			return true
		}
		s := o.stream
		if s.id = streamID(s.id, p.Attributes()); o.unnamed && o.counts && p.StartTimestamp() <= p.Timestamp() {
			s.start = int64(p.StartTimestamp())
		}
		// The start time is all that the translator passes on from a point, in milliseconds. So it carries the point's number.
		a.streams = append(a.streams, s)
		p.SetStartTimestamp(pcommon.Timestamp(len(a.streams)) * pcommon.Timestamp(time.Millisecond))
		o.distinguish(p.Attributes())
		return false
	})
	return lacks
}
