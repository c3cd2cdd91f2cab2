package otlp

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/bits"
	"net"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/wire"
)

const (
	serviceName, serviceNamespace, serviceInstance = "service.name", "service.namespace", "service.instance.id"

	// digestBytes makes a clash among a million resources of one job and host name unlikely: 3 in 100 million.
	digestBytes = 8

	golden = 0x9e3779b97f4a7c15
)

// identify gives a resource an instance id, unless it has a usable one or nothing but its job to tell it by. It returns
// the job and instance labels that the translator will set. The id names stored series, so it must never change.
func identify(resource pcommon.Map) (job, instance string) {
	job, instance = text(resource, serviceName), text(resource, serviceInstance)
	others := resource.Len()
	if _, ok := resource.Get(serviceName); ok {
		if others--; has(resource, serviceNamespace) {
			job, others = text(resource, serviceNamespace)+"/"+job, others-1
		}
	}
	if has(resource, serviceInstance) {
		others--
	}
	if others == 0 || instance != "" && !isLoopback(instance) {
		return job, instance
	}
	place := cmp.Or(text(resource, "k8s.pod.name"), text(resource, "container.name"), text(resource, "host.name"),
		text(resource, "k8s.node.name"), text(resource, "container.id"), text(resource, "host.id"))
	if instance != "" && place == "" {
		return job, instance
	}
	if instance = digest(resource); place != "" {
		instance = place + "-" + instance
	}
	resource.PutStr(serviceInstance, instance)
	return job, instance
}

// isLoopback reports whether id is an address that every machine has. A collector that scrapes its own machine sends one.
func isLoopback(id string) bool {
	host, _, err := net.SplitHostPort(id)
	if err != nil { // it has no port
		host = strings.Trim(id, "[]")
	}
	ip := net.ParseIP(host)
	return strings.EqualFold(host, "localhost") || ip.IsLoopback() || ip.IsUnspecified()
}

// digest depends on every attribute, and not on their order.
func digest(attributes pcommon.Map) string {
	pairs := make([]string, 0, attributes.Len())
	for name, value := range attributes.All() {
		pairs = append(pairs, name+"\x00"+value.AsString())
	}
	slices.Sort(pairs)
	sum := sha256.Sum256(wire.AppendStrings(nil, pairs))
	return hex.EncodeToString(sum[:digestBytes])
}

func has(attributes pcommon.Map, name string) bool {
	_, ok := attributes.Get(name)
	return ok
}

func text(attributes pcommon.Map, name string) string {
	if value, ok := attributes.Get(name); ok {
		return value.AsString()
	}
	return ""
}

// stream is what OpenTelemetry tells a data point from others by, of which the translator drops a part: the scope, the
// spelling of the metric's name and of the attributes, and the process. Two streams would then share a series. They may come
// in different requests, so the series' shard decides: the first to write it keeps its labels, and any other's gets more.
type stream struct {
	scope pcommon.InstrumentationScope
	id    uint64 // a hash of all but the resource, the attributes' values and start. It names stored series, so it must never change.
	start int64  // as in batch.Sender
}

func (s *stream) sender() uint32 { return max(uint32(s.id)&^1, 2) }

// setApart adds the labels that tell the stream's series from those of the first.
func (s *stream) setApart(b *labels.Builder) {
	for key, value := range s.scope.Attributes().All() {
		b.Set(model.EscapeName("otel_scope_"+key, model.UnderscoreEscaping), value.AsString())
	}
	b.Set("otel_scope_name", s.scope.Name()).Set("otel_scope_version", s.scope.Version())
	b.Set("otel_stream", fmt.Sprintf("%016x", s.id^uint64(s.start)*golden))
}

func scopeID(s pcommon.InstrumentationScope) uint64 {
	return xxhash.Sum64String(s.Name() + "\xff" + s.Version() + "\xff" + digest(s.Attributes()))
}

func metricID(scope uint64, m pmetric.Metric) uint64 {
	return ((scope^xxhash.Sum64String(m.Name()))*golden^xxhash.Sum64String(m.Unit()))*golden + uint64(m.Type())
}

// streamID does not depend on the order of the attributes.
func streamID(metric uint64, attributes pcommon.Map) uint64 {
	for key, value := range attributes.All() {
		metric += xxhash.Sum64String(key) * (2*uint64(value.Type()) + 1)
	}
	return bits.RotateLeft64(metric*golden, 32)
}

// origin is what a metric's points take from their surroundings.
type origin struct {
	job, instance string
	own           string // the label that the translator sets for this type of metric, if any
	// unnamed says that the sender has not named its process, so others may have the same resource.
	unnamed bool
	// counts says that the metric's points are counted from their start times. A gauge's may be anything.
	counts bool
	stream stream // with the id of the metric
}

// distinguish changes a point's attributes so that the translator drops nothing that tells it from another.
func (o *origin) distinguish(attributes pcommon.Map) {
	for _, l := range [...][2]string{{model.JobLabel, o.job}, {model.InstanceLabel, o.instance}} {
		if name, set := l[0], l[1]; set != "" && text(attributes, name) != set {
			setAside(attributes, name)
		}
	}
	setAside(attributes, model.MetricNameLabel)
	if o.own != "" {
		setAside(attributes, o.own)
	}
}

// setAside renames an attribute as Prometheus renames a scraped label that clashes with its target's.
func setAside(attributes pcommon.Map, name string) {
	if value := text(attributes, name); value != "" {
		attributes.Remove(name)
		for name = model.ExportedLabelPrefix + name; has(attributes, name); {
			name = model.ExportedLabelPrefix + name
		}
		attributes.PutStr(name, value)
	}
}
