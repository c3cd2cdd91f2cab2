package store

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// A series can end and return, and its Vitals do not tell when. So what it did at a past time is read from its samples.

// presence is what the samples of a series say about one time.
type presence uint8

const (
	unread   presence = iota
	away              // it had ended, or its next sample was overdue
	due               // its next sample may have been due just then, and may be a stale marker that is still on its way
	expected          // its next sample was not yet due
	proved            // it has a sample at that time, or one on each side with no end between them
)

// A sample is due within one in dueTolerance of an interval.
const dueTolerance = 10

// A Past has the presence of a tenant's live series at one time, by slot.
type Past []presence

func (p Past) of(slot uint32) presence {
	if int(slot) >= len(p) {
		return unread
	}
	return p[slot]
}

// ReadPast takes one tenant or tenant.All. It reads a series that has no sample after the time at only if thorough,
// which is for when samples may have come out of order, so that its last gap is no interval.
func (sh *Shard) ReadPast(ctx context.Context, scope tenant.Scope, at int64, now time.Time, thorough bool) (Past, error) {
	past, doubtful, runs := sh.guessPast(scope, at, now, thorough)
	var samples Samples
	for _, id := range doubtful {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		found := proved
		if !runs.covers(id.ref, at) {
			if err := sh.loadLive(id, at-maxSilence.Milliseconds(), at+maxSilence.Milliseconds(), &samples); err != nil {
				return nil, err
			}
			var run segment.Range
			found, run = presenceAt(at, &samples)
			if found == proved {
				runs.add(id.ref, run)
			}
		}
		past[id.ref.Slot()] = found
	}
	return past, nil
}

// guessPast settles what Vitals can, and lists the series that must be read.
func (sh *Shard) guessPast(scope tenant.Scope, at int64, now time.Time, thorough bool) (past Past, doubtful []ID, _ *provedRuns) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for m := range sh.live.metricsIn(scope) {
		if past == nil {
			past = make(Past, len(sh.live.places))
		}
		for _, slot := range m.Slots {
			v := sh.recalledTimesOf(slot)
			_, mayBeActive := v.countsAt(at, now)
			v.Newest = sh.live.at(sh.latestStream(slot)).newest // A delayed marker is no sender's sample.
			switch {
			case v.Loaded || !mayBeActive:
				past[slot] = away
			case at > v.Newest && v.presenceSinceNewest(at) == expected && sh.mayBeDue(slot, at):
				past[slot] = due
			case at < v.Newest, thorough && v.presenceSinceNewest(at) == expected:
				s := sh.live.at(slot)
				doubtful = append(doubtful, ID{s.key, batch.MakeRef(slot, s.gen)})
			default:
				past[slot] = v.presenceSinceNewest(at)
			}
		}
	}
	return past, doubtful, sh.currentRuns()
}

// mayBeDue reports whether any sender of a series may have scraped at a time after their newest samples. Its stale marker would
// end the series. A replica that has lost the target, or is silent, can be back at any time.
func (sh *Shard) mayBeDue(slot uint32, at int64) bool {
	if sh.live.at(sh.latestStream(slot)).hasLostBeat() {
		return true
	}
	if !sh.live.at(slot).is(replicated) {
		return false
	}
	for stream, replica := range sh.replicas.Of(slot).Streams {
		if dedup.RoleOf(sh.replicas.Name(replica)) != dedup.Sent {
			continue
		}
		own := sh.live.at(stream)
		v := Vitals{Newest: own.newest}
		v.Stale, v.Gap = sh.ending(stream)
		if v.Stale || own.hasLostBeat() || v.presenceSinceNewest(at) != expected {
			return true
		}
	}
	return false
}

// hasLostBeat reports whether a series has had several gaps, and the last does not tell when its next sample is due.
// It may be a hole, and a sender that was held up scrapes once out of turn.
func (s *series) hasLostBeat() bool {
	return (s.gap == 0 || s.is(offBeat)) && s.oldest < s.newest-int64(s.gap)
}

// presenceAt takes the samples around a time. With proved it returns all the times around that one which are proved too.
func presenceAt(at int64, s *Samples) (presence, segment.Range) {
	last := sort.Search(len(s.T), func(i int) bool { return s.T[i] > at }) - 1
	if last < 0 || value.IsStaleNaN(s.V[last]) {
		return away, segment.Range{}
	}
	gap := usualGap(s.T)
	leadsOn := func(i int) bool {
		return !value.IsStaleNaN(s.V[i]) && s.T[i+1]-s.T[i] <= silenceOf(gap).Milliseconds()
	}
	from, to := last, last
	for from > 0 && leadsOn(from-1) {
		from--
	}
	for to+1 < len(s.T) && leadsOn(to) {
		to++
	}
	run := segment.Range{MinT: s.T[from], MaxT: s.T[to]}
	if value.IsStaleNaN(s.V[to]) {
		run.MaxT--
	}
	if at <= run.MaxT {
		return proved, run
	}
	return Vitals{Newest: s.T[last], Gap: gap}.presenceSinceNewest(at), segment.Range{}
}

// presenceSinceNewest takes a time from Newest on. An overdue sample may be a stale marker in a request that was overtaken.
func (v Vitals) presenceSinceNewest(at int64) presence {
	silent, gap := at-v.Newest, int64(v.Gap)
	switch {
	case silent == 0:
		return proved
	case at > v.EndsAt(), gap > 0 && silent > gap+gap/dueTolerance:
		return away
	case gap > 0 && silent >= gap-gap/dueTolerance:
		return due
	}
	return expected
}

// usualGap returns the lower median of the gaps between some times, or 0 if there is only one.
func usualGap(times []int64) int32 {
	if len(times) < 2 {
		return 0
	}
	gaps := make([]int32, len(times)-1)
	for i := range gaps {
		gaps[i] = segment.GapBetween(times[i], times[i+1])
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

// runsLast is how long a proved run is trusted. A late stale marker can cut one, and a quota waits for longer than this for those.
const runsLast = 30 * time.Second

// provedRuns saves a backlog, which is counted at many times, from reading every series for each. It is no part of the state.
type provedRuns struct {
	began    time.Time
	deletion uint64 // the shard's last one then

	mu    sync.Mutex
	byRef map[batch.Ref]segment.Range
}

// currentRuns needs mu, if only for reading.
func (sh *Shard) currentRuns() *provedRuns {
	runs := sh.provedRuns.Load()
	if runs == nil || runs.deletion != sh.deletions.lastSeen() || time.Since(runs.began) > runsLast {
		runs = &provedRuns{began: time.Now(), deletion: sh.deletions.lastSeen(), byRef: map[batch.Ref]segment.Range{}}
		sh.provedRuns.Store(runs)
	}
	return runs
}

func (r *provedRuns) covers(ref batch.Ref, at int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	run, ok := r.byRef[ref]
	return ok && run.Overlaps(at, at)
}

func (r *provedRuns) add(ref batch.Ref, run segment.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byRef[ref] = run
}
