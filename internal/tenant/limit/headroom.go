package limit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A tenant may keep its quota of series, and may hold twice that for 15 minutes. Those are its bounds. At a bound, new series of the
// metrics that grew are refused, and the other metrics share a further quarter of the quota.
//
// With a quota of 100 and 80 steady series, a runaway metric gets 120 series, and a new service can then still add 25.
// This file has no I/O and reads no clock. journal/quota-headroom.md has the reasons.

const (
	// HeadroomLasts is how long a tenant may stay above its quota.
	HeadroomLasts = 15 * time.Minute
	// livePerQuota bounds the series that have not retired, ended ones included. It holds only for late series.
	livePerQuota = 3
	// floodedFor is how long the metrics that grew get no new series, after ended ones have come back and passed the ceiling.
	// It is short, since a rollback waits as long. A target that stays away for longer can gain a second time, and the
	// metrics then wait for HeadroomLasts, by when series that have ended are retired and must ask again.
	floodedFor = 2 * time.Minute
	// A metric has grown if it has gained at least one in grownPart of what the metric that gained most has.
	grownPart = 4
	// savedMetrics bounds each list of a saved Standing.
	savedMetrics = 500
	// noQuota stands for the quota of a tenant that only has a limit for each metric. It can be multiplied.
	noQuota = math.MaxInt64 / 16
)

// A Metric is the hash of a metric's stored name.
type Metric uint64

// MetricOf takes a stored name.
func MetricOf(name string) Metric { return Metric(xxhash.Sum64String(name)) }

// A Cause says why a series is refused.
type Cause string

// The causes. A home of 0.5.0 names none.
const (
	AtTwice     Cause = "twice"      // the tenant has twice its quota, and the metric has grown
	Overdue     Cause = "overdue"    // the tenant has been above its quota for HeadroomLasts, and the metric has grown
	AtCeiling   Cause = "ceiling"    // the other metrics have used their quarter
	TooManyLive Cause = "live"       // the series is late, and the tenant had livePerQuota times the quota, with the series that have ended
	CameBack    Cause = "came_back"  // see floodedFor
	MetricFull  Cause = "per_metric" // the metric has Quota.SeriesPerMetric
	NeverGotIn  Cause = "marker"     // it has only a stale marker, and follows other refusals
)

// A Standing is what no count of a tenant's series can tell. It is saved, so that the next home goes on where the last one stopped.
// It is zero for a tenant that is within its quota, and has had no refusal for HeadroomLasts.
type Standing struct {
	// Quota is the quota of series to which the rest refers.
	Quota int64 `json:"quota,omitempty"`
	// AboveSince is the time from which the tenant has surely been above its quota.
	AboveSince time.Time `json:"above_since,omitzero"`
	// Before has the metrics' sizes from just before the tenant passed its quota.
	Before map[Metric]int64 `json:"before,omitzero"`
	// ReachedAt is when the tenant reached its bound. It is zero while the tenant is below.
	ReachedAt time.Time `json:"reached_at,omitzero"`
	// Grown is the metrics that had grown when the tenant last reached its bound.
	Grown map[Metric]bool `json:"grown,omitempty"`
	// OthersLimit is how many series the metrics outside Grown may have together, while the tenant is at its bound.
	OthersLimit int64 `json:"others_limit,omitempty"`
	// RefusedAt is when a series was last refused while the tenant was at its bound.
	RefusedAt time.Time `json:"refused_at,omitzero"`
	// FloodedUntil is when the metrics in Grown may have new series again. See floodedFor.
	FloodedUntil time.Time `json:"flooded_until,omitzero"`
}

// headroom applies the rule to one tenant. Its numbers are those of the last count, plus the series that were admitted since.
type headroom struct {
	Standing
	unsaved   bool
	perMetric int64
	isOverdue bool
	lostAt    time.Time // when a series was last refused, for any cause

	sizes  map[Metric]int64 // series that have not ended
	total  int64            // of sizes
	others int64            // of sizes outside Grown, while the tenant is at its bound
	live   int64            // total, and the series that have ended within the last 15 minutes

	counted int64 // total at the last count
}

// A tally is a count of a tenant's series, as headroom takes it.
type tally struct {
	sizes map[Metric]int64
	live  int64
	// least is the fewest series that the tenant can have had since the count before.
	least int64
}

