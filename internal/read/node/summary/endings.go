package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store"
)

// When a live series counts as ended. Silence is timed by this node's clock and not by the samples', so a source that is
// always late never ends.
const (
	endAfterStale   = 60_000 // if its last sample is a stale marker, which a failed scrape also writes
	endAfterSilence = 600_000

	// reviewBatch is few, since a series that has retired takes a look into the files.
	reviewBatch = 128
)

// watchList is the series that have ended and are still live. The feed asks after them when the store says that a
// watched series has a new sample, and at each review.
type watchList struct {
	ids    []store.ID
	seen   []int64 // parallel to ids
	woken  uint64  // the store's, at the last check
	unsure bool    // one may have had a sample before it was watched
}

func (f *feed) watchLocked(id store.ID, seen int64) {
	w := &f.watched
	w.ids = append(w.ids, id)
	w.seen = append(w.seen, seen)
	w.unsure = !f.shard.store.Watch(id, seen) || w.unsure
}

// review finds the series that have ended, and frees the numbers of those that no part has.
func (f *feed) review(sc *scratch) error {
	f.mu.Hold(func() {
		f.watched.unsure = len(f.watched.ids) > 0 // Only a check finds those that have retired.
		f.followLocked()
	})
	r := &f.roster
	r.mu.Hold(r.tidyLocked)
	series := r.size()
	var numbers [reviewBatch]int32
	for first := 0; first < series; first += reviewBatch {
		for i := range numbers {
			numbers[i] = int32(first + i)
		}
		if err := f.reviewSome(numbers[:min(reviewBatch, series-first)], never, sc); err != nil {
			return err
		}
		sc.pause()
	}
	return nil
}

