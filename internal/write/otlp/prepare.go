package otlp

import (
	"fmt"
	"math"

	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// prepare readies a resource for the translator, which would merge streams that differ, and make up a time or a value
// for a point that lacks one. It removes such points, and describes the first.
func prepare(resource pmetric.ResourceMetrics) (invalid error) {
	var o origin
	o.job, o.instance = identify(resource.Resource().Attributes())
	for _, scope := range resource.ScopeMetrics().All() {
		for _, metric := range scope.Metrics().All() {
			o.own = ""
			var lacks string
			switch metric.Type() {
			case pmetric.MetricTypeGauge:
				lacks = preparePoints(metric.Gauge().DataPoints().RemoveIf, o)
			case pmetric.MetricTypeSum:
				lacks = preparePoints(metric.Sum().DataPoints().RemoveIf, o)
			case pmetric.MetricTypeExponentialHistogram:
				lacks = preparePoints(metric.ExponentialHistogram().DataPoints().RemoveIf, o)
			case pmetric.MetricTypeHistogram:
				o.own = model.BucketLabel
				lacks = preparePoints(metric.Histogram().DataPoints().RemoveIf, o)
			case pmetric.MetricTypeSummary:
				o.own = model.QuantileLabel
				lacks = preparePoints(metric.Summary().DataPoints().RemoveIf, o)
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
	Attributes() pcommon.Map
}

// preparePoints returns what a removed point lacked, if there was one.
func preparePoints[P point](removeIf func(func(P) bool), o origin) (lacks string) {
	removeIf(func(p P) bool {
		if t := p.Timestamp(); t == 0 || t > math.MaxInt64 {
			lacks = "valid timestamp"
			return true
		}
		if n, ok := any(p).(pmetric.NumberDataPoint); ok && n.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !n.Flags().NoRecordedValue() {
			lacks = "value"
			return true
		}
		o.distinguish(p.Attributes())
		return false
	})
	return lacks
}
