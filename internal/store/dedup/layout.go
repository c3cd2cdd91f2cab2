package dedup

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// When a histogram gains or loses a bucket, that bucket's streams are unlike the others', and Choose may take it from another scrape.
// The bucket +Inf is in every layout. So around such a change, the bucket shows the scrapes that +Inf does.

// TotalBound is the le of that bucket.
const TotalBound = "+Inf"

// layoutSamples is for how many scrapes on each side of the change. After a gain it is Settled, since until then the bucket
// has fewer gaps than +Inf to tell its interval by.
const layoutSamples = 4

// layoutChange is the times around a scrape that has gained or lost a bucket.
type layoutChange struct {
	span
	lostAfter int64 // the time of the scrape before, or math.MaxInt64 if it has gained one
}

// FollowTotal changes a bucket's runs from a time on, given the streams and runs of its histogram's bucket +Inf.
func FollowTotal(runs []Run, bucket []Stream, totalRuns []Run, total []Stream, from int64) []Run {
	changes := layoutChanges(bucket, total)
	if len(changes) == 0 {
		return runs
	}
	var picked []Run
	for _, one := range splitRuns(totalRuns) {
		t := one.timeIn(total)
		lostAfter, isNear := changes.at(t)
		if !isNear || t < from || total[one.Stream].Role != Sent {
			continue
		}
		if i, found := slices.BinarySearch(bucket[one.Stream].T, t); found && one.Delay == 0 {
			picked = append(picked, Run{Stream: one.Stream, From: i, To: i + 1})
		} else if one.Delay != 0 || t > lostAfter {
			picked = appendEnd(picked, bucket, t)
		}
	}
	for _, one := range splitRuns(runs) {
		t := one.timeIn(bucket)
		_, isNear := changes.at(t)
		_, hasTotal := total[one.Stream].scrapeOf(bucket[one.Stream], one.From)
		if isJudged := one.Delay != 0 || (hasTotal && bucket[one.Stream].Role == Sent); !isNear || !isJudged {
			picked = append(picked, one)
		}
	}
	slices.SortStableFunc(picked, func(a, b Run) int { return cmp.Compare(a.timeIn(bucket), b.timeIn(bucket)) })
	return joinRuns(slices.CompactFunc(picked, func(a, b Run) bool { return a.timeIn(bucket) == b.timeIn(bucket) }))
}

// appendEnd adds a stale marker at t. Beyond a series' last sample, the store looks for one only if that is a marker too.
func appendEnd(runs []Run, streams []Stream, t int64) []Run {
	last, hasEnded := int64(math.MinInt64), false
	for _, s := range streams {
		if n := len(s.T); n > 0 && s.T[n-1] >= last {
			hasEnded = value.IsStaleNaN(s.V[n-1]) && (hasEnded || s.T[n-1] > last)
			last = s.T[n-1]
		}
	}
	if added, ok := markerAt(streams, t); ok && (t <= last || hasEnded) {
		return append(runs, added)
	}
	return runs
}

// layoutChangeList ascends in both ends of the spans.
type layoutChangeList []layoutChange

func layoutChanges(bucket, total []Stream) (changes layoutChangeList) {
	for rank, all := range total {
		own := bucket[rank]
		if !all.HasEvents() {
			continue
		}
		next, had := 0, false
		for i, t := range all.T {
			for next < len(own.T) && own.T[next] < t {
				next++
			}
			has := next < len(own.T) && own.T[next] == t && !value.IsStaleNaN(own.V[next])
			isSent := func(k int) bool {
				at, ok := all.scrapeOf(own, k)
				return ok && at == i
			}
			bothSucceeded := i > 0 && !value.IsStaleNaN(all.V[i-1]) && !value.IsStaleNaN(all.V[i])
			if bothSucceeded && has != had && t-all.T[i-1] <= sampleReach && (isSent(next) || isSent(next-1)) {
				change := layoutChange{aroundChange(total, t, layoutSamples), all.T[i-1]}
				if has {
					change = layoutChange{aroundChange(total, t, Settled), math.MaxInt64}
				}
				if !isSent(next) { // The marker is early, and none may be shown over LongestDelay after it.
					change.to = min(change.to, own.T[next-1]+LongestDelay)
				}
				changes = append(changes, change)
			}
			had = has
		}
	}
	slices.SortFunc(changes, func(a, b layoutChange) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	for i := 1; i < len(changes); i++ {
		changes[i].to = max(changes[i].to, changes[i-1].to)
	}
	return changes
}

// scrapeOf returns which of the stream's samples is of the same scrape as sample k of another bucket.
func (s Stream) scrapeOf(bucket Stream, k int) (i int, ok bool) {
	if k < 0 || k >= len(bucket.T) {
		return 0, false
	}
	t := bucket.T[k]
	i, ok = slices.BinarySearch(s.T, t)
	if ok || !value.IsStaleNaN(bucket.V[k]) {
		return i, ok
	}
	if i == len(s.T) || (i > 0 && t-s.T[i-1] <= s.T[i]-t) {
		i--
	}
	if i < 1 || s.T[i]-s.T[i-1] > sampleReach {
		return 0, false
	}
	return i, max(t-s.T[i], s.T[i]-t) <= Skew(s.T[i]-s.T[i-1])
}

func aroundChange(total []Stream, t int64, after int) span {
	around := spanAround(t, LongestDelay)
	for _, s := range total {
		at, _ := slices.BinarySearch(s.T, t)
		if s.Role == Sent && at >= layoutSamples {
			around.from = max(around.from, s.T[at-layoutSamples])
		}
		if s.Role == Sent && at+after < len(s.T) {
			around.to = min(around.to, s.T[at+after])
		}
	}
	return around
}

// at returns the earliest lostAfter of the changes around a time, if there are any.
func (l layoutChangeList) at(t int64) (lostAfter int64, found bool) {
	lostAfter = math.MaxInt64
	i, _ := slices.BinarySearchFunc(l, t, func(c layoutChange, t int64) int { return cmp.Compare(c.to, t) })
	for ; i < len(l) && l[i].from <= t; i++ {
		lostAfter = min(lostAfter, l[i].lostAfter)
		found = true
	}
	return lostAfter, found
}

// timeIn returns when the run's first sample is shown.
func (r Run) timeIn(streams []Stream) int64 { return streams[r.Stream].T[r.From] + r.Delay }

// splitRuns returns a run for each sample.
func splitRuns(runs []Run) (split []Run) {
	for _, r := range runs {
		for i := r.From; i < r.To; i++ {
			split = append(split, Run{Stream: r.Stream, From: i, To: i + 1, Delay: r.Delay})
		}
	}
	return split
}

func joinRuns(runs []Run) (joined []Run) {
	for _, r := range runs {
		last := len(joined) - 1
		if last >= 0 && r.Delay == 0 && joined[last] == (Run{Stream: r.Stream, From: joined[last].From, To: r.From}) {
			joined[last].To = r.To
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}
