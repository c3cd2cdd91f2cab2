package route

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
)

const (
	// A key is forgotten once it has gone unused for idlePeriods whole periods.
	agePeriod   = 5 * time.Minute
	idlePeriods = 2

	// maxKeys stops the table. Further series work, but travel with their labels.
	maxKeys = 64 << 20
	// keyBytes is the most that a key takes, with its share of the index.
	keyBytes = 56

	pageLen = 256
	// After lostAfter wrong guesses in a row, prefetchRun keys are looked up together, so that their cache misses overlap.
	lostAfter, prefetchRun = 3, 32
	// One in reorderOneIn of the lists that were mostly guessed wrong is stored again in its own order.
	reorderOneIn = 8

	// noRef marks a series that must be sent with its labels.
	noRef = ^batch.Ref(0)
)

// table maps keys to shards and refs. A sender lists a target's series in the same order at each scrape, so entries lie
// in the order in which they came, and the one after the last that was found is nearly always the next. Only the first
// of such a run costs a search of the index and its cache misses. The zero value is empty.
type table struct {
	cache   *memory.Cache // nil if only maxKeys bounds the table
	counted int           // the keys that cache has been told of; guarded by mu

	mu     sync.RWMutex
	index  keyIndex
	pages  []*page  // nil where free
	free   []uint32 // pages
	tail   uint32   // the position of the next entry; a multiple of pageLen if that needs a new page
	keys   int
	moved  int // entries that reorder has left unused in this period
	period uint16
}

type page [pageLen]entry

// entry is 24 bytes. It has 95 bits of a key, so a full table mistakes one new series in 2^69 for another.
type entry struct {
	a   uint64        // of the stored key, or 0 if the entry is unused
	b   uint32        // the high half
	use atomic.Uint32 // the shard, and in the low 16 bits the period of the last use
	ref batch.Ref
}

func (e *entry) key() Key { return Key{A: e.a, B: uint64(e.b) << 32} }

func (e *entry) set(stored Key, ref batch.Ref, use uint32) {
	e.a = stored.A
	e.b = uint32(stored.B >> 32)
	e.ref = ref
	e.use.Store(use)
}

// place is where a series is stored.
type place struct {
	ref   batch.Ref
	shard cluster.ShardID
}

// storedKey returns the part of k that an entry has.
func storedKey(k Key) Key { return Key{A: k.A | 1, B: k.B >> 32 << 32} }

func (t *table) at(pos uint32) *entry { return &t.pages[pos/pageLen][pos%pageLen] }

func (t *table) live(e *entry) bool {
	return e.a != 0 && t.period-uint16(e.use.Load()) <= idlePeriods
}

func (t *table) find(k Key) (pos uint32, ok bool) {
	return t.index.find(k, func(pos uint32) bool { return t.at(pos).key() == k })
}

// use needs only the read lock.
func (t *table) use(e *entry) place {
	use := e.use.Load()
	if uint16(use) != t.period {
		if !t.live(e) { // the store's refs are unique over a long time, but not for ever
			return place{ref: noRef}
		}
		e.use.Store(use&^0xffff | uint32(t.period))
	}
	return place{e.ref, cluster.ShardID(use >> 16)}
}

// get returns noRef for an unknown key.
func (t *table) get(k Key) place {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if pos, ok := t.find(storedKey(k)); ok {
		return t.use(t.at(pos))
	}
	return place{ref: noRef}
}

// lookUp sets the place of every series.
func (t *table) lookUp(list []series) {
	const step = 4096 // so that a writer never waits long
	for ; len(list) > 0; list = list[min(step, len(list)):] {
		some := list[:min(step, len(list))]
		if searched := t.lookUpSome(some); searched > max(len(some)/2, prefetchRun) && rand.IntN(reorderOneIn) == 0 {
			t.reorder(some)
		}
	}
}

// lookUpSome returns how many series it found by the index.
func (t *table) lookUpSome(list []series) (searched int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var ahead []entry // the rest of the page of the last that was found
	for i, wrong, last := 0, 0, uint32(0); i < len(list); i++ {
		s := &list[i]
		k := storedKey(s.key)
		if len(ahead) > 0 && ahead[0].key() == k {
			s.place, ahead, wrong = t.use(&ahead[0]), ahead[1:], 0
			continue
		}
		wrong++
		if wrong%prefetchRun == lostAfter {
			t.prefetch(list[i:min(i+prefetchRun, len(list))])
		}
		s.place = place{ref: noRef}
		if pos, ok := t.find(k); ok {
			s.place, ahead, searched = t.use(t.at(pos)), nil, searched+1
			if wrong < lostAfter || pos == last+1 { // a wrong guess is one more cache miss
				ahead = t.pages[pos/pageLen][pos%pageLen+1:]
			}
			last = pos
		}
	}
	return searched
}