// observe takes a new count.
func (h *headroom) observe(t tally, quota Quota, now time.Time) {
	previous := h.sizes
	isNewQuota := h.setQuota(quota)
	h.sizes = t.sizes
	h.live = t.live
	h.total = sumOf(t.sizes)
	if !isNewQuota && previous != nil && t.least > h.counted {
		h.noteReturn(now)
	}
	h.counted = h.total

	switch {
	case h.total <= h.Quota:
		h.setAboveSince(time.Time{})
	case h.AboveSince.IsZero() || t.least <= h.Quota:
		h.setAboveSince(now)
	}
	h.isOverdue = !h.AboveSince.IsZero() && now.Sub(h.AboveSince) >= HeadroomLasts
	h.updateBefore(previous, isNewQuota, now)

	switch {
	case h.total < h.bound():
		h.unsaved = h.unsaved || h.isAtBound()
		h.ReachedAt = time.Time{}
	case h.isAtBound():
		h.others = h.sumOfOthers()
	default:
		h.reachBound(now)
		if isNewQuota { // Otherwise each restart that loses the Standing would add a quarter.
			h.OthersLimit -= h.total - h.bound()
		}
	}
}

// noteReturn follows a count that has found series back which had ended.
func (h *headroom) noteReturn(now time.Time) {
	ceiling := 2*h.Quota + h.Quota/4
	if h.total <= ceiling {
		return
	}
	until := now.Add(floodedFor)
	if h.total > ceiling+2*h.Quota { // One rollback cannot explain so many.
		until = now.Add(HeadroomLasts)
	}
	if until.After(h.FloodedUntil) {
		h.FloodedUntil = until
		h.unsaved = true
	}
}

// goOnWithoutCount takes the place of observe after a count has failed. A home that never counted takes the tenant to have no series,
// or one shard's outage would keep new series from all the others.
func (h *headroom) goOnWithoutCount(quota Quota, now time.Time) {
	if h.sizes == nil {
		h.sizes = map[Metric]int64{}
	}
	if cmp.Or(quota.Series, noQuota) != h.Quota {
		h.observe(tally{sizes: h.sizes, live: h.live}, quota, now)
	}
	h.perMetric = quota.SeriesPerMetric
}

// setQuota reports whether the quota of series differs from that of the Standing. The 15 minutes then begin again.
func (h *headroom) setQuota(quota Quota) (isNew bool) {
	h.perMetric = quota.SeriesPerMetric
	series := cmp.Or(quota.Series, noQuota)
	if series == h.Quota {
		return false
	}
	h.Quota = series
	h.setAboveSince(time.Time{})
	h.ReachedAt = time.Time{}
	h.FloodedUntil = time.Time{}
	return true
}

func (h *headroom) setAboveSince(t time.Time) {
	h.unsaved = h.unsaved || !t.Equal(h.AboveSince)
	h.AboveSince = t
}

// updateBefore keeps Before for a while after a refusal. A runaway whose target fails one scrape must be known when it is back.
func (h *headroom) updateBefore(previous map[Metric]int64, isNewQuota bool, now time.Time) {
	switch {
	case h.total <= h.Quota && !h.refusedWithin(HeadroomLasts, now):
		h.unsaved = h.unsaved || !h.RefusedAt.IsZero()
		h.Standing = Standing{Quota: h.Quota}
	case h.total <= h.Quota, h.Before != nil:
	case !isNewQuota && previous != nil: // Series that had ended are back.
		h.Before = previous
	case h.total < h.bound():
		h.Before = maps.Clone(h.sizes)
	default: // Nobody saw the tenant grow, so its largest metrics pass for those that grew.
		h.Before = map[Metric]int64{}
	}
}

func (h *headroom) bound() int64 {
	if h.isOverdue {
		return h.Quota
	}
	return 2 * h.Quota
}

func (h *headroom) isAtBound() bool { return !h.ReachedAt.IsZero() }

func (h *headroom) growthOf(m Metric) int64 { return h.sizes[m] - h.Before[m] }

