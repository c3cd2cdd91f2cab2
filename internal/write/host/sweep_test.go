package host

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestSeriesRetireOnTimeWhoeverLeads(t *testing.T) {
	for name, faults := range map[string]struct {
		failovers, restarts bool
		cullEvery           time.Duration
	}{
		"no fault": {}, "failovers": {failovers: true}, "restarts": {failovers: true, restarts: true},
		"many ended series": {cullEvery: store.EndedEvery}, "no room for new ones": {cullEvery: store.PackedEvery},
	} {
		t.Run(name, func(t *testing.T) {
			sh, r, lset := storetest.New(t), rand.New(rand.NewPCG(1, 2)), labels.FromStrings("__name__", "m")
			var (
				replicas         [3]sweeper
				primary, retired int
				writtenAt        time.Duration
			)
			for now := time.Second; now < 6*time.Hour; now += time.Second {
				if !sh.IsLive(lset) {
					if writtenAt > 0 {
						require.GreaterOrEqual(t, now-writtenAt, 10*time.Minute)
						require.True(t, faults.restarts || now-writtenAt < 16*time.Minute, "it took %v", now-writtenAt)
						retired++
					}
					sh.Append(lset, time.Now().UnixMilli(), 1)
					writtenAt = now
				}
				if faults.failovers && r.IntN(60) == 0 {
					if faults.restarts && r.IntN(2) == 0 {
						replicas[primary] = sweeper{}
					}
					primary = r.IntN(3)
				}
				for i := range replicas {
					replicas[i].watch(sh.Sweeps(), now, maxSweepEvery, 15.0/16)
				}
				if u := replicas[primary].due(sh.Shard, 0, faults.cullEvery, now, maxSweepEvery, 15.0/16); u != nil {
					sh.Entry(u.Append(nil))
				}
			}
			require.Greater(t, retired, 10)
		})
	}
}
