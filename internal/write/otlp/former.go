package otlp

import (
	"fmt"
	"math/bits"
	"net"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
)

// This file works out the labels that releases up to 0.3.0 gave a point, so that the upgrade can end those series. A series had
// no scope labels then, unless it was set apart from another scope's or process's. Then it also had a hash in otel_stream.

type formerInstance struct {
	name   string
	traits batch.Traits // batch.NameInUse, if resources still get that instance, or batch.Ownerless
}

// formerSDKPrefixes begin the attributes that 0.3.0 left out of a scraped target's hash.
var formerSDKPrefixes = [...]string{
	"telemetry_", "process_", "os_", "service_version", "service_name", "service_instance_id", "host_name", "host_arch", "host_id", "container_id",
	"telemetry.", "process.", "service.version",
}

// formerInstancesOf takes a resource as it was sent, and the instance that it has now.
func formerInstancesOf(attributes pcommon.Map, instance string) []formerInstance {
	id, names := text(attributes, serviceInstance), ownedInstancesOf(attributes, instance)
	if !slices.ContainsFunc(names, func(f formerInstance) bool { return f.name == id }) {
		names = append(names, formerInstance{id, batch.Ownerless}) // 0.1.0 derived no instance.
	}
	return names
}

// ownedInstancesOf is formerInstancesOf for 0.2.0 and 0.3.0.
func ownedInstancesOf(attributes pcommon.Map, instance string) []formerInstance {
	id, place := text(attributes, serviceInstance), placeOf(attributes)
	switch {
	case !isLoopback(id):
		return []formerInstance{{instance, batch.NameInUse}}
	case place == "":
		return []formerInstance{{id, batch.NameInUse}}
	}
	names := []formerInstance{{name: prefixed(place, digest(attributes))}}
	if isScraped(attributes) {
		hashed := pcommon.NewMap()
		attributes.CopyTo(hashed)
		hashed.RemoveIf(func(name string, _ pcommon.Value) bool {
			return slices.ContainsFunc(formerSDKPrefixes[:], func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		})
		names = append(names, formerInstance{name: prefixed(place, digest(hashed))})
	}
	if _, _, err := net.SplitHostPort(id); err != nil { // 0.2.0 took an address with no port for a real id
		names = append(names, formerInstance{id, batch.NameInUse})
	}
	return slices.Compact(names)
}

type formerScope struct {
	name, version string
	attributes    pcommon.Map
	hash          uint64
}

func formerScopeOf(s pcommon.InstrumentationScope, attributesDigest string) formerScope {
	hash := xxhash.Sum64String(s.Name() + "\xff" + s.Version() + "\xff" + attributesDigest)
	return formerScope{s.Name(), s.Version(), s.Attributes(), hash}
}

// endFormer ends each series that an earlier release could have put a sample in.
func (a *appender) endFormer(token uint32) {
	it, b := &a.items[token], &a.formerLabels
	lset := a.labeller.of(it)
	for _, instance := range it.resource.formerInstances {
		b.Reset(lset)
		if instance.name != it.resource.Instance {
			b.Set(model.InstanceLabel, instance.name)
		}
		traits := instance.traits
		if it.point != nil {
			for _, l := range it.point.labels {
				b.Del(l.Name)
			}
		} else {
			traits &^= batch.NameInUse // The labels of target_info name its resource.
		}
		if plain := b.Labels(); !labels.Equal(plain, lset) {
			a.req.EndFormer(token, plain, traits, it.t, it.fingerprint())
		}
		a.endFormerOfReplica(token, b)
		if it.point != nil && traits != batch.Ownerless {
			a.endFormerApart(token, b)
		}
	}
}

// endFormerOfReplica is for 0.2.0 and earlier, which took an attribute such as prometheus_replica for a pair's label.
func (a *appender) endFormerOfReplica(token uint32, former *labels.Builder) {
	if slices.ContainsFunc(batch.ReplicaLabels[:], func(name string) bool { return former.Get(name) != "" }) {
		it := &a.items[token]
		lset := labels.NewBuilder(former.Labels()).Del(batch.ReplicaLabels[:]...).Labels()
		a.req.EndFormer(token, lset, batch.Ownerless, it.t, it.fingerprint())
	}
}

// endFormerApart adds to a former series' labels those of the two series to which a point could have been set apart.
func (a *appender) endFormerApart(token uint32, b *labels.Builder) {
	it := &a.items[token]
	p := it.point
	for name, value := range p.former.attributes.All() {
		b.Set(model.EscapeName(scopePrefix+name, model.UnderscoreEscaping), value.AsString())
	}
	b.Set(batch.ScopeNameLabel, p.former.name)
	b.Set(batch.ScopeVersionLabel, p.former.version)
	ofStream := bits.RotateLeft64((p.formerHash+p.spelling)*golden, 32)
	ofProcess := ofStream ^ uint64(p.claim.Start)*golden
	for _, hash := range slices.Compact([]uint64{ofStream, ofProcess}) {
		b.Set(placement.ProcessLabel, fmt.Sprintf("%016x", hash))
		a.req.EndFormer(token, b.Labels(), 0, it.t, it.fingerprint())
	}
}

func (it *item) fingerprint() uint32 {
	if it.h != nil {
		return batch.Fingerprint(float64(it.h.Count))
	}
	return batch.Fingerprint(it.v)
}
