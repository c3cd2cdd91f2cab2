package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/store/partcache"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

const (
	defaultCacheBytes = 4 << 30
	// Neighbouring parts share a request of up to requestBytes. A node has at most requestsAtOnce for reads that wait, and as
	// many to read ahead.
	requestBytes, requestsAtOnce = 1 << 20, 64
	// A read waits so long for a part.
	requestTimeout = 10 * time.Second
	// In an outage, reads try the bucket only for probeLength in each probeEvery, and otherwise fail at once. Work that they hold
	// up, such as the upkeep of other summaries, so keeps most of its time.
	probeLength, probeEvery = 500 * time.Millisecond, 2 * time.Second
)

// Shard is what a Fetcher sees of the shard that has a remote file.
type Shard interface {
	Objects() OfShard
	// Sources visits those of the shard's remote files.
	Sources(visit func(*Source) bool)
	// NoteFailure is told why a part could not be read.
	NoteFailure(err error)
}

// Source is the segment.Source of one remote file.
type Source struct {
	x      *Fetcher
	shard  Shard
	stub   *segment.Segment
	object Object
	serial uint64 // names it in the cache
}

func (src *Source) key(p segment.Part) partcache.Key {
	return partcache.Key{File: src.serial, Start: p.Start}
}

// Read implements segment.Source. The caller must hold none of the shard's locks.
func (src *Source) Read(p segment.Part, k segment.Key) (data []byte, pin any, err error) {
	x := src.x
	for {
		if data, pin = x.atHand(src.key(p)); data != nil {
			return data, pin, nil
		}
		timeout, outage := x.timeout(src)
		if timeout <= 0 {
			return nil, nil, src.object.Unreadable(outage)
		}
		if r := x.demand(src, p, k, outage == nil); r != nil {
			data, err = x.await(r, p, timeout)
			return data, nil, err
		}
	}
}

// Fetcher brings the parts of all of a store's remote files into its cache.
type Fetcher struct {
	ctx     context.Context
	cache   *partcache.Cache
	held    heldParts
	budget  int64
	waiting func() (done func())
	serials atomic.Uint64

	demandSlots, aheadSlots chan struct{}

	requested, failed, received prometheus.Counter

	mu       sync.Mutex
	outage   error                      // why the last request has failed, unless its object was at fault
	failing  Object                     // the only one that has met the outage, or zero once others have
	probed   time.Time                  // when the last probe of an outage began
	requests map[partcache.Key]*request // that are under way, by each of their parts
	queued   int64                      // their bytes
	streaks  map[uint32]*streak         // by Key.Metric
}

// request is one read of neighbouring parts.
type request struct {
	src      *Source
	parts    []segment.Part
	urgent   chan struct{} // gets a value once a read waits for it
	forWrite atomic.Bool

	done chan struct{}
	data []byte
	err  error
}

func (r *request) size() int64 { return int64(r.parts[len(r.parts)-1].End - r.parts[0].Start) }

// part returns the checked bytes of one part, once the request is done.
func (r *request) part(p segment.Part) ([]byte, error) {
	from, to := int(p.Start-r.parts[0].Start), int(p.End-r.parts[0].Start)
	if to > len(r.data) {
		return nil, r.err
	}
	if wire.Checksum(r.data[from:to]) != p.Checksum {
		return nil, r.src.object.Unreadable(ErrDamaged)
	}
	return r.data[from:to:to], nil
}

func (r *request) isDamaged() bool {
	return slices.ContainsFunc(r.parts, func(p segment.Part) bool {
		_, err := r.part(p)
		return errors.Is(err, ErrDamaged)
	})
}

// Options configures a Fetcher.
type Options struct {
	// CacheBytes is the disk for parts. 0 is 4 GiB. They lie in the folder that Dir returns, as far as the disk has Spare bytes.
	CacheBytes int64
	Dir        func() string
	Spare      func() int64
	// Waiting, if set, is called when a read begins to wait for the bucket, and done when it goes on.
	Waiting    func() (done func())
	Registerer prometheus.Registerer
}

// NewFetcher returns one whose requests end with ctx.
func NewFetcher(ctx context.Context, opts Options) *Fetcher {
	with := promauto.With(opts.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "tidemark_store_remote_" + name, Help: help})
	}
	x := &Fetcher{
		ctx: ctx, budget: cmp.Or(opts.CacheBytes, defaultCacheBytes), waiting: opts.Waiting,
		demandSlots: make(chan struct{}, requestsAtOnce), aheadSlots: make(chan struct{}, requestsAtOnce),
		requests: map[partcache.Key]*request{}, streaks: map[uint32]*streak{},
		requested: counter("requests_total", "Ranges of objects that reads have asked the bucket for."),
		failed:    counter("failures_total", "Those of them that failed, or gave damaged bytes."),
		received:  counter("read_bytes_total", "Bytes that they have brought."),
	}
	x.cache = partcache.New(x.budget, opts.Dir, opts.Spare)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_store_remote_cache_bytes", Help: "Disk that the cache of remote files takes."},
		func() float64 { return float64(x.cache.Bytes()) })
	return x
}

// Source returns that of a remote file, given its stub and the object of its samples.
func (x *Fetcher) Source(shard Shard, stub *segment.Segment, o Object) *Source {
	return &Source{x: x, shard: shard, stub: stub, object: o, serial: x.serials.Add(1)}
}

// ClearCache gives the cache's disk back.
func (x *Fetcher) ClearCache() { x.cache.Clear() }

// Close ends the use of the cache.
func (x *Fetcher) Close() { x.cache.Close() }

// atHand returns a part's bytes, or nil. They last while pin is reachable.
func (x *Fetcher) atHand(k partcache.Key) (data []byte, pin any) {
	if data, pin = x.cache.Get(k); data != nil {
		return data, pin
	}
	return x.held.get(k), nil
}

