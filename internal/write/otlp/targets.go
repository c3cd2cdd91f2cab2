package otlp

import (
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
	targetsAtAnAddress = 8
)

// targets remembers the loopback targets that collectors scrape. A collector copies a target's target_info into its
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
	seen        bool   // a scrape of it has worked
	// failed is the attributes of its last scrape, if that failed. It may come back with others, and so as another instance.
	failed []uint32
	ended  pcommon.Timestamp // when it did
}

func newTargets() *targets {
	at, _ := simplelru.NewLRU[uint64, []target](knownAddresses, nil) // fails only for a size below 1
	return &targets{at: at}
}

// originOf identifies a resource. What reports a failed scrape is taken for the target that it was tried on. If a target has
// come back as another instance, it also returns the one that was down.
func (ts *targets) originOf(resource pmetric.ResourceMetrics) (o *origin, former string) {
	attributes := resource.Resource().Attributes()
	o, id := &origin{process: processOf(resource)}, text(attributes, serviceInstance)
	if !isLoopback(id) || !isScraped(attributes) || attributes.Len() > maxAttributes {
		o.job, o.instance = identify(attributes)
		return o, ""
	}
	t := target{attributes: hashesOf(attributes), mark: o.process.mark, seen: hasScrapedValues(resource)}
	o.job, o.instance = identify(attributes)
	address, upAt := xxhash.Sum64String(o.job+"\xff"+id+"\xff"+placeOf(attributes)), timeOfUp(resource)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	known, _ := ts.at.Get(address)
	ts.heard++
	if !t.seen {
		t.failed = t.attributes
		if k := tried(known, t.attributes); k != nil {
			o.instance, o.process.mark, k.failed, k.ended = k.instance, k.mark, t.failed, 0
			attributes.PutStr(serviceInstance, k.instance)
			return o, ""
		}
	}
	t.instance, t.first, t.last = o.instance, ts.heard, ts.heard
	known = heardAgain(known, t)
	ts.at.Add(address, known)
	for i, k := range known {
		// A request that is sent again has the same time.
		due := upAt != 0 && (k.ended == 0 || k.ended == upAt)
		if due && k.failed != nil && k.last < known[len(known)-1].first && k.instance != t.instance && t.has(k.failed) {
			known[i].ended = upAt
			return o, k.instance
		}
	}
	return o, ""
}

func heardAgain(known []target, t target) []target {
	if i := slices.IndexFunc(known, func(k target) bool { return slices.Equal(k.attributes, t.attributes) }); i >= 0 {
		if known[i].ended == 0 {
			t.first = known[i].first
		}
		known = slices.Delete(known, i, i+1)
	} else if len(known) == targetsAtAnAddress {
		known = slices.Delete(known, 0, 1)
	}
	return append(known, t)
}

// tried returns the latest target that has been seen with all of some attributes. Of those that have run side by side, it is
// the one that has fewest others.
func tried(known []target, attributes []uint32) (found *target) {
	for i := range slices.Backward(known) {
		t := &known[i]
		if t.seen && t.has(attributes) && (found == nil || t.last > found.first && len(t.attributes) < len(found.attributes)) {
			found = t
		}
	}
	return found
}

func (t *target) has(attributes []uint32) bool {
	return !slices.ContainsFunc(attributes, func(hash uint32) bool {
		_, has := slices.BinarySearch(t.attributes, hash)
		return !has
	})
}

func hashesOf(attributes pcommon.Map) []uint32 {
	hashes := make([]uint32, 0, attributes.Len())
	for name, value := range attributes.All() {
		hashes = append(hashes, uint32(xxhash.Sum64String(name+"\x00"+value.AsString())))
	}
	slices.Sort(hashes)
	return hashes
}
