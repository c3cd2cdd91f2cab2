package route

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/batch"
)

const (
	// A key is forgotten once it has gone unused for idlePeriods whole periods.
	agePeriod   = 5 * time.Minute
	idlePeriods = 2

	stripeBits = 8
	stripes    = 1 << stripeBits
	// maxStripe stops the table at 64 million keys. Further series work, but
	// travel with their labels.
	maxStripe = 64 << 20 / stripes
	// keyBytes is what a key takes in an array that is half full.
	keyBytes = 64
	// prefetchRun is how many cache misses lookUp overlaps.
	prefetchRun = 32

	// noRef marks a series that must be sent with its labels.
	noRef = ^batch.Ref(0)
)

// table maps keys to shards and refs. Readers take no lock and the collector has
// no pointer to follow. The zero value is empty.
//
// Within one array a slot's key and shard never change once it is published.
// Growing and forgetting build a new array, one stripe at a time. A reader on the
// old array may see an outdated ref, which a shard answers with UnknownRef.
type table struct {
	limit   int // keys in a stripe, if fewer than maxStripe; 0 for no such limit
	period  atomic.Uint32
	arrays  [stripes]atomic.Pointer[[]slot]
	writers [stripes]struct {
		sync.Mutex
		used int
	}
}

// slot is half a cache line.
type slot struct {
	a       atomic.Uint64 // Key.a with its low bit set, stored last; 0 if the slot is free
	b       uint64
	ref     atomic.Uint64
	replica uint32
	use     atomic.Uint32 // the shard, and in the low 16 bits the period of the last use
}

// place is where a series is stored.
type place struct {
	ref     batch.Ref
	shard   cluster.ShardID
	replica uint32 // that the series' ReplicaLabel names, or 0
}

func (s *slot) place() place {
	return place{batch.Ref(s.ref.Load()), cluster.ShardID(s.use.Load() >> 16), s.replica}
}

func (s *slot) seen() uint16 { return uint16(s.use.Load()) }

func (s *slot) touch(shard cluster.ShardID, period uint16) {
	s.use.Store(uint32(shard)<<16 | uint32(period))
}

func (t *table) now() uint16 { return uint16(t.period.Load()) }

func (k Key) stripe() int { return int(k.b >> (64 - stripeBits)) }

func (k Key) home(slots []slot) int {
	i, _ := bits.Mul64(k.a, uint64(len(slots)))
	return int(i)
}

func (t *table) slots(stripe int) []slot {
	if p := t.arrays[stripe].Load(); p != nil {
		return *p
	}
	return nil
}

// probe returns the slot that holds k, or else the free one where it belongs.
func probe(slots []slot, k Key) (s *slot, found bool) {
	if len(slots) == 0 {
		return nil, false
	}
	k.a |= 1
	for i := k.home(slots); ; i++ {
		if i == len(slots) {
			i = 0
		}
		s := &slots[i]
		if a := s.a.Load(); a == 0 || a == k.a && s.b == k.b {
			return s, a != 0
		}
	}
}

// get returns noRef for an unknown key.
func (t *table) get(k Key) place {
	s, found := probe(t.slots(k.stripe()), k)
	if !found {
		return place{ref: noRef}
	}
	if now := t.now(); s.seen() != now {
		if !t.live(s) { // the store's refs are unique over a long time, but not for ever
			s.ref.Store(uint64(noRef))
		}
		s.touch(s.place().shard, now)
	}
	return s.place()
}

// lookUp sets the place of every series. A probe branches on what it loads and so
// waits out each cache miss alone; touching a run of slots first overlaps them.
func (t *table) lookUp(list []series) {
	for len(list) > 0 {
		run := list[:min(prefetchRun, len(list))]
		list = list[len(run):]
		for i := range run {
			k := run[i].key
			if slots := t.slots(k.stripe()); len(slots) > 0 {
				home := k.home(slots)
				slots[home].a.Load()
				slots[min(home+2, len(slots)-1)].a.Load()
			}
		}
		for i := range run {
			run[i].place = t.get(run[i].key)
		}
	}
}

func (t *table) put(k Key, p place) {
	stripe := k.stripe()
	w := &t.writers[stripe]
	w.Lock()
	defer w.Unlock()
	s, found := probe(t.slots(stripe), k)
	switch {
	case found:
		s.ref.Store(uint64(p.ref))
		return
	case w.used >= maxStripe || t.limit > 0 && w.used >= t.limit:
		return
	case w.used >= len(t.slots(stripe))*3/4:
		t.rebuildLocked(stripe, w.used)
		s, _ = probe(t.slots(stripe), k)
	}
	s.fill(k, p, t.now())
	w.used++
}

func (s *slot) fill(k Key, p place, seen uint16) {
	s.b, s.replica = k.b, p.replica
	s.ref.Store(uint64(p.ref))
	s.touch(p.shard, seen)
	s.a.Store(k.a | 1)
}

func (t *table) live(s *slot) bool {
	seen := s.seen()
	return s.a.Load() != 0 && t.now()-seen <= idlePeriods
}

// rebuildLocked moves up to n live keys to an array that they fill by half.
func (t *table) rebuildLocked(stripe, n int) {
	old, slots, used := t.slots(stripe), make([]slot, 2*n+8), 0
	for i := 0; i < len(old) && used < n; i++ {
		if from := &old[i]; t.live(from) {
			k := Key{from.a.Load(), from.b}
			to, _ := probe(slots, k)
			to.fill(k, from.place(), from.seen())
			used++
		}
	}
	t.writers[stripe].used = used
	t.arrays[stripe].Store(&slots)
}

// age starts a new period and rebuilds the stripes of which an eighth is idle.
func (t *table) age() {
	t.period.Add(1)
	for stripe := range stripes {
		w := &t.writers[stripe]
		w.Lock()
		slots, live := t.slots(stripe), 0
		for i := range slots {
			if t.live(&slots[i]) {
				live++
			}
		}
		if w.used-live > w.used/8 {
			t.rebuildLocked(stripe, live)
		}
		w.Unlock()
	}
}

func (t *table) len() (n int) {
	for stripe := range stripes {
		w := &t.writers[stripe]
		w.Lock()
		n += w.used
		w.Unlock()
	}
	return n
}
