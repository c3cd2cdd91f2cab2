package otlp

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/route"
)

const golden = 0x9e3779b97f4a7c15

// stream is what OpenTelemetry tells a data point from others by, of which the translator drops a part: the scope, the
// spelling of the metric's name and of the attributes, and the process. Two streams would then share a series. They may come
// in different requests, so the series' shard decides: the first to write it keeps its labels, and any other's gets more.
type stream struct {
	scope   *scope
	id      uint64 // a hash of all but the resource, the attributes' values and start. It names stored series, so it must never change.
	kin     uint64 // the same without the scope's version
	start   int64  // as in batch.Sender
	role    batch.Role
	several bool // the point becomes several series

	translated bool
	t          int64  // of the point, once it is translated
	lead       uint32 // the token of the series that decides for all of the point's
}

func (s *stream) sender() batch.Sender {
	kin := batch.Kin(max(uint32(s.kin)&^1, 2))
	if s.scope.ofCollector {
		kin |= 1
	}
	return batch.Sender{Replica: max(uint32(s.id)&^1, 2), Kin: kin, Role: s.role, Start: s.start}
}

const streamLabel = "otel_stream"

// setApart adds to a series' labels those that tell it from the first stream's.
func (s *stream) setApart(list []labels.Label, d route.Distance) []labels.Label {
	id, own := s.id, s.scope.labels()
	if d == route.OfProcess {
		id ^= uint64(s.start) * golden
	}
	list = slices.DeleteFunc(list, func(l labels.Label) bool {
		_, replaced := own[l.Name]
		return replaced || l.Name == streamLabel
	})
	for name, value := range own {
		if value != "" {
			list = append(list, labels.Label{Name: name, Value: value})
		}
	}
	return append(list, labels.Label{Name: streamLabel, Value: fmt.Sprintf("%016x", id)})
}

type scope struct {
	pcommon.InstrumentationScope
	named map[string]string
	// ofCollector says that it is a part of a collector. Its version is then the collector's, which only observes the data.
	ofCollector bool
}

// takeScope empties from.
func takeScope(from pcommon.InstrumentationScope) *scope {
	s := &scope{InstrumentationScope: pcommon.NewInstrumentationScope()}
	from.MoveTo(s.InstrumentationScope)
	for _, prefix := range [...]string{"github.com/open-telemetry/opentelemetry-collector-contrib/", "go.opentelemetry.io/collector/", "otelcol/"} {
		s.ofCollector = s.ofCollector || strings.HasPrefix(s.Name(), prefix)
	}
	return s
}

// labels returns the scope's labels, or enough of them to be too many.
func (s *scope) labels() map[string]string {
	if s.named == nil {
		s.named = map[string]string{}
		for key, value := range s.Attributes().All() {
			if len(s.named) <= maxAttributes {
				s.named[model.EscapeName("otel_scope_"+key, model.UnderscoreEscaping)] = value.AsString()
			}
		}
		s.named["otel_scope_name"], s.named["otel_scope_version"] = s.Name(), s.Version()
	}
	return s.named
}

// ids returns a hash of the scope, and one without its version.
func (s *scope) ids() (id, kin uint64) {
	attributes := digest(s.Attributes())
	return xxhash.Sum64String(s.Name() + "\xff" + s.Version() + "\xff" + attributes), xxhash.Sum64String(s.Name() + "\xff\xff" + attributes)
}

func metricID(scope uint64, m pmetric.Metric) uint64 {
	return ((scope^xxhash.Sum64String(m.Name()))*golden^xxhash.Sum64String(m.Unit()))*golden + uint64(m.Type())
}

// addAttributes turns a metric's ids into a point's. Those do not depend on the order of the attributes.
func (s *stream) addAttributes(attributes pcommon.Map) {
	var sum uint64
	for key, value := range attributes.All() {
		sum += xxhash.Sum64String(key) * (2*uint64(value.Type()) + 1)
	}
	s.id, s.kin = bits.RotateLeft64((s.id+sum)*golden, 32), bits.RotateLeft64((s.kin+sum)*golden, 32)
}

// process is what a resource says of the process that it comes from.
type process struct {
	// unnamed says that the sender has not named it, so others may have the same resource.
	unnamed bool
	// sdk says that the points come from the process itself, so that no other observer gives them another start.
	sdk bool
	// mark is a negative hash of the resource if its instance leaves attributes out that may tell it from another, or else 0.
	mark int64
	// failed says that the resource has no report of a scrape that has worked.
	failed bool
}

func processOf(resource pmetric.ResourceMetrics) process {
	attributes := resource.Resource().Attributes()
	id := text(attributes, serviceInstance)
	if !isLoopback(id) {
		return process{unnamed: id == "", sdk: has(attributes, "telemetry.sdk.name") && !isScraped(attributes)}
	}
	p := process{unnamed: true, failed: isScraped(attributes) && timeOfUp(resource) == 0}
	if placeOf(attributes) == "" || (isScraped(attributes) && hasSDKs(attributes)) {
		p.mark = int64(xxhash.Sum64String(digest(attributes)) | 1<<63)
	}
	return p
}

// startOf returns what tells a point's process from others that write the same series.
func (pr process) startOf(m pmetric.Metric, p point) (batch.Role, int64) {
	start, gauge := int64(p.StartTimestamp()), m.Type() == pmetric.MetricTypeGauge
	if p.StartTimestamp() > p.Timestamp() || (p.StartTimestamp() == p.Timestamp() && (gauge || !pr.unnamed)) {
		start = 0
	}
	switch {
	case pr.failed && isReport(m):
		return batch.Fails, pr.mark
	case pr.mark != 0 && start == 0:
		return batch.Marked, pr.mark
	case start == 0, pr.unnamed && !gauge:
		return batch.Counts, start
	case pr.sdk && !gauge:
		return batch.Spans, start
	case pr.unnamed, pr.sdk:
		return batch.Repeats, start
	case gauge, m.Type() == pmetric.MetricTypeSum && !m.Sum().IsMonotonic():
		return batch.Counts, 0 // Two observers of one thing look the same as two things.
	}
	return batch.Rises, start
}
