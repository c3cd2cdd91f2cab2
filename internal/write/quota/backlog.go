package quota

import (
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

// A backlog brings series faster than they end or retire. An hour of short jobs, sent in a minute, would count all at once, and
// lose series that would have got in on time. So such a sender is told to wait. The series ahead of it go within the time by
// which they were late, so it falls no further behind than it was.

const (
	// A series waits only for at least this part of the limit, so that a runaway does not wait for a few stragglers.
	backlogPart = 64
	// behindAfter is as in store.Count.Overdue.
	behindAfter = 5 * time.Minute
	// timeGrain, in milliseconds, bounds the size of a timeline.
	timeGrain = 10_000
)

// backlog has the store.Late series of each job and of each metric.
type backlog map[key]*[measures]timeline

// timeline sums weights by the time at which they would have left a measure.
type timeline struct {
	weights  map[int64]int64
	enoughAt int64 // see reaches, or 0 if it must be found again
}

func (t *timeline) add(at, weight int64) {
	if t.weights == nil {
		t.weights = map[int64]int64{}
	}
	t.weights[at-at%timeGrain] += weight
	t.enoughAt = 0
}

// reaches returns the first time by which the sum is at least enough, which must be about the same at each call.
func (t *timeline) reaches(enough int64) int64 {
	if t.enoughAt != 0 {
		return t.enoughAt
	}
	t.enoughAt = math.MaxInt64
	for _, at := range slices.Sorted(maps.Keys(t.weights)) {
		enough -= t.weights[at]
		if enough <= 0 {
			t.enoughAt = at
			break
		}
	}
	return t.enoughAt
}

// ignoresLate reports whether the node has so much room that late series are not worth finding.
func (l *Ledger) ignoresLate() bool { return l.total.Resident < l.limit/2 }

// NoteLate takes what a shard tells its store.Counter. It holds until the second EndReview from now.
func (l *Ledger) NoteLate(late []store.Late, now time.Time) {
	if l.ignoresLate() {
		return
	}
	earliest := now.Add(-batch.HistoryAge - timeGrain*time.Millisecond).UnixMilli()
	for _, s := range late {
		for _, family := range [...]key{jobOf(s.Group), metricOf(s.Group)} {
			timelines := l.backlogs[0][family]
			if timelines == nil {
				timelines = new([measures]timeline)
				l.backlogs[0][family] = timelines
			}
			timelines[counted].add(max(s.EndsAt, earliest), s.Weight)
			timelines[resident].add(max(s.RetiresAt, earliest), s.Weight)
		}
	}
}

// EndReview says that every shard has told of all its late series since the last call.
func (l *Ledger) EndReview() {
	l.backlogs = [2]backlog{{}, l.backlogs[0]}
	l.reviews++
}

// knowsLate reports whether a whole review has passed since late series were last ignored. A backlog can fill a node in less.
func (l *Ledger) knowsLate() bool { return l.reviews >= 2 }

func (a Ask) isBehind(now time.Time) bool { return a.Span.Oldest < now.Add(-behindAfter).UnixMilli() }

// totalFor returns the node's size as a new series meets it. Series that are behind take no room from the present. Otherwise a
// backlog that has just filled the node would cost its own sender, now on time, every new series for five minutes.
func (l *Ledger) totalFor(measure int, ask Ask, now time.Time) int64 {
	if measure == counted && !ask.isBehind(now) {
		return l.total.Counted - l.total.Overdue
	}
	return measured(l.total, measure)
}

// mayWait reports whether series of the same job or metric take room that they would have given up by the time of a new
// series' first sample. In doubt a series waits, since one that is refused is lost.
func (l *Ledger) mayWait(measure int, ask Ask, now time.Time) bool {
	if measure == counted && !ask.isBehind(now) { // Those series take no room from it.
		return false
	}
	if ask.isBehind(now) && !l.knowsLate() {
		return true
	}
	for _, b := range l.backlogs {
		for _, family := range [...]key{jobOf(ask.Group), metricOf(ask.Group)} {
			if timelines := b[family]; timelines != nil && timelines[measure].reaches(l.limit/backlogPart) < ask.Span.Oldest {
				return true
			}
		}
	}
	return false
}
