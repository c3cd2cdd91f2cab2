package summary

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"unique"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/store"
)

// roster numbers the series that a feed's parts have, and knows how far each has got. It also holds their recent values
// (columns.go). Its lock is held only for a batch of series, and never while samples are read.
type roster struct {
	store *store.Shard
	// perHold is its memory for each hold, in 1024ths of a byte, at the last account.
	perHold atomic.Int64

	mu      contain.Mutex
	ids     []store.ID // by number; zero where that is free
	entries []entry    // parallel to ids
	index   index      // of the numbers in use
	free    []int32    // descending
	holds   int        // the sum over entries
	unheld  int        // numbers in use that nothing holds
	births  uint32     // of new series, as told by the feed

	columns  []*stepValues // the latest first
	instants map[unique.Handle[expression]]instantUse
	// version changes whenever a value may change though its series' seen does not.
	version uint64
}

// entry is what is known of one series.
type entry struct {
	seen  int64  // the time of its newest sample when last observed, or never
	born  uint32 // roster.births at its birth, or 0 if it is older than the entry
	holds int32  // members and news that name it
	// interval is the time between its two newest samples, or 0.
	interval int32
	changed  moment // when seen last changed
	traits   trait
}

type trait uint8

const (
	// ended says that the series is taken to get no more samples. Only the feed observes it then, and tells if it does.
	ended trait = 1 << iota
	// retired is ended for certain, unless the feed says that the series is back.
	retired
	// revenant has ended at some time, so a part that selects it may not have had it as a member.
	revenant
	// notStale says that the sample at seen is known not to be a stale marker.
	notStale
)

func (e *entry) is(t trait) bool { return e.traits&t != 0 }

// progress is how far a series has got.
type progress struct {
	final  int64 // up to this time its values change only with news from the feed
	newest int64 // it has no later sample; forever if that is not known
}

// moment is the clock in units of momentLength, modulo three days.
type moment int16

const momentLength = 4_000

func momentOf(millis int64) moment { return moment(millis / momentLength) }

func (r *roster) count() int                 { return len(r.ids) }
func (r *roster) key(i int) store.ID         { return r.ids[i] }
func (r *roster) is(i int, id store.ID) bool { return r.ids[i].Same(id) }

func (r *roster) findLocked(id store.ID) (int32, bool) {
	if r.index == nil {
		return 0, false
	}
	n := *slot(r.index, r, id)
	return n - 1, n > 0
}

// findAfterLocked is findLocked for the series of a selection. Those come in one order, so most follow the one before.
func (r *roster) findAfterLocked(before int32, id store.ID) (int32, bool) {
	if n := before + 1; int(n) < len(r.ids) && r.ids[n].Same(id) {
		return n, true
	}
	return r.findLocked(id)
}

// enrollLocked returns the number of a series, with one more hold on it.
func (r *roster) enrollLocked(id store.ID, now int64) int32 {
	n, known := r.findLocked(id)
	if !known {
		n = r.addLocked(id, entry{seen: never, changed: momentOf(now)})
	}
	r.holdLocked(n)
	return n
}

func (r *roster) holdLocked(n int32) {
	r.entries[n].holds++
	if r.entries[n].holds == 1 {
		r.unheld--
	}
	r.holds++
}

func (r *roster) addLocked(id store.ID, e entry) (n int32) {
	if last := len(r.free) - 1; last >= 0 {
		n = r.free[last]
		r.free = r.free[:last]
		r.ids[n], r.entries[n] = id, e
	} else {
		n, r.ids, r.entries = int32(len(r.ids)), appendTight(r.ids, id), appendTight(r.entries, e)
	}
	r.unheld++
	if 3*len(r.index) < 4*len(r.ids) {
		r.reindexLocked()
	} else {
		*slot(r.index, r, id) = n + 1
	}
	return n
}

func (r *roster) reindexLocked() {
	r.index = make(index, 1<<bits.Len(uint(len(r.ids)+len(r.ids)/3)))
	for n, id := range r.ids {
		if id != (store.ID{}) {
			r.index.insert(id.Hash(), n)
		}
	}
}

// letGo gives up one hold on each number.
func (r *roster) letGo(numbers ...int32) {
	for some := range slices.Chunk(numbers, longBatch) {
		r.mu.Hold(func() {
			for _, n := range some {
				r.entries[n].holds--
				if r.entries[n].holds == 0 {
					r.unheld++
				}
			}
			r.holds -= len(some)
		})
	}
}

