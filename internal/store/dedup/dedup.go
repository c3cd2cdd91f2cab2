// Package dedup chooses which samples a query sees when several replicas of a sender, such as a Prometheus pair, have
// written the same series. It is a pure function: it has no clock, no I/O and no memory of earlier calls.
//
// Each replica's samples are a stream, and streams are ranked. A sample is shown if it stands and yields to no better stream.
//
//   - A sample stands unless another replica did better at that time. A stale marker or an up of 0 is refuted by successes
//     on both sides of it, and is not believed while those may be on their way (failure.go). Part of a histogram is refuted by
//     the whole (histogram.go).
//   - A sample yields to a stream that has missed no scrape there, or beside which it would count a scrape twice or
//     make a counter fall (yield.go, order.go). A gap that the stream's jitter explains is no missed scrape (pace.go).
//
// The stale markers that Tidemark guesses have streams of their own, and are added last (guess.go). So are a backfill's results (filled.go)
// and a repair's (revised.go).
//
// Where a label changes, the caller then moves the markers of the old series and the new, so that one shows at a time (kin.go).
//
// For example, with scrapes every 15 s, where a misses two:
//
//	a      0   15            60   75
//	b        8    23 38 53      68   83
//	shown  0   15 23 38      60   75
//
// The store's caches rely on these properties, which properties_test.go checks on random input:
//
//  0. If only one rank has samples, all are shown.
//  1. Whether a sample at t is shown depends only on the samples of the family and its kin in [t-Reach, t+Reach], and
//     mostly on far fewer: see Affected (window.go).
//  2. Most appends to a settled family have a known effect: see Lead (lead.go).
package dedup

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/tenant"
)

// Times and durations are in milliseconds.
const (
	// Version rises with every change to what is shown.
	Version = 19
	// Settled is how many gaps on each side of a sample tell its interval. So that many Steady ones settle what came before.
	Settled = 10

	// beatGaps is how many Steady gaps in a row make a beat, in which a stream is taken to have missed no scrape.
	beatGaps = 5
	// longestBeat keeps a replica that crashes every few minutes, after one scrape each time, from passing for healthy.
	longestBeat = 125_000
	// batchDelay is how long Prometheus may hold a sample before sending it.
	batchDelay = 5_000
)

// Stream is one replica's samples of one series, ascending in time. A native histogram's value is its count.
type Stream struct {
	T    []int64
	V    []float64
	Role Role
	// Replica is the same in all series, unlike a rank. It is 0 for a sender with no name. Choose does not need it.
	Replica uint32
	// IsSpare says that its samples came with no replica's name, and have a stream of their own only since a load has kept them apart.
	IsSpare bool
}

// Run says that samples [From, To) of the stream with rank Stream are shown.
type Run struct {
	Stream, From, To int
	// Delay is 0, unless the run is one stale marker, which is shown so long after sample From in place of that.
	Delay int64
}

// Steady reports whether a gap between two samples keeps the beat of the gap before: to within a tenth, and a second.
func Steady(before, gap int64) bool {
	if max(before, gap) > longestBeat {
		return false
	}
	jitter := max(gap-before, before-gap)
	return jitter <= 1000 && 10*jitter <= before
}

// Patience is how far another replica may run past a stream's last sample before the stream's next one counts as missed.
func Patience(gap int64) int64 { return gap + batchDelay }

// ZeroFailing lists the metrics that Prometheus sets to 0 when a scrape fails, and seldom otherwise.
func ZeroFailing() []string {
	return []string{"up", "scrape_samples_scraped", "scrape_samples_post_metric_relabeling"}
}

// ZeroFails reports whether ZeroFailing lists a metric.
func ZeroFails(metric string) bool { return slices.Contains(ZeroFailing(), tenant.Metric(metric)) }

// Chooser holds the memory that Choose reuses. The zero value is ready. It is not safe for concurrent use.
type Chooser struct {
	// Spent rises each time that a sample is judged. Budget limits it, unless it is 0.
	Spent, Budget int

	family  []series
	runs    [][]Run
	from    int64     // the runs say nothing of earlier times
	torn    [][]int64 // by rank
	cursors []int
	judged  map[sampleID]bool // whether samples are shown, within one window

	times    []int64    // of one replica's samples, in all buckets
	presence []presence // by bucket
	present  []series
	compared int // how often a bucket was compared with another replica's, for tests
}