// reviewSome observes some series, and notes those that have ended. The samples of retired ones matter only from oldest on.
// It holds the feed's lock, or the feed could pass over a sample that comes between the pulse and the note.
func (f *feed) reviewSome(numbers []int32, oldest int64, sc *scratch) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, q := range f.roster.quiet(numbers, sc) {
		var err error
		if q.pulse.Newest == store.Retired {
			err = f.retireLocked(q.number, q.id, max(q.seen+1, oldest), sc)
		} else {
			err = f.endIfOverLocked(q, sc)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// quietSeries may have ended.
type quietSeries struct {
	number int32
	id     store.ID
	entry
	pulse store.Pulse
}

func (q *quietSeries) silentTooLong(now int64) bool {
	return momentLength*int64(momentOf(now)-q.changed) >= endAfterSilence
}

func (r *roster) quiet(numbers []int32, sc *scratch) (list []quietSeries) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.observeLocked(numbers, forever, sc)
	for i, k := range sc.asked {
		n, pulse := numbers[k], &sc.pulses[i]
		if e := &r.entries[n]; e.seen > sc.now-endAfterStale && pulse.Newest != store.Retired {
			continue
		}
		q := quietSeries{n, r.ids[n], r.entries[n], *pulse}
		mayBeStale := !q.is(notStale) && (!pulse.HasValue || value.IsStaleNaN(pulse.Value))
		if pulse.Newest == store.Retired || mayBeStale || q.silentTooLong(sc.now) {
			list = append(list, q)
		}
	}
	return list
}

func (f *feed) endIfOverLocked(q quietSeries, sc *scratch) error {
	sh, r := f.shard.store, &f.roster
	over := q.silentTooLong(sc.now) || q.pulse.HasValue
	if !over {
		from := q.seen
		if q.pulse.Withdrawn { // as when the standby's stale marker came before the preferred replica's
			from -= endAfterStale
		}
		if err := sh.Load(q.id.With(labels.EmptyLabels()), from, q.seen, &sc.samples); err != nil {
			return err
		}
		n := len(sc.samples.V)
		over = n > 0 && value.IsStaleNaN(sc.samples.V[n-1])
	}
	r.mu.Hold(func() {
		e := &r.entries[q.number]
		over = over && e.seen == q.seen
		if over {
			e.traits |= ended
		} else if e.seen == q.seen {
			e.traits |= notStale
		}
	})
	if over {
		f.watchLocked(q.id, q.seen)
	}
	return nil
}

// retireLocked notes the end of a series whose life is over, and which has been seen up to from.
func (f *feed) retireLocked(n int32, id store.ID, from int64, sc *scratch) error {
	last, err := lastFrom(f.shard.store, id, from, sc)
	if err != nil {
		return err
	}
	r := &f.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &r.entries[n]
	if r.ids[n] == id {
		r.forgetLocked(n, e.seen+1)
		r.version++
		e.seen = max(e.seen, last, from-1)
		e.traits = ended | retired | revenant
	}
	return nil
}

// lastFrom returns the time of a series' last sample, or never if that is before from.
func lastFrom(sh *store.Shard, id store.ID, from int64, sc *scratch) (int64, error) {
	last := int64(never)
	s := id.With(labels.EmptyLabels())
	stats, ok, err := sh.Stats(s, from, math.MaxInt64)
	if err != nil {
		return never, err
	}
	if ok && stats.Count > 0 { // then only stale markers are left to decode
		last, from = stats.LastT, stats.LastT+1
	}
	if err := sh.Load(s, from, math.MaxInt64, &sc.samples); err != nil {
		return never, err
	}
	if n := len(sc.samples.T); n > 0 {
		last = sc.samples.T[n-1]
	}
	return last, nil
}

// checkWatchedLocked tells the parts of the ended series that have new samples, and stops watching those and the retired.
func (f *feed) checkWatchedLocked(sc *scratch) error {
	w := &f.watched
	woken := f.shard.store.Woken()
	if woken == w.woken && !w.unsure {
		return nil
	}
	w.woken = woken
	w.unsure = false
	sc.pulses = f.shard.store.Pulses(sc.pulses[:0], w.ids)
	changed := func(i int) bool {
		return sc.pulses[i].Newest > w.seen[i] || sc.pulses[i].Newest == store.Retired
	}
	for i := len(w.ids) - 1; i >= 0; i-- {
		if !changed(i) {
			continue
		}
		if err := f.wakeLocked(w.ids[i], w.seen[i], sc.pulses[i], sc); err != nil {
			return err
		}
		last := len(w.ids) - 1
		w.ids[i], w.seen[i] = w.ids[last], w.seen[last]
		w.ids = w.ids[:last]
		w.seen = w.seen[:last]
	}
	if len(w.ids) < cap(w.ids)/4 {
		w.ids, w.seen = shrink(w.ids), shrink(w.seen)
	}
	return nil
}

// wakeLocked deals with a watched series that has retired, or has samples after seen, or both.
func (f *feed) wakeLocked(id store.ID, seen int64, now store.Pulse, sc *scratch) error {
	sh, r := f.shard.store, &f.roster
	first, over := now.Newest, now.Newest == store.Retired
	if over || firstUnseen(seen, &now) != first {
		if err := sh.Load(id.With(labels.EmptyLabels()), seen+1, math.MaxInt64, &sc.samples); err != nil {
			return err
		}
		first = seen + 1
		if len(sc.samples.T) > 0 {
			first = sc.samples.T[0]
			now.Newest = max(now.Newest, sc.samples.T[len(sc.samples.T)-1])
		}
	}
	var (
		n     int32
		known bool
	)
	r.mu.Hold(func() {
		n, known = r.findLocked(id)
		if known && r.ids[n] == id {
			e := &r.entries[n]
			e.seen, e.changed, e.traits = max(e.seen, now.Newest), momentOf(sc.now), e.traits&revenant
			if over {
				e.traits = ended | retired | revenant
			}
		}
		if known && now.Newest > seen {
			r.forgetLocked(n, first)
			r.version++
		}
	})
	if !known || now.Newest <= seen {
		return nil
	}
	s, found, err := f.labelled(id, first)
	if found {
		f.tellLocked(s, news{kind: resumed, from: first}, sc)
	}
	return err
}

// labelled returns a series with its labels. If it has retired, it is found only while it has a sample from the time given on.
func (f *feed) labelled(id store.ID, from int64) (s store.Series, found bool, err error) {
	if life, live := f.shard.store.Life(id); live {
		return life.Series, true, nil
	}
	all, err := f.shard.store.Select(nil, f.selector, from, math.MaxInt64)
	if i := slices.IndexFunc(all, func(s store.Series) bool { return s.Same(id) }); i >= 0 {
		return id.With(all[i].Labels()), true, err
	}
	return s, false, err
}