// timeout returns how long a read of a file may wait for the bucket, and the cause of the outage if there is one.
func (x *Fetcher) timeout(src *Source) (time.Duration, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.outage == nil || (x.failing.Size > 0 && x.failing != src.object) {
		return requestTimeout, nil
	}
	if time.Since(x.probed) >= probeEvery {
		x.probed = time.Now()
	}
	return probeLength - time.Since(x.probed), x.outage
}

// demand returns the request that brings the part which has series k, or nil if the cache has that by now.
func (x *Fetcher) demand(src *Source, p segment.Part, k segment.Key, readsAhead bool) *request {
	x.mu.Lock()
	r := x.requests[src.key(p)]
	x.mu.Unlock()
	if r == nil && readsAhead {
		x.readAhead(src, k)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.startLocked(src, []segment.Part{p})
	if r = x.requests[src.key(p)]; r != nil && len(r.urgent) == 0 {
		r.urgent <- struct{}{}
	}
	return r
}

// startLocked asks for those of some parts that are neither cached nor on their way. The parts are in order.
func (x *Fetcher) startLocked(src *Source, parts []segment.Part) {
	var requests []*request
	for _, p := range parts {
		if data, _ := x.atHand(src.key(p)); data != nil || x.requests[src.key(p)] != nil {
			continue
		}
		if len(requests) == 0 || !requests[len(requests)-1].takes(p) {
			requests = append(requests, &request{src: src, urgent: make(chan struct{}, 1), done: make(chan struct{})})
		}
		r := requests[len(requests)-1]
		r.parts = append(r.parts, p)
		x.requests[src.key(p)] = r
	}
	for _, r := range requests {
		x.queued += r.size()
		go x.run(r)
	}
}

func (r *request) takes(p segment.Part) bool {
	return p.Start == r.parts[len(r.parts)-1].End && p.End-r.parts[0].Start <= requestBytes
}

func (x *Fetcher) run(r *request) {
	queuedAt := time.Now()
	slots := x.aheadSlots
	select {
	case slots <- struct{}{}:
	case <-r.urgent:
		slots = x.demandSlots
		slots <- struct{}{}
	}
	if _, outage := x.timeout(r.src); outage != nil && time.Since(queuedAt) > probeLength { // or a bucket that hangs would make the queue ever longer
		r.err = r.src.object.Unreadable(outage)
	} else {
		x.download(r)
		if r.isDamaged() && r.src.shard.Objects().forgetKeys() {
			x.download(r)
		}
	}
	close(r.done)
	x.keep(r)
	<-slots

	x.mu.Lock()
	defer x.mu.Unlock()
	x.queued -= r.size()
	for _, p := range r.parts {
		delete(x.requests, r.src.key(p))
	}
}

func (x *Fetcher) download(r *request) {
	const leastBytesPerSecond = 1 << 20
	ctx, cancel := context.WithTimeout(x.ctx, requestTimeout+time.Duration(r.size()/leastBytesPerSecond)*time.Second)
	defer cancel()
	out := bytes.NewBuffer(make([]byte, 0, r.size()))
	r.err = r.src.shard.Objects().copyRange(ctx, r.src.object, int64(r.parts[0].Start), r.size(), out)
	r.data = out.Bytes()
	x.requested.Inc()
	x.received.Add(float64(len(r.data)))
	x.noteOutcome(r.err)
}

// noteOutcome begins, widens or ends an outage. A bucket that lacks or refuses an object has answered, and holds up no read.
func (x *Fetcher) noteOutcome(err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	failure, failed := errors.AsType[*Error](err)
	if !failed || failure.Lasting() || errors.Is(err, fs.ErrPermission) {
		x.outage = nil
		return
	}
	if x.outage == nil {
		x.failing = failure.Object
	} else if x.failing != failure.Object {
		x.failing = Object{}
	}
	x.outage = failure.Cause
}

// keep caches the parts that have come whole.
func (x *Fetcher) keep(r *request) {
	var failure error
	for _, p := range r.parts {
		data, err := r.part(p)
		failure = cmp.Or(failure, err)
		if err == nil {
			_ = x.cache.Put(r.src.key(p), data) // A disk that fails is reported by those who need it.
		}
		if err == nil && r.forWrite.Load() {
			x.held.put(r.src.key(p), data)
		}
	}
	if failure != nil {
		x.failed.Inc()
		r.src.shard.NoteFailure(failure)
	}
}

func (x *Fetcher) await(r *request, p segment.Part, timeout time.Duration) ([]byte, error) {
	if x.waiting != nil {
		defer x.waiting()()
	}
	select {
	case <-r.done:
		return r.part(p)
	case <-time.After(timeout):
		return nil, r.src.object.Unreadable(errors.New("it does not answer in time"))
	}
}

// FetchSoon reports whether a remote file can give a range of a series with no wait. If not, it asks the bucket.
func (src *Source) FetchSoon(k segment.Key, in segment.Range) (ready bool, _ error) {
	needs, err := src.stub.NeedsObject(k, in)
	if err != nil || !needs {
		return true, err
	}
	parts, err := src.stub.PartsAround(k, 0)
	if err != nil {
		return false, err
	}
	x := src.x
	if data, _ := x.atHand(src.key(parts[0])); data != nil {
		return true, nil
	}
	timeout, outage := x.timeout(src)
	if timeout <= 0 {
		return false, nil
	}
	r := x.demand(src, parts[0], k, outage == nil)
	if r != nil {
		r.forWrite.Store(true)
	}
	return r == nil, nil
}

// IsLasting reports whether an error says that an object is missing or damaged.
func IsLasting(err error) bool {
	var failure *Error
	return errors.As(err, &failure) && failure.Lasting()
}
