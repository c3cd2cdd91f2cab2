package limit

import (
	"strconv"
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

func TestARateIsTheSameThroughAnyNumberOfGateways(t *testing.T) {
	const rate, batch, seconds = 1000, 500, 300
	for _, gateways := range []int{1, 2, 8} {
		all, stored, now := make([]Rates, gateways), 0, time.Unix(0, 0)
		for tick := range seconds * 100 {
			now = now.Add(10 * time.Millisecond)
			for i := 0; i < gateways && tick%50 == 0; i++ {
				totals := map[string]map[tenant.ID]int64{}
				for k := range all {
					totals[strconv.Itoa(k)] = all[k].Totals()
				}
				delete(totals, strconv.Itoa(i))
				all[i].Hear(totals, map[tenant.ID]Quota{"a": {SamplesPerSecond: rate}}, now)
			}
			if g := &all[tick%gateways]; g.Wait("a", rate, now) == 0 {
				g.Spend("a", rate, batch, now)
				stored += batch
			}
		}
		require.InEpsilon(t, rate*(seconds+burst.Seconds()), stored, 0.02, "%d gateways", gateways)
	}
}

func TestAPauseInventsNoDebt(t *testing.T) {
	const rate = 1000
	for _, lag := range []int64{0, 40} { // The pause may come between asking and hearing.
		var r Rates
		hear := func(asked, heard int64) {
			r.Hear(map[string]map[tenant.ID]int64{"g": {"a": asked * rate}}, map[tenant.ID]Quota{"a": {SamplesPerSecond: rate}}, time.Unix(heard, 0))
			require.Zero(t, r.Wait("a", rate, time.Unix(heard, 0)))
		}
		hear(1, 1)
		hear(2, 2)
		hear(43-lag, 43)
		hear(44, 44)
	}
}

func TestWhatCannotWaitRunsUpNoDebt(t *testing.T) {
	const rate = 1000
	var r Rates
	now := time.Unix(1, 0)
	r.SpendSavings("a", rate, 1_000_000, now)
	r.Spend("a", rate, 5*rate, now)
	require.Zero(t, r.Wait("a", rate, now))
	r.Spend("a", rate, rate, now)
	r.SpendSavings("a", rate, 1_000_000, now)
	require.Equal(t, time.Second, r.Wait("a", rate, now))
}

func TestAGatewayThatStartsTakesOverSavingsButNoDebt(t *testing.T) {
	const rate = 300
	now := time.Unix(100, 0)
	quotas := map[tenant.ID]Quota{Defaults: {SamplesPerSecond: rate}, "raised": {SamplesPerSecond: 2 * rate}}
	var running, started Rates
	for id, seconds := range map[tenant.ID]int64{"busy": 9, "flooding": 500, "raised": 10} {
		running.Spend(id, rate, seconds*rate, now)
	}
	now = now.Add(2 * time.Second)
	started.Inherit(running.Savings(now), quotas, now)
	for id, seconds := range map[tenant.ID]int64{"busy": 3, "flooding": 0, "raised": 10, "idle": 10} {
		own := Of(quotas, id).SamplesPerSecond
		started.Spend(id, own, seconds*own, now)
		require.Zero(t, started.Wait(id, own, now), id)
		started.Spend(id, own, own, now)
		require.Equal(t, time.Second, started.Wait(id, own, now), id)
	}
}
