package otlp

import (
	"iter"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// What a collector's Prometheus receiver makes of a scrape. It may cut one into several requests.

// The last of the attributes that the receiver gives every target, by its version.
const urlScheme, httpScheme = "url.scheme", "http.scheme"

// isScraped reports whether a resource has what the receiver gives every target.
func isScraped(resource pcommon.Map) bool {
	return has(resource, urlScheme) || has(resource, httpScheme)
}

// ofSDKs are the beginnings of the names by which OpenTelemetry's SDKs describe a process in target_info. Collectors spell their
// own with dots, so few of those are here. They name stored series, so they must never change.
var ofSDKs = []string{
	"telemetry_", "process_", "os_", "service_version", "service_name", "service_instance_id", "host_name", "host_arch", "host_id", "container_id",
	"telemetry.", "process.", "service.version",
}

func isSDKs(name string, _ pcommon.Value) bool {
	return slices.ContainsFunc(ofSDKs, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func hasSDKs(resource pcommon.Map) bool {
	for name, value := range resource.All() {
		if isSDKs(name, value) {
			return true
		}
	}
	return false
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
	for m, p := range pointsOf(resource) {
		if !isReport(m) && !p.Flags().NoRecordedValue() {
			return true
		}
	}
	return timeOfUp(resource) != 0
}

// withMarkers returns the digests of the scraped loopback resources that have a stale marker, as the first failure after a good scrape does.
func withMarkers(all pmetric.Metrics) map[string]bool {
	found := map[string]bool{}
	for _, resource := range all.ResourceMetrics().All() {
		if attributes := resource.Resource().Attributes(); isLocalTarget(attributes) {
			for _, p := range pointsOf(resource) {
				if p.Flags().NoRecordedValue() {
					found[digest(attributes)] = true
					break
				}
			}
		}
	}
	return found
}

func isLocalTarget(resource pcommon.Map) bool {
	return isScraped(resource) && isLoopback(text(resource, serviceInstance)) && resource.Len() <= maxAttributes
}

// timeOfScrape returns that of a report or a stale marker, or 0. Other samples may have times of their own.
func timeOfScrape(resource pmetric.ResourceMetrics) pcommon.Timestamp {
	for m, p := range pointsOf(resource) {
		if isReport(m) || p.Flags().NoRecordedValue() {
			return p.Timestamp()
		}
	}
	return 0
}

func pointsOf(resource pmetric.ResourceMetrics) iter.Seq2[pmetric.Metric, point] {
	return func(yield func(pmetric.Metric, point) bool) {
		for _, scope := range resource.ScopeMetrics().All() {
			for _, m := range scope.Metrics().All() {
				if !eachPoint(m, yield) {
					return
				}
			}
		}
	}
}

func eachPoint(m pmetric.Metric, yield func(pmetric.Metric, point) bool) bool {
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		return yieldAll(m, m.Gauge().DataPoints().All(), yield)
	case pmetric.MetricTypeSum:
		return yieldAll(m, m.Sum().DataPoints().All(), yield)
	case pmetric.MetricTypeHistogram:
		return yieldAll(m, m.Histogram().DataPoints().All(), yield)
	case pmetric.MetricTypeExponentialHistogram:
		return yieldAll(m, m.ExponentialHistogram().DataPoints().All(), yield)
	case pmetric.MetricTypeSummary:
		return yieldAll(m, m.Summary().DataPoints().All(), yield)
	case pmetric.MetricTypeEmpty:
	}
	return true
}

func yieldAll[P point](m pmetric.Metric, points iter.Seq2[int, P], yield func(pmetric.Metric, point) bool) bool {
	for _, p := range points {
		if !yield(m, p) {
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