// reachBound settles which metrics have grown. If that were judged anew for each series, a new service would soon be among them.
func (h *headroom) reachBound(now time.Time) {
	var most int64
	for m := range h.sizes {
		most = max(most, h.growthOf(m))
	}
	h.Grown = map[Metric]bool{}
	for m := range h.sizes {
		if growth := h.growthOf(m); growth > 0 && growth*grownPart >= most {
			h.Grown[m] = true
		}
	}
	h.others = h.sumOfOthers()
	h.OthersLimit = h.others + h.Quota/4
	h.ReachedAt = now
	h.unsaved = true
}

func (h *headroom) sumOfOthers() int64 {
	sum := h.total
	for m := range h.Grown {
		sum -= h.sizes[m]
	}
	return sum
}

// refusal returns why a new series does not fit, or "" if it does. It takes the tenant to have so many fewer series than it seems to.
func (h *headroom) refusal(m Metric, isComputed bool, fewer int64, now time.Time) Cause {
	hasGrown := h.Grown[m] && !h.isSpared(m, isComputed)
	switch {
	case h.isFull(m, fewer):
		return MetricFull
	case h.total-fewer < h.bound():
		// Series that have ended can come back unasked. So a runaway whose target fails every other scrape would gain with each.
		if hasGrown && now.Before(h.FloodedUntil) {
			return CameBack
		}
		return ""
	case !hasGrown && h.others-fewer >= h.OthersLimit:
		return AtCeiling
	case !hasGrown, h.growthOf(m) < 0:
		return ""
	case h.isOverdue:
		return Overdue
	}
	return AtTwice
}

func (h *headroom) isFull(m Metric, fewer int64) bool {
	return h.perMetric > 0 && h.sizes[m]-fewer >= h.perMetric
}

// isSpared is true of a rule's results, ALERTS among them, unless they have already gained more than the quarter that they would share.
func (h *headroom) isSpared(m Metric, isComputed bool) bool {
	return isComputed && h.growthOf(m) < h.Quota/4
}

// add counts a series that fits.
func (h *headroom) add(m Metric, isComputed bool, now time.Time) {
	if h.total >= h.Quota && h.Before == nil {
		h.Before = maps.Clone(h.sizes)
	}
	if h.Grown[m] && h.isSpared(m, isComputed) {
		delete(h.Grown, m)
		h.others += h.sizes[m]
		h.OthersLimit += h.sizes[m]
		h.unsaved = true
	}
	h.sizes[m]++
	h.total++
	h.live++
	if !h.Grown[m] {
		h.others++
	}
	if h.total >= h.bound() && !h.isAtBound() {
		h.reachBound(now)
	}
}

// noteRefusal takes a refusal for good. Only one at the bound moves RefusedAt. Otherwise a tenant whose series are short-lived
// would stay blamed for ever.
func (h *headroom) noteRefusal(now time.Time) {
	h.lostAt = now
	if h.isAtBound() {
		h.unsaved = h.unsaved || !now.Truncate(time.Minute).Equal(h.RefusedAt.Truncate(time.Minute))
		h.RefusedAt = now
	}
}

func (h *headroom) refusedWithin(d time.Duration, now time.Time) bool {
	return now.Sub(h.RefusedAt) < d
}

// lostWithin is refusedWithin for refusals of any cause.
func (h *headroom) lostWithin(d time.Duration, now time.Time) bool {
	return now.Sub(h.lostAt) < d || h.refusedWithin(d, now)
}

// saved returns a copy of the Standing with only its largest metrics.
func (h *headroom) saved() Standing {
	if h.AboveSince.IsZero() && h.RefusedAt.IsZero() && !h.isAtBound() {
		return Standing{}
	}
	s := h.Standing
	s.Before = largest(h.Before, h.Before)
	s.Grown = largest(h.Grown, h.sizes)
	for m := range h.Grown {
		if !s.Grown[m] {
			s.OthersLimit += h.sizes[m]
		}
	}
	return s
}

func largest[V any](all map[Metric]V, sizes map[Metric]int64) map[Metric]V {
	if len(all) <= savedMetrics {
		return maps.Clone(all)
	}
	metrics := slices.SortedFunc(maps.Keys(all), func(a, b Metric) int { return cmp.Compare(sizes[b], sizes[a]) })
	kept := make(map[Metric]V, savedMetrics)
	for _, m := range metrics[:savedMetrics] {
		kept[m] = all[m]
	}
	return kept
}

func sumOf(sizes map[Metric]int64) (sum int64) {
	for _, n := range sizes {
		sum += n
	}
	return sum
}
