package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

func TestANodeCountsAndLimitsSeriesByTheClustersTime(t *testing.T) {
	for _, machineAhead := range []time.Duration{9 * time.Hour, 11 * time.Minute, -17 * time.Minute} {
		t.Run(machineAhead.String(), func(t *testing.T) {
			t.Parallel()
			now := time.Now().Add(-machineAhead)
			st, err := store.Open(t.TempDir(), store.Options{Now: func() time.Time { return now }})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, st.Close()) })
			r := newRig(t, 1, 1, func(cfg *Config) {
				cfg.MaxSeries = 160
				cfg.Store = st
			})
			r.heal()
			scrape := func(job string, n int, at time.Time) []batch.Reject {
				var b batch.Builder
				for i := range n {
					b.Float(b.Define(labels.FromStrings("__name__", job, "job", job, "id", fmt.Sprint(i))), at.UnixMilli(), 1)
				}
				out := r.send(batch.Frame{{Data: b.Append(nil)}})[0]
				require.Equal(t, batch.Committed, out.Status)
				return out.Result.Rejects
			}

			rejects := scrape("noisy", 500, now)
			require.Len(t, rejects, 500-160)
			require.Equal(t, batch.SeriesLimit, rejects[0].Cause)
			require.Empty(t, scrape("quiet", 5, now))
			require.Empty(t, scrape("gone", 1, now.Add(-16*time.Minute)))

			h := r.host(0)
			h.series.review(h.slots.held(), 1)
			active := map[string]int64{}
			r.held(0, 0).EachMetricCount(tenant.All, func(c store.MetricCount) { active[c.Name] = c.Active - c.Behind })
			require.Equal(t, map[string]int64{"noisy": 160, "quiet": 5, "gone": 0}, active)
		})
	}
}