func (t *table) prefetch(list []series) {
	for i := range list {
		t.index.touch(storedKey(list[i].key))
	}
	likely := make([]uint32, 0, prefetchRun)
	for i := range list {
		if pos, ok := t.index.find(storedKey(list[i].key), func(uint32) bool { return true }); ok {
			likely = append(likely, pos)
		}
	}
	for _, pos := range likely {
		t.at(pos).use.Load()
	}
}

// put stores the places of some series, of which new ones will lie in that order.
func (t *table) put(list ...series) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.countLocked()
	limit := t.limit()
	for i := range list {
		k, p := storedKey(list[i].key), list[i].place
		pos, found := t.find(k)
		if !found {
			if t.keys >= limit {
				continue
			}
			pos = t.take()
			t.index.add(k, pos)
			t.keys++
		}
		t.at(pos).set(k, p.ref, uint32(p.shard)<<16|uint32(t.period))
	}
}

// take returns the position of an unused entry at the end.
func (t *table) take() uint32 {
	if t.tail%pageLen == 0 {
		if len(t.free) == 0 {
			t.free = append(t.free, uint32(len(t.pages)))
			t.pages = append(t.pages, nil)
		}
		n := t.free[len(t.free)-1]
		t.free, t.pages[n], t.tail = t.free[:len(t.free)-1], new(page), n*pageLen
	}
	t.tail++
	return t.tail - 1
}

// move takes an entry to the end.
func (t *table) move(pos uint32) {
	next := t.take()
	from := t.at(pos)
	t.at(next).set(from.key(), from.ref, from.use.Load())
	t.index.move(from.key(), pos, next)
	from.a = 0
}

// reorder follows a sender whose order has changed, as Prometheus' does when it changes its number of queues.
func (t *table) reorder(list []series) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := 0; i < len(list) && t.moved < t.keys/4; i++ {
		if pos, ok := t.find(storedKey(list[i].key)); ok {
			t.move(pos)
			t.moved++
		}
	}
}

// age starts a new period, and frees the pages of which an eighth is idle.
func (t *table) age() {
	t.mu.Lock()
	t.period = t.period + 1
	t.moved = 0
	pages := len(t.pages)
	t.mu.Unlock()
	for n := range uint32(pages) {
		t.agePage(n)
	}
}

func (t *table) agePage(n uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.countLocked()
	p, live := t.pages[n], 0
	if p == nil {
		return
	}
	for i := range p {
		if t.live(&p[i]) {
			live++
		} else if p[i].a != 0 {
			t.index.remove(p[i].key(), n*pageLen+uint32(i))
			p[i].a = 0
			t.keys--
		}
	}
	if filling := t.tail/pageLen == n && t.tail%pageLen != 0; filling || live > pageLen-pageLen/8 {
		return
	}
	for i := range p {
		if p[i].a != 0 {
			t.move(n*pageLen + uint32(i))
		}
	}
	t.pages[n], t.free = nil, append(t.free, n)
}

func (t *table) len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.keys
}

// joinBudget bounds the table in bytes, and has it give way to the process' work.
func (t *table) joinBudget(budget *memory.Budget, bytes int64) {
	t.cache = budget.Cache("known series", bytes, t.trim)
}

// limit returns the keys that the table may hold now.
func (t *table) limit() int {
	if t.cache == nil {
		return maxKeys
	}
	return int(min(t.cache.Limit()/keyBytes+1, maxKeys))
}

func (t *table) countLocked() {
	if t.cache != nil {
		t.cache.Add(int64(t.keys-t.counted) * keyBytes)
		t.counted = t.keys
	}
}

// trim forgets whole pages of series until the table is within its limit. Their next samples travel with their labels.
func (t *table) trim() {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.countLocked()
	limit := t.limit()
	for n := uint32(0); int(n) < len(t.pages) && t.keys > limit; n++ {
		p := t.pages[n]
		if p == nil || t.tail/pageLen == n {
			continue
		}
		for i := range p {
			if p[i].a != 0 {
				t.index.remove(p[i].key(), n*pageLen+uint32(i))
				t.keys--
			}
		}
		t.pages[n] = nil
		t.free = append(t.free, n)
	}
}
