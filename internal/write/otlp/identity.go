package otlp

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"slices"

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
	ip := net.ParseIP(host)
	return err == nil && (host == "localhost" || ip.IsLoopback() || ip.IsUnspecified())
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

// sharedNames returns the metric names that occur in several different scopes of a resource.
func sharedNames(scopes pmetric.ScopeMetricsSlice) map[string]bool {
	if scopes.Len() < 2 {
		return nil
	}
	shared, first := map[string]bool{}, map[string]pcommon.InstrumentationScope{}
	for _, s := range scopes.All() {
		for _, metric := range s.Metrics().All() {
			if other, seen := first[metric.Name()]; !seen {
				first[metric.Name()] = s.Scope()
			} else if other.Name() != s.Scope().Name() || other.Version() != s.Scope().Version() || !other.Attributes().Equal(s.Scope().Attributes()) {
				shared[metric.Name()] = true
			}
		}
	}
	return shared
}

// origin is what a metric's points take from their surroundings.
type origin struct {
	job, instance string
	own           string                       // the label that the translator sets for this type of metric, if any
	scope         pcommon.InstrumentationScope // only if scoped
	scoped        bool
}

// distinguish changes a point's attributes so that the translator drops nothing that tells it from another.
func (o origin) distinguish(attributes pcommon.Map) {
	for _, l := range [...][2]string{{model.JobLabel, o.job}, {model.InstanceLabel, o.instance}} {
		if name, set := l[0], l[1]; set != "" && text(attributes, name) != set {
			setAside(attributes, name)
		}
	}
	if o.own != "" {
		setAside(attributes, o.own)
	}
	if o.scoped {
		attributes.PutStr("otel_scope_name", o.scope.Name())
		attributes.PutStr("otel_scope_version", o.scope.Version())
		for name, value := range o.scope.Attributes().All() {
			attributes.PutStr("otel_scope_"+name, value.AsString())
		}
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
