package otlp

import (
	"iter"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

const (
	// knownAddresses bounds the table, which takes about 300 bytes for a usual target.
	knownAddresses = 1 << 16
	// targetsAtAnAddress leaves room for twins, and for the versions that each has just had.
	targetsAtAnAddress = 4
)

// targets remembers the loopback targets whose scrapes have worked. A collector copies a target's target_info into its
// resource, so a scrape that fails has only a part of the attributes that name the target's series.
type targets struct {
	mu    sync.Mutex
	at    *simplelru.LRU[uint64, []target] // by address, the one heard last at the end
	heard uint64                           // counts the scrapes
}

type target struct {
	attributes  []uint32 // hashes, sorted
	instance    string
	mark        int64
	first, last uint64 // as targets.heard
}

func newTargets() *targets {
	at, _ := simplelru.NewLRU[uint64, []target](knownAddresses, nil) // fails only for a size below 1
	return &targets{at: at}
}

// originOf identifies a resource. What reports a failed scrape is taken for the target that it was tried on.
func (ts *targets) originOf(resource pmetric.ResourceMetrics) *origin {
	attributes := resource.Resource().Attributes()
	o, id := &origin{process: processOf(resource)}, text(attributes, serviceInstance)
	if !isLoopback(id) || !isScraped(attributes) || attributes.Len() > maxAttributes {
		o.job, o.instance = identify(attributes)
		return o
	}
	hashes := hashesOf(attributes)
	o.job, o.instance = identify(attributes)
	address := xxhash.Sum64String(o.job + "\xff" + id + "\xff" + placeOf(attributes))
	ts.mu.Lock()
	defer ts.mu.Unlock()
	known, _ := ts.at.Get(address)
	if hasScrapedValues(resource) {
		ts.heard++
		ts.at.Add(address, heardAgain(known, target{hashes, o.instance, o.process.mark, ts.heard, ts.heard}))
	} else if t := tried(known, hashes); t != nil {
		o.instance, o.process.mark = t.instance, t.mark
		attributes.PutStr(serviceInstance, t.instance)
	}
	return o
}

func heardAgain(known []target, t target) []target {
	if i := slices.IndexFunc(known, func(k target) bool { return k.mark == t.mark }); i >= 0 {
		t.first = known[i].first
		known = slices.Delete(known, i, i+1)
	} else if len(known) == targetsAtAnAddress {
		known = slices.Delete(known, 0, 1)
	}
	return append(known, t)
}

// tried returns the latest target that has all of some attributes. Of those that have run side by side, it is the one that has fewest others.
func tried(known []target, attributes []uint32) (found *target) {
	for i := range slices.Backward(known) {
		t := &known[i]
		lacks := slices.ContainsFunc(attributes, func(hash uint32) bool {
			_, has := slices.BinarySearch(t.attributes, hash)
			return !has
		})
		if !lacks && (found == nil || t.last > found.first && len(t.attributes) < len(found.attributes)) {
			found = t
		}
	}
	return found
}

func hashesOf(attributes pcommon.Map) []uint32 {
	hashes := make([]uint32, 0, attributes.Len())
	for name, value := range attributes.All() {
		hashes = append(hashes, uint32(xxhash.Sum64String(name+"\x00"+value.AsString())))
	}
	slices.Sort(hashes)
	return hashes
}

// hasScrapedValues reports whether a resource has what no failed scrape gives. A collector may cut a scrape into several requests.
func hasScrapedValues(resource pmetric.ResourceMetrics) bool {
	for _, scope := range resource.ScopeMetrics().All() {
		for _, m := range scope.Metrics().All() {
			if !isReport(m) && !isEnded(m) {
				return true
			}
		}
	}
	return isUp(resource)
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
