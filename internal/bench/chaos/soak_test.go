package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASoakFindsGrowthOnlyOnceRetentionIsReached(t *testing.T) {
	var trend Trend
	for i, disk := range []float64{10, 20, 30, 31, 29, 33} {
		trend = append(trend, &Period{Use: map[string]float64{"disk MB": disk, "node-1 goroutines": float64(50 + 10*i)}})
	}
	found := findings{}
	trend.conclude(&record{}, nil, found)
	require.Len(t, found[bounded], 1)
	require.Contains(t, found[bounded][0], "node-1 goroutines grew from 70 to 100")
}

func TestOnlyExpiredSamplesMayBeMissing(t *testing.T) {
	origin := time.UnixMilli(1_000_000)
	for audited, missing := range map[time.Duration]int{time.Minute: 1, time.Minute + time.Millisecond: 0} {
		r := &record{
			Origin: origin.UnixMilli(), Retention: time.Minute, Audits: []audit{{Ended: origin.Add(audited)}},
			Writes: []write{{Sent: origin, Acked: origin}},
		}
		found := findings{}
		r.judge(nil, found)
		require.Len(t, found[durable], missing)
	}
}
