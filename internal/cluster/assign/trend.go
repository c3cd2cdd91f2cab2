package assign

import (
	"math"
	"time"
)

const (
	// trendSpan is three of the sweeps at which series retire.
	trendSpan = 15 * time.Minute
	// trendLag bounds how far the trend is from the truth, as a factor, so that a new or fast-growing shard is moved in time.
	trendLag = 1.3
	// A cluster is filling for fillsFor after it has gained a tenth of its series, and at least leastFill.
	fillsFor, leastFill = time.Minute, 1_000_000
)

// Trend smooths the shards' loads. Ended series retire in batches, and on each shard at another moment. A move copies a shard's
// whole history, which a difference of a few minutes does not repay. The zero value is ready.
type Trend struct {
	at    time.Time
	loads []float64

	least    int64 // the fewest series of all shards since filledAt
	filledAt time.Time
}

// Filling returns Reports.Filling, as of the last Smooth.
func (t *Trend) Filling() bool { return t.at.Before(t.filledAt.Add(fillsFor)) }

func (t *Trend) followTotal(loads []int64) {
	var total int64
	for _, series := range loads {
		total += series
	}
	switch {
	case t.loads == nil, total < t.least:
		t.least = total
	case total-t.least > max(t.least/10, leastFill):
		t.least = total
		t.filledAt = t.at
	}
}

// Smooth replaces the loads that were measured at a time with their trend.
func (t *Trend) Smooth(loads []int64, now time.Time) {
	share := -math.Expm1(-now.Sub(t.at).Seconds() / trendSpan.Seconds())
	t.at = now
	t.followTotal(loads)
	if t.loads == nil {
		t.loads = make([]float64, len(loads))
		share = 1
	}
	for s, series := range loads {
		load := float64(series)
		t.loads[s] = min(max(t.loads[s]+share*(load-t.loads[s]), load/trendLag), load*trendLag)
		loads[s] = int64(t.loads[s])
	}
}
