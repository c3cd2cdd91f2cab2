package otlp

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/route"
)

const (
	serviceName      = "service.name"
	serviceNamespace = "service.namespace"
	serviceInstance  = "service.instance.id"

	// digestBytes makes a clash among a million resources of one job and host name unlikely: 3 in 100 million.
	digestBytes = 8
)

// These lists name stored series, so they must never change. A failed scrape lacks those that come from its target (failed.go).
var (
	// placeAttributes name a pod, container or host. The first that a resource has begins its derived instance.
	placeAttributes = [...]string{"k8s.pod.name", "container.name", "host.name", "k8s.node.name", "container.id", "host.id"}
	// locationAttributes tell apart the machines that have one loopback address.
	locationAttributes = [...]string{
		"cloud.provider", "cloud.account.id", "cloud.region", "cloud.availability_zone", "aws.ecs.task.arn", "faas.instance",
		"k8s.cluster.name", "k8s.cluster.uid", "k8s.namespace.name", "k8s.node.name", "k8s.pod.name", "container.name", "host.name",
	}
)

// resource is what the points of one OTLP resource share.
type resource struct {
	suspect.Sender             // its job and instance labels
	key            route.Key   // of those
	attributes     pcommon.Map // as they were sent
	promoted       []*promoted // by each change that has been looked at
	inherited      labelList   // by a failed scrape, from its target's up
	traits         batch.Traits
	loopback       string // the id, if it is such an address
	// variant is a hash of the attributes, where two targets may differ only in some that the instance leaves out. Otherwise it is 0.
	variant uint64
	// formerInstances are those that earlier releases gave it.
	formerInstances []formerInstance

	number int // of its Sender within the request
	// These are the earliest start times of its points, and of those that are no gauges, in Unix nanoseconds. 0 is none.
	start, countStart int64
}

// identify describes a resource. The result is a function of the attributes alone.
func identify(attributes pcommon.Map) *resource {
	id := text(attributes, serviceInstance)
	r := &resource{attributes: attributes, traits: traitsOf(attributes)}
	r.Job = jobOf(attributes)
	r.Instance = instanceOf(attributes)
	r.formerInstances = formerInstancesOf(attributes, r.Instance)
	if isLoopback(id) {
		r.loopback = id
	}
	if isScraped(attributes) || r.loopback != "" {
		r.variant = xxhash.Sum64String(digest(attributes))
	}
	return r
}

// hasInfo reports whether the resource has a job or an instance, and other attributes for target_info.
func (r *resource) hasInfo() bool {
	isNamed := r.Job != "" || r.Instance != ""
	for name := range r.attributes.All() {
		if !namesService(name) {
			return isNamed
		}
	}
	return false
}

func jobOf(attributes pcommon.Map) string {
	if has(attributes, serviceName) && has(attributes, serviceNamespace) {
		return text(attributes, serviceNamespace) + "/" + text(attributes, serviceName)
	}
	return text(attributes, serviceName)
}

// instanceOf trusts a real id. Otherwise it derives one, such as web1-22dfaf0d0e7cbff4, if any attribute can tell the resource
// from others of its job.
func instanceOf(attributes pcommon.Map) string {
	id := text(attributes, serviceInstance)
	switch {
	case isLoopback(id):
		return loopbackInstance(id, attributes)
	case id != "" || namesOnlyService(attributes):
		return id
	}
	return prefixed(placeOf(attributes), digest(attributes)) // Two processes of one host may differ only in process.pid.
}

// loopbackInstance hashes only where the address is. The port tells a machine's processes apart, and any other attribute
// may change at a deploy.
func loopbackInstance(id string, attributes pcommon.Map) string {
	place := placeOf(attributes)
	var location []string
	for _, name := range locationAttributes {
		if value := text(attributes, name); value != "" {
			location = append(location, name, value)
		}
	}
	if place == "" && location == nil {
		return id
	}
	return prefixed(cmp.Or(place, id), digestOf(append(location, place, id)))
}

// isDerived reports whether an instance has the form that loopbackInstance gives a target with a location.
func isDerived(instance string) bool {
	i := strings.LastIndexByte(instance, '-')
	hash, err := hex.DecodeString(instance[i+1:])
	return i > 0 && err == nil && len(hash) == digestBytes
}

func prefixed(place, hash string) string {
	if place == "" {
		return hash
	}
	return place + "-" + hash
}

func placeOf(attributes pcommon.Map) string {
	for _, name := range placeAttributes {
		if place := text(attributes, name); place != "" {
			return place
		}
	}
	return ""
}

// traitsOf returns the traits of a resource's counts. Its gauges lack batch.TrueStart.
func traitsOf(attributes pcommon.Map) (traits batch.Traits) {
	id := text(attributes, serviceInstance)
	located := placeOf(attributes) != ""
	if located {
		traits |= batch.Located
	}
	// A host's name alone is not enough, since the workers of a forking server share it.
	if id == "" || (isLoopback(id) && !located) {
		traits |= batch.Anonymous
	}
	// A collector that watches a named host works its start times out anew whenever it restarts.
	switch {
	case isScraped(attributes):
		traits |= batch.Scraped
	case !located || has(attributes, "telemetry.sdk.name"):
		traits |= batch.TrueStart
	}
	return traits
}

// isScraped reports whether a resource has the attribute that a collector's Prometheus receiver, new or old, gives every target.
func isScraped(attributes pcommon.Map) bool {
	return has(attributes, "url.scheme") || has(attributes, "http.scheme")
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

func namesService(attribute string) bool {
	return attribute == serviceName || attribute == serviceNamespace || attribute == serviceInstance
}

// namesOnlyService reports whether job and instance hold all the attributes. A namespace with no name is no part of job.
func namesOnlyService(attributes pcommon.Map) bool {
	for name := range attributes.All() {
		if !namesService(name) {
			return false
		}
	}
	return has(attributes, serviceName) || !has(attributes, serviceNamespace)
}

// digest depends on every attribute, and not on their order.
func digest(attributes pcommon.Map) string {
	pairs := make([]string, 0, attributes.Len())
	for name, value := range attributes.All() {
		pairs = append(pairs, name+"\x00"+value.AsString())
	}
	slices.Sort(pairs)
	return digestOf(pairs)
}

func digestOf(texts []string) string {
	sum := sha256.Sum256(wire.AppendStrings(nil, texts))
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
