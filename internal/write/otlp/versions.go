package otlp

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// dropOvertakenMarkers removes each stale marker for which another version of its scope has a point at the same time, and
// counts them. A collector sends both when it scrapes a target that has been upgraded, and the series goes on.
func dropOvertakenMarkers(all pmetric.Metrics) (dropped int) {
	versions, several := map[string]string{}, map[string]bool{}
	for _, resource := range all.ResourceMetrics().All() {
		for _, metrics := range resource.ScopeMetrics().All() {
			name := metrics.Scope().Name()
			version := metrics.Scope().Version()
			if before, ok := versions[name]; ok && before != version {
				several[name] = true
			}
			versions[name] = version
		}
	}
	if len(several) == 0 {
		return 0
	}
	type key struct {
		metric uint64
		at     int64
	}
	removeIf := func(remove func(k key, p point) bool) {
		for _, resource := range all.ResourceMetrics().All() {
			of := xxhash.Sum64String(digest(resource.Resource().Attributes()))
			for _, metrics := range resource.ScopeMetrics().All() {
				if several[metrics.Scope().Name()] {
					_, kin := (&scope{InstrumentationScope: metrics.Scope()}).ids()
					for _, m := range metrics.Metrics().All() {
						id := metricID(of^kin, m)
						removePoints(m, func(p point) bool { return remove(key{id, int64(p.Timestamp())}, p) })
					}
				}
			}
		}
	}
	// Only the few points at a marker's time need their attributes read.
	overtaken := map[key]map[string]bool{}
	removeIf(func(k key, p point) bool {
		if p.Flags().NoRecordedValue() {
			overtaken[k] = nil
		}
		return false
	})
	if len(overtaken) == 0 {
		return 0
	}
	removeIf(func(k key, p point) bool {
		if points, marked := overtaken[k]; marked && !p.Flags().NoRecordedValue() && checkPoint(p) == nil {
			if points == nil {
				overtaken[k] = map[string]bool{}
			}
			overtaken[k][seriesOf(p)] = true
		}
		return false
	})
	removeIf(func(k key, p point) bool {
		drop := p.Flags().NoRecordedValue() && overtaken[k] != nil && overtaken[k][seriesOf(p)]
		if drop {
			dropped++
		}
		return drop
	})
	return dropped
}

// seriesOf is equal for two points of a metric that become the same series.
func seriesOf(p point) string {
	var bounds []float64
	switch p := p.(type) {
	case pmetric.HistogramDataPoint:
		bounds = p.ExplicitBounds().AsRaw()
	case pmetric.SummaryDataPoint:
		for _, q := range p.QuantileValues().All() {
			bounds = append(bounds, q.Quantile())
		}
	}
	return fmt.Sprint(digest(p.Attributes()), bounds)
}

func removePoints(m pmetric.Metric, remove func(point) bool) {
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		m.Gauge().DataPoints().RemoveIf(func(p pmetric.NumberDataPoint) bool { return remove(p) })
	case pmetric.MetricTypeSum:
		m.Sum().DataPoints().RemoveIf(func(p pmetric.NumberDataPoint) bool { return remove(p) })
	case pmetric.MetricTypeExponentialHistogram:
		m.ExponentialHistogram().DataPoints().RemoveIf(func(p pmetric.ExponentialHistogramDataPoint) bool { return remove(p) })
	case pmetric.MetricTypeHistogram:
		m.Histogram().DataPoints().RemoveIf(func(p pmetric.HistogramDataPoint) bool { return remove(p) })
	case pmetric.MetricTypeSummary:
		m.Summary().DataPoints().RemoveIf(func(p pmetric.SummaryDataPoint) bool { return remove(p) })
	case pmetric.MetricTypeEmpty:
	}
}
