package otlp

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/write/route"
)

const golden = 0x9e3779b97f4a7c15

// metric is what the points of one OTLP metric share.
type metric struct {
	*scope
	names      *names
	key        route.Key // of its name, and of its scope's key
	labelBytes int       // about the size of what that covers

	traits  batch.Traits
	isGauge bool
	// reportsScrape says that a collector makes it of every scrape, even a failed one. Such are up and scrape_samples_scraped.
	reportsScrape, isUp bool
	// ownLabel is le or quantile if each point becomes several series, which differ in that label.
	ownLabel string
	// These are hashes of the scope and of the metric's name, unit and type. formerHash is that of releases up to 0.3.0.
	hash, formerHash uint64
}

func describeMetric(from pmetric.Metric, s *scope) *metric {
	m := &metric{scope: s, traits: s.traits, hash: hashMetric(s.hash, from), formerHash: hashMetric(s.former.hash, from)}
	switch from.Type() {
	case pmetric.MetricTypeGauge:
		m.isGauge = true
		m.traits &^= batch.TrueStart // SDKs give a gauge any start, even a new one for each point.
		m.isUp = from.Name() == "up"
		m.reportsScrape = m.traits&batch.Scraped != 0 && isReport(from.Name())
		if m.reportsScrape && (m.isUp || from.Name() == "scrape_duration_seconds") {
			m.traits |= batch.Report
		}
	case pmetric.MetricTypeSum:
		if from.Sum().IsMonotonic() {
			m.traits |= batch.Monotonic
		}
	case pmetric.MetricTypeHistogram:
		m.traits |= batch.Monotonic
		m.ownLabel = model.BucketLabel
	case pmetric.MetricTypeSummary:
		m.traits |= batch.Monotonic
		m.ownLabel = model.QuantileLabel
	case pmetric.MetricTypeExponentialHistogram:
		m.traits |= batch.Monotonic
	case pmetric.MetricTypeEmpty:
	}
	return m
}

func hashMetric(scope uint64, m pmetric.Metric) uint64 {
	return ((scope^xxhash.Sum64String(m.Name()))*golden^xxhash.Sum64String(m.Unit()))*golden + uint64(m.Type())
}

// hashSpelling covers the names and types of attributes, in any order. a.b=1 and a_b="1" become one label.
func hashSpelling(attributes pcommon.Map) (sum uint64) {
	for name, value := range attributes.All() {
		sum += xxhash.Sum64String(name) * (2*uint64(value.Type()) + 1)
	}
	return sum
}

// claimOf returns what a point's shard needs, to tell the point's writer from others.
func (m *metric) claimOf(p *header, spelling uint64) batch.Claim {
	c := batch.Claim{Traits: m.traits}
	if m.mayReportFailure(p) {
		return c
	}
	c.Variant = max(uint32(((m.hash+spelling)^m.variant)*golden>>32), 1)
	if p.start < p.t || (p.start == p.t && !m.isGauge) {
		c.Start = int64(p.start)
	}
	return c
}

// mayReportFailure reports whether a point may be from a failed scrape. Such a resource lacks the attributes of the
// target's target_info, and must not pass for another writer's.
func (m *metric) mayReportFailure(p *header) bool {
	if !m.reportsScrape {
		return false
	}
	return !m.isUp || !p.isOne
}

// isReport reports whether a collector makes a gauge of that name of every scrape.
func isReport(gauge string) bool { return gauge == "up" || strings.HasPrefix(gauge, "scrape_") }

func isOne(p dataPoint) bool {
	number, ok := p.(pmetric.NumberDataPoint)
	return ok && (number.DoubleValue() == 1 || number.IntValue() == 1)
}

// noteStart keeps the earliest start times of the resource.
func (m *metric) noteStart(start int64) {
	if start == 0 {
		return
	}
	m.start = min(cmp.Or(m.start, start), start)
	if !m.isGauge {
		m.countStart = min(cmp.Or(m.countStart, start), start)
	}
}
