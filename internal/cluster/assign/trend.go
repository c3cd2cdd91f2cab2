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
)

// Trend smooths the shards' loads. Ended series retire in batches, and on each shard at another moment. A move copies a shard's
// whole history, which a difference of a few minutes does not repay. The zero value is ready.
type Trend struct {
	at    time.Time
	loads []float64
}

// Smooth replaces the loads that were measured at a time with their trend.
func (t *Trend) Smooth(loads []int64, now time.Time) {
	share := -math.Expm1(-now.Sub(t.at).Seconds() / trendSpan.Seconds())
	t.at = now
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