// tidyLocked frees the numbers that nothing holds, once they are worth a new index.
func (r *roster) tidyLocked() {
	if r.unheld <= len(r.ids)/16 {
		return
	}
	end := len(r.ids)
	for end > 0 && r.entries[end-1].holds == 0 {
		end--
	}
	r.free = nil
	r.unheld = 0
	for n := len(r.ids) - 1; n >= 0; n-- {
		if r.entries[n].holds > 0 {
			continue
		}
		r.ids[n], r.entries[n] = store.ID{}, entry{traits: ended | retired}
		r.forgetLocked(int32(n), never)
		if n < end {
			r.free = append(r.free, int32(n))
		}
	}
	r.ids, r.entries = shrink(r.ids[:end]), shrink(r.entries[:end])
	r.version++
	r.reindexLocked()
}

// accountLocked brings perHold up to date.
func (r *roster) accountLocked() {
	n := sizeOf(r.ids) + sizeOf(r.entries) + sizeOf(r.index) + sizeOf(r.free)
	for _, c := range r.columns {
		n += c.bytes()
	}
	r.perHold.Store(int64(n) << 10 / int64(max(r.holds, 1)))
}

// share returns the part of the roster's memory that so many holds are charged for.
func (r *roster) share(holds int) int64 {
	return r.perHold.Load() * int64(holds) >> 10
}

// warmLocked brings some series' entries into the processor's cache, in a loop so tight that its misses overlap.
func (r *roster) warmLocked(numbers []int32) {
	var sum uint64
	for _, n := range numbers {
		sum += uint64(r.entries[n].seen) + r.ids[n].Hash()
	}
	runtime.KeepAlive(sum)
}

// observe returns the progress of some series, which is valid until the next call. It asks the store about those that are
// not yet known to be final at the time given.
func (r *roster) observe(numbers []int32, at int64, sc *scratch) []progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.observeLocked(numbers, at, sc)
	sc.progress = sc.progress[:0]
	for _, n := range numbers {
		switch e := &r.entries[n]; {
		case e.is(ended):
			sc.progress = append(sc.progress, progress{final: forever, newest: e.seen})
		case e.seen >= at:
			sc.progress = append(sc.progress, progress{final: e.seen, newest: forever})
		default:
			sc.progress = append(sc.progress, progress{final: e.seen, newest: e.seen})
		}
	}
	for i, k := range sc.asked {
		if sc.pulses[i].Newest == store.Retired {
			sc.progress[k].newest = forever
		}
	}
	return sc.progress
}

// observeLocked leaves in sc.asked the places in numbers that it asked about, and in sc.pulses the answers.
func (r *roster) observeLocked(numbers []int32, at int64, sc *scratch) {
	sc.asked = sc.asked[:0]
	sc.ids = sc.ids[:0]
	for k, n := range numbers {
		if e := &r.entries[n]; e.seen < at && !e.is(ended) {
			sc.asked = append(sc.asked, int32(k))
			sc.ids = append(sc.ids, r.ids[n])
		}
	}
	if len(sc.asked) == 0 {
		return
	}
	sc.pulses = r.store.Pulses(sc.pulses[:0], sc.ids)
	now := momentOf(sc.now)
	for i, k := range sc.asked {
		n, pulse := numbers[k], &sc.pulses[i]
		switch e := &r.entries[n]; {
		case pulse.Newest > e.seen:
			r.forgetLocked(n, firstUnseen(e.seen, pulse))
			e.seen = pulse.Newest
			e.interval = pulse.Gap
			e.changed = now
			e.traits = e.traits &^ notStale
		case pulse.Newest == store.Retired: // it may have had more samples, which the next review finds
			r.forgetLocked(n, e.seen+1)
			r.version++
		}
	}
}

// firstUnseen returns a time that is not after a series' first sample since seen.
func firstUnseen(seen int64, now *store.Pulse) int64 {
	if now.Newest-int64(now.Gap) == seen {
		return now.Newest
	}
	return seen + 1
}

// reachOf returns the last time at which samples up to newest give a value.
func reachOf(newest, reach int64) int64 { return min(newest, math.MaxInt64-reach) + reach - 1 }
