package otlp

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/wire"
)

const (
	serviceName, serviceNamespace, serviceInstance = "service.name", "service.namespace", "service.instance.id"

	// digestBytes makes a clash among a million resources of one job and host name unlikely: 3 in 100 million.
	digestBytes = 8
)

// identify gives a resource an instance id, unless it has a usable one or nothing but its job to tell it by. It returns
// the job and instance labels that the translator will set. The id names stored series, so it must never change.
func identify(resource pcommon.Map) (job, instance string) {
	job, instance = text(resource, serviceName), text(resource, serviceInstance)
	others := resource.Len()
	if _, ok := resource.Get(serviceName); ok {
		others--
		if has(resource, serviceNamespace) {
			job, others = text(resource, serviceNamespace)+"/"+job, others-1
		}
	}
	if has(resource, serviceInstance) {
		others--
	}
	if others == 0 || (instance != "" && !isLoopback(instance)) {
		return job, instance
	}
	place := placeOf(resource)
	if instance != "" && place == "" {
		return job, instance
	}
	naming := resource
	if instance != "" && isScraped(resource) { // A target stays the same through its restarts, and a failed scrape has none of these.
		naming = pcommon.NewMap()
		resource.CopyTo(naming)
		naming.RemoveIf(isSDKs)
	}
	instance = digest(naming)
	if place != "" {
		instance = place + "-" + instance
	}
	resource.PutStr(serviceInstance, instance)
	return job, instance
}

func placeOf(resource pcommon.Map) string {
	return cmp.Or(text(resource, "k8s.pod.name"), text(resource, "container.name"), text(resource, "host.name"),
		text(resource, "k8s.node.name"), text(resource, "container.id"), text(resource, "host.id"))
}

func keepOnlyService(resource pcommon.Map) {
	resource.RemoveIf(func(name string, _ pcommon.Value) bool {
		return name != serviceName && name != serviceNamespace && name != serviceInstance
	})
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

// origin is what a metric's points take from their surroundings.
type origin struct {
	job, instance string
	own           string // the label that the translator sets for this type of metric, if any
	process       process
	metric        pmetric.Metric
	stream        stream // with the id of the metric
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
