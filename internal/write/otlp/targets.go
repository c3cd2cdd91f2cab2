package otlp

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

const (
	// knownAddresses bounds the table, which takes about 400 bytes for a usual target.
	knownAddresses = 1 << 16
	// targetsAtAnAddress leaves room for twins, and for the versions that each has just had.
	targetsAtAnAddress = 8
)

// targets remembers the loopback targets that collectors scrape. A collector copies a target's target_info into its
// resource, so a scrape that fails has only a part of the attributes. An instance leaves out those that SDKs supply, and this is for the others.
type targets struct {
	mu sync.Mutex
	at *simplelru.LRU[uint64, []*target] // by address, the one heard last at the end
}

// target has its times in nanoseconds, by its collector's clock.
type target struct {
	attributes []uint32 // hashes, sorted
	// afterScheme are those that follow the receiver's own, in order. Those of a target_info come first there.
	afterScheme []uint32
	// twinned says that a failure was taken for its own, and yet it was scraped at that time.
	twinned  bool
	instance string
	mark     int64

	since, last int64 // its first scrape, or the first since it ended, and its latest
	interval    int64 // the shortest; 0 until it is known
	// failed is the attributes of its latest scrape, if that failed. It may come back with others, and so as another instance.
	failed []uint32
	ended  int64 // when it did
}

func newTargets() *targets {
	at, _ := simplelru.NewLRU[uint64, []*target](knownAddresses, nil) // fails only for a size below 1
	return &targets{at: at}
}

// originOf identifies a resource. What reports a failed scrape is taken for the target that it was tried on. If a target has
// come back as another instance, it also returns the one that was down.
func (ts *targets) originOf(resource pmetric.ResourceMetrics, withMarkers map[string]bool) (o *origin, former string) {
	attributes := resource.Resource().Attributes()
	o, id := &origin{process: processOf(resource)}, text(attributes, serviceInstance)
	if !isLocalTarget(attributes) {
		o.job, o.instance = identify(attributes)
		return o, ""
	}
	markers := len(withMarkers) > 0 && withMarkers[digest(attributes)]
	own := &target{mark: o.process.mark}
	own.attributes, own.afterScheme = hashesOf(attributes)
	o.job, o.instance = identify(attributes)
	own.instance = o.instance
	address := xxhash.Sum64String(o.job + "\xff" + id + "\xff" + placeOf(attributes))
	at, failed, up := int64(timeOfScrape(resource)), !hasScrapedValues(resource), timeOfUp(resource) != 0

	ts.mu.Lock()
	defer ts.mu.Unlock()
	known, _ := ts.at.Get(address)
	t, failure := own, []uint32(nil)
	if i := slices.IndexFunc(known, func(k *target) bool { return slices.Equal(k.attributes, own.attributes) }); i >= 0 {
		t = known[i]
	}
	if failed {
		t, failure = tried(known, t, at, markers), own.attributes
		o.instance = t.instance
		o.process.mark = t.mark
		attributes.PutStr(serviceInstance, t.instance)
	}
	if up && t.failed != nil && len(t.failed) < len(t.attributes) && distance(at, t.last) < t.interval/2 {
		t.twinned = true
		t.failed = nil
		t.last = at
	}
	t.scraped(at, failure)
	known = append(slices.DeleteFunc(known, func(k *target) bool { return k == t }), t)
	known = slices.Delete(known, 0, max(0, len(known)-targetsAtAnAddress))
	ts.at.Add(address, known)
	for _, k := range known {
		// A request that is sent again has the same time.
		if up && k.failed != nil && (k.ended == 0 || k.ended == at) && k.last < t.since && k.instance != t.instance && t.has(k.failed) {
			k.ended = at
			return o, k.instance
		}
	}
	return o, ""
}

func (t *target) scraped(at int64, failed []uint32) {
	if at <= t.last {
		return
	}
	if t.last == 0 || t.ended != 0 {
		t.since = at
	} else {
		t.interval = min(cmp.Or(t.interval, at-t.last), at-t.last)
	}
	t.last = at
	t.failed = failed
	t.ended = 0
}

// tried returns the target of a scrape that has failed at some time. bare is the one that has its attributes and no more.
// Of those that have them all, it is the one that was due.
func tried(known []*target, bare *target, at int64, markers bool) *target {
	found := bare
	miss := func(t *target) int64 {
		switch {
		case at == t.last:
			return 0
		case t.ended != 0 && at > t.ended:
			return math.MaxInt64
		}
		return distance(at, t.last+t.interval)
	}
	for _, t := range known {
		switch {
		case t == bare, !t.has(bare.attributes):
		case !markers && !t.failsAs(bare) && t.failed == nil && (t.interval == 0 || distance(at, t.last) < t.interval*19/10): // Its first failure would end its series.
		case distance(at, t.last) < t.interval*9/10 && (at != t.last || t.failed == nil):
		case bare.last > t.since && bare.last > t.last-2*t.interval: // They run side by side.
		case cmp.Or(cmp.Compare(miss(t), miss(found)), cmp.Compare(len(t.attributes), len(found.attributes))) < 0:
			found = t
		}
	}
	return found
}

// failsAs reports whether a part of the target's attributes lacks just what stands in the place of a target_info. A twin
// may send that too, which shows only against the target's beat.
func (t *target) failsAs(part *target) bool {
	n := len(t.attributes) - len(part.attributes)
	return !t.twinned && t.interval != 0 && n <= len(t.afterScheme) && !slices.ContainsFunc(t.afterScheme[:n], part.hasOne)
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

func (t *target) has(attributes []uint32) bool {
	return !slices.ContainsFunc(attributes, func(hash uint32) bool { return !t.hasOne(hash) })
}

func (t *target) hasOne(attribute uint32) bool {
	_, found := slices.BinarySearch(t.attributes, attribute)
	return found
}

func hashesOf(attributes pcommon.Map) (sorted, afterScheme []uint32) {
	hashes := make([]uint32, 0, attributes.Len())
	after := 0
	for name, value := range attributes.All() {
		hashes = append(hashes, uint32(xxhash.Sum64String(name+"\x00"+value.AsString())))
		if name == urlScheme || name == httpScheme {
			after = len(hashes)
		}
	}
	return slices.Sorted(slices.Values(hashes)), hashes[after:]
}
