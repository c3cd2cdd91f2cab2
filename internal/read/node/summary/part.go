package summary

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/tight"
	"harborline.example/tidemark/internal/store"
)

// stage is where a part is in its life.
type stage uint8

const (
	starting stage = iota // its members are being selected
	ready
	failed   // it met an error, covers nothing and will be replaced
	released // it is in no feed and no account any more
)

// part is one summary on one shard.
type part struct {
	seq      uint64 // the summary's
	summary  *summary
	feed     *feed
	sketches *kernel.Panes // for long quantile windows, else nil; it has its own locks
	inner    *store.Inner  // likewise for long windows that have totals

	// These are guarded by feed.mu.
	inbox      []*news    // emptied only while mu is held too
	inboxBytes int64      // charged for it
	inboxFrom  store.Mark // the feed's, before the first of those
	detachedAt store.Mark // the feed's, when it stopped giving news; or zero

	hasNews  atomic.Bool  // the inbox is not empty
	blind    atomic.Bool  // it has missed news, and counts as failed
	queued   atomic.Bool  // a job to warm or repair it is waiting or running
	soiled   atomic.Bool  // it has got dirty steps since it was last considered for a job
	cold     atomic.Bool  // counted in its summary's and its feed's cold
	size     atomic.Int32 // its series, at the last account
	due      atomic.Int64 // the time of the next upkeep
	lastRead atomic.Int64 // when a read last wanted the stored steps of many series
	dozes    atomic.Bool  // it was idle at the last upkeep
	calls    atomic.Int32 // reads in a row, up to lastCall
	lastCall atomic.Int64
	fillAt   atomic.Int64 // until then it may put its backfill off
	retryAt  atomic.Int64 // until then it has no backfill or repair, since the bucket has failed one or memory was short
	misses   misses

	warming sync.Mutex // held for a backfill or a repair, and never waited for

	mu    contain.RWMutex
	stage stage
	// repairedLast makes repair and backfill take turns, so that constant rewrites cannot keep a part young.
	repairedLast bool

	// The package's rule holds for steps from lo on, except that those before from still lack
	// what a running backfill will add. lo <= from, and from is where coverage begins.
	lo, from int64
	began    int64 // the edge when it started, from which backfill is measured
	stride   int64 // the length of the next run of backfill
	tended   int64 // the edge at the last upkeep
	reviewed int64 // when upkeep last looked for what no longer matters
	interned int64 // the interner's epoch then
	horizon  int64 // every series that matters to an open step up to this time is known
	floor    int64 // the retention floor that the panes reflect

	// sealed is the latest watermark. It is also that of the retired series which the part has forgotten.
	sealed int64

	membership
	lookups lookups
	panes   []pane         // by time
	slabs   []*slab        // by time, and then the oldest first
	edits   uint32         // changes with the panes and slabs, unless a slab is only added
	dirty   map[int32]span // by group; nil if empty

	charged usage
}

// membership is a part's series and their groups.
type membership struct {
	members    members.Set
	retired    retirees
	resting    resters
	series     int // in all three
	groups     []group
	groupIndex index
	labelBytes int64 // of the groups
}

// span is an inclusive range of evaluation times.
type span struct{ from, to int64 }

type usage struct{ bytes, series, groups int64 }

// newPart returns a part that must be started. The caller holds f.mu.
func newPart(s *summary, f *feed) *part {
	p := &part{
		seq: s.seq, summary: s, feed: f, sketches: kernel.NewPanes(s.leaf), horizon: forever, floor: f.floor,
		sealed: never, stride: s.leastStride(), reviewed: s.clock.Load(), interned: s.interner.epoch.Load(),
	}
	if s.hasTotals {
		p.inner = new(store.Inner)
	}
	p.mu.Spoiled = &f.spoiled
	p.due.Store(forever)
	p.lastRead.Store(s.clock.Load() - attentiveFor/2) // someone has asked for it, and will refresh within a minute
	p.setCold(true)
	return p
}

// newEmptyPart returns the part of a summary that has had no series here until now. It covers the whole window.
func newEmptyPart(s *summary, f *feed) *part {
	p := newPart(s, f)
	p.stage, p.lo, p.from, p.began, p.tended = ready, s.start(), s.start(), s.edge(), s.edge()
	p.sealed = s.lastSealable(s.clock.Load())
	p.due.Store(s.clock.Load())
	p.setCold(false)
	return p
}

func (p *part) store() *store.Shard { return p.feed.shard.store }

func (p *part) setCold(cold bool) {
	if p.cold.Swap(cold) == cold {
		return
	}
	n := int64(-1)
	if cold {
		n = 1
	}
	p.summary.cold.Add(n)
	p.feed.cold.Add(n)
}

// accountLocked brings the summary's sums up to date with the part.
func (p *part) accountLocked() {
	var u usage
	if p.stage != released {
		u = usage{bytes: p.bytesLocked(), series: int64(p.series), groups: int64(len(p.groups))}
	}
	s := p.summary
	s.bytes.Add(u.bytes - p.charged.bytes)
	s.total.Add(u.bytes - p.charged.bytes)
	s.series.Add(u.series - p.charged.series)
	s.groups.Add(u.groups - p.charged.groups)
	p.charged = u
	p.size.Store(int32(u.series))
	p.setCold(p.stage != released && (!p.usableLocked() || p.from > s.start()))
}

func (p *part) bytesLocked() int64 {
	n := int(unsafe.Sizeof(*p)) + p.members.Bytes() + p.retired.bytes() + tight.Bytes(p.groups) + tight.Bytes(p.groupIndex) + tight.Bytes(p.panes) + tight.Bytes(p.slabs)
	n += p.paneBytesLocked()
	for _, sl := range p.slabs {
		n += sl.bytes()
	}
	return int64(n+p.resting.bytes()+p.lookups.bytes()) + p.inner.Bytes() + p.sketches.Bytes() + p.labelBytes
}

// release ends a part that its feed no longer lists.
func (p *part) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.releaseLocked()
}

func (p *part) releaseLocked() {
	p.takeNews()
	p.dropSlabsLocked(func(*slab) bool { return true })
	p.stage = released
	p.setMembershipLocked(membership{})
	p.accountLocked()
}

// usableLocked reports whether there is any point in working on the part.
func (p *part) usableLocked() bool { return p.stage == ready && !p.blind.Load() }

// fail gives up the part's coverage after an error.
func (p *part) fail() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failLocked()
}

func (p *part) failLocked() {
	if p.stage != released {
		p.stage = failed
		p.due.Store(p.summary.clock.Load() + lazyEvery)
		p.accountLocked()
	}
}

func (p *part) failed() bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.stage == failed || (p.stage != released && p.blind.Load())
}
