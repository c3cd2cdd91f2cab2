package limit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestRecordedSamplesTakeUpToHalfOfATenantsRate(t *testing.T) {
	const rate, seconds = 1000, 3600
	for name, c := range map[string]struct {
		recorded, offered, taken int64 // each second
		elsewhere                bool  // another gateway runs the rules
	}{
		"over the quota":     {recorded: 300, offered: rate, taken: 700},
		"on another gateway": {recorded: 200, offered: rate, taken: 800, elsewhere: true},
		"far over it":        {recorded: 10 * rate, offered: rate, taken: 500},
		"just within it":     {recorded: 400, offered: 550, taken: 550},
	} {
		t.Run(name, func(t *testing.T) {
			senders := &Rates{}
			rules := senders
			if c.elsewhere {
				rules = &Rates{}
			}
			quotas := map[tenant.ID]Quota{"a": {SamplesPerSecond: rate}}
			var taken int64
			for second := range int64(seconds) {
				now := time.Unix(1+second, 0)
				if second%60 == 0 {
					rules.SpendRecorded("a", rate, 60*c.recorded, now)
				}
				if c.elsewhere {
					rules.Hear(map[string]map[tenant.ID]int64{"senders": senders.Totals()}, quotas, now)
					senders.Hear(map[string]map[tenant.ID]int64{"rules": rules.Totals()}, quotas, now)
				}
				if senders.Wait("a", rate, now) == 0 {
					senders.Spend("a", rate, c.offered, now)
					taken += c.offered
				}
			}
			require.InEpsilon(t, c.taken*seconds, taken, 0.02)
			require.Equal(t, c.taken == c.offered, taken == c.offered*seconds, "only a tenant over its quota waits")
		})
	}
}