// Choose returns what is shown of each series, as runs that ascend strictly in time. They are valid until the next call.
//
// A family is all the series that differ only in le, or else one series. family[i][rank] is a stream, which may be empty.
// Rank 0 is the best, and a rank is the same replica in each series. zeroFails is ZeroFails of the family's metric.
func (c *Chooser) Choose(family [][]Stream, zeroFails bool) [][]Run {
	return c.ChooseFrom(family, zeroFails, math.MinInt64)
}

// ChooseFrom is Choose for only the samples from a time on.
func (c *Chooser) ChooseFrom(family [][]Stream, zeroFails bool, from int64) [][]Run {
	c.load(family, zeroFails)
	c.markTorn()
	c.from = from
	c.runs = resize(c.runs, len(family))
	for i, s := range c.family {
		for rank := range s {
			c.markShown(s, rank, from)
		}
		c.runs[i] = s.insertDelayed(c.appendRuns(c.runs[i][:0], s), from)
		c.runs[i] = s.insertFilled(c.runs[i], family[i], from)
		c.runs[i] = insertRevised(c.runs[i], family[i], from)
		c.runs[i] = insertGuesses(c.runs[i], family[i], from)
	}
	return c.runs
}

// load gives every series the same number of tracks.
func (c *Chooser) load(family [][]Stream, zeroFails bool) {
	if c.judged == nil {
		c.judged = map[sampleID]bool{}
	}
	ranks := countRanks(family)
	c.family = resize(c.family, len(family))
	for i, streams := range family {
		c.family[i] = resize(c.family[i], ranks)
		for rank := range ranks {
			var stream Stream
			if rank < len(streams) && streams[rank].Role == Sent {
				stream = streams[rank]
			}
			c.family[i][rank].load(stream, zeroFails)
		}
	}
}

// markShown asks shows about each sample of a stream, except in stretches where the answer is plain.
func (c *Chooser) markShown(s series, rank int, from int64) {
	own := &s[rank]
	first, _ := slices.BinarySearch(own.T, from)
	for i := first; i < len(own.T); {
		hiddenUntil, aloneUntil := s[:rank].plainAfter(own.T[i])
		switch {
		case own.T[i] <= hiddenUntil:
			i = own.after(hiddenUntil)
		case own.T[i] <= aloneUntil && own.kinds[i] == success:
			for ; i < len(own.T) && own.T[i] <= aloneUntil && own.kinds[i] == success; i++ {
				own.shown[i] = true
			}
		default:
			own.shown[i] = c.shows(s, rank, i)
			i++
		}
	}
}

// plainAfter returns until when, from t on, one of the streams keeps its beat, and until when all are out of reach.
func (s series) plainAfter(t int64) (beatUntil, absentUntil int64) {
	beatUntil, absentUntil = math.MinInt64, math.MaxInt64
	for rank := range s {
		better := &s[rank]
		if b, ok := better.beatAt(t); ok {
			beatUntil = max(beatUntil, b.to)
		}
		if next := better.after(t - Reach - 1); next < len(better.T) {
			absentUntil = min(absentUntil, better.T[next]-Reach-1)
		}
	}
	return beatUntil, absentUntil
}

// appendRuns merges the samples that are marked as shown. No two of them have the same time.
func (c *Chooser) appendRuns(runs []Run, s series) []Run {
	next := c.zeroCursors(len(s))
	for {
		first := -1
		firstTime, secondTime := int64(math.MaxInt64), int64(math.MaxInt64)
		for rank := range s {
			skipped := slices.Index(s[rank].shown[next[rank]:], true)
			if skipped < 0 {
				next[rank] = len(s[rank].T)
				continue
			}
			next[rank] += skipped
			t := s[rank].T[next[rank]]
			secondTime = min(secondTime, max(t, firstTime))
			if first < 0 || t < firstTime {
				first, firstTime = rank, t
			}
		}
		if first < 0 {
			return runs
		}
		own := &s[first]
		to := next[first] + 1
		for to < len(own.T) && own.shown[to] && own.T[to] < secondTime {
			to++
		}
		runs = append(runs, Run{Stream: first, From: next[first], To: to})
		next[first] = to
	}
}

func (c *Chooser) zeroCursors(n int) []int {
	c.cursors = resize(c.cursors, n)
	clear(c.cursors)
	return c.cursors
}

// resize returns a slice of length n, which keeps the old elements and their memory.
func resize[E any](list []E, n int) []E {
	list = list[:cap(list)]
	return slices.Grow(list, max(n-len(list), 0))[:n]
}
