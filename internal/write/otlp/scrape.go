package otlp

import (
	"iter"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// What a collector's Prometheus receiver makes of a scrape. It may cut one into several requests.

// isScraped reports whether a resource has what the receiver gives every target.
func isScraped(resource pcommon.Map) bool {
	return has(resource, "url.scheme") || has(resource, "http.scheme")
}

// isReport reports whether a metric is one that the receiver makes of every scrape.
func isReport(m pmetric.Metric) bool {
	return m.Type() == pmetric.MetricTypeGauge && (m.Name() == "up" || strings.HasPrefix(m.Name(), "scrape_"))
}

// timeOfUp returns the time of a resource's report of a scrape that has worked, or 0.
func timeOfUp(resource pmetric.ResourceMetrics) pcommon.Timestamp {
	for _, scope := range resource.ScopeMetrics().All() {
		for _, m := range scope.Metrics().All() {
			if m.Name() == "up" && isReport(m) && m.Gauge().DataPoints().Len() > 0 {
				if p := m.Gauge().DataPoints().At(0); p.DoubleValue() == 1 || p.IntValue() == 1 {
					return p.Timestamp()
				}
				return 0
			}
		}
	}
	return 0
}

// hasScrapedValues reports whether a resource has what no failed scrape gives.
func hasScrapedValues(resource pmetric.ResourceMetrics) bool {
	for _, scope := range resource.ScopeMetrics().All() {
		for _, m := range scope.Metrics().All() {
			if !isReport(m) && !isEnded(m) {
				return true
			}
		}
	}
	return timeOfUp(resource) != 0
}

// isEnded reports whether a metric has only stale markers.
func isEnded(m pmetric.Metric) bool {
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		return allEnded(m.Gauge().DataPoints().All())
	case pmetric.MetricTypeSum:
		return allEnded(m.Sum().DataPoints().All())
	case pmetric.MetricTypeHistogram:
		return allEnded(m.Histogram().DataPoints().All())
	case pmetric.MetricTypeExponentialHistogram:
		return allEnded(m.ExponentialHistogram().DataPoints().All())
	case pmetric.MetricTypeSummary:
		return allEnded(m.Summary().DataPoints().All())
	case pmetric.MetricTypeEmpty:
	}
	return true
}

func allEnded[P interface{ Flags() pmetric.DataPointFlags }](points iter.Seq2[int, P]) bool {
	for _, p := range points {
		if !p.Flags().NoRecordedValue() {
			return false
		}
	}
	return true
}

// endOfReport returns stale markers for the report of a resource's scrape, under another instance.
func endOfReport(resource pmetric.ResourceMetrics, instance string) pmetric.ResourceMetrics {
	end := pmetric.NewResourceMetrics()
	resource.Resource().CopyTo(end.Resource())
	keepOnlyService(end.Resource().Attributes())
	end.Resource().Attributes().PutStr(serviceInstance, instance)
	for _, scope := range resource.ScopeMetrics().All() {
		to := end.ScopeMetrics().AppendEmpty()
		scope.Scope().CopyTo(to.Scope())
		for _, m := range scope.Metrics().All() {
			if !isReport(m) {
				continue
			}
			marker := to.Metrics().AppendEmpty()
			m.CopyTo(marker)
			for _, p := range marker.Gauge().DataPoints().All() {
				p.SetFlags(p.Flags().WithNoRecordedValue(true))
			}
		}
	}
	return end
}
