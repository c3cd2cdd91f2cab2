package check

import (
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/traffic"
)

// loadEstate stores an estate with a rollout up to edge, but for the samples that drop chooses.
func loadEstate(t *testing.T, drop func(labels.Labels, int64) bool) fixture {
	e, err := estate.New(estate.Config{Seed: 3, Scale: 0.0002})
	require.NoError(t, err)
	e.RollOut(time.UnixMilli(origin - 150_000))
	f := fixture{T: t, Checker: Checker{Estate: e, Origin: origin}, server: benchtest.Start(t, benchtest.Options{Drop: drop})}
	f.feed = feed.New(feed.Config{Estate: e, Receiver: f.server.Client, Origin: origin})
	require.NoError(t, f.feed.LoadUntil(t.Context(), edge))
	return f
}

func TestEveryFormOfTheEstatePassesAndAWrongValueInItDoesNot(t *testing.T) {
	f := loadEstate(t, nil)
	schedule := traffic.New(traffic.Config{Estate: f.Estate, Seed: 1, Start: time.UnixMilli(edge - 30_000), PerMinute: traffic.EstateRate})
	firstValue := regexp.MustCompile(`\[([\d.]+),"[^"]*"\]`)
	tries, caught := map[string]int{}, map[string]bool{}
	for e := schedule.Next(); e.At.UnixMilli() < edge+30_000; e = schedule.Next() {
		for _, request := range e.Requests {
			form := string(request.Class) + ": " + request.Form + ", " + request.Scope
			if request.Class == traffic.Lookup || caught[form] || tries[form] == 20 {
				continue
			}
			tries[form]++
			r := f.ask(request.Query)
			v := f.check(r)
			require.Empty(t, v.Mismatch, r.Query.Expr)
			require.Zero(t, v.Unsettled)
			if v.Points > 0 {
				at := firstValue.FindSubmatchIndex(r.Answer.Body)
				r.Answer.Body = []byte(string(r.Answer.Body[:at[3]]) + `,"12345.678"]` + string(r.Answer.Body[at[1]:]))
				require.NotEmpty(t, f.check(r).Mismatch, r.Query.Expr)
				caught[form] = true
			}
		}
	}
	require.Greater(t, len(tries), 100)
	for form := range tries {
		require.True(t, caught[form] || form == "alert: absent, service" || form == "ad hoc: against earlier, service", "%s is always empty", form)
	}
}

func TestOneLostSampleOfTheEstateIsCaught(t *testing.T) {
	const expr = `sum by (namespace) (rate(container_cpu_usage_seconds_total[2m]))`
	lost := false
	f := loadEstate(t, func(lset labels.Labels, t int64) bool {
		newest := lset.Get("__name__") == "container_cpu_usage_seconds_total" && t > edge-30_000
		drop := newest && !lost
		lost = lost || drop
		return drop
	})
	require.True(t, lost)
	require.NotEmpty(t, f.check(f.ask(instant(expr))).Mismatch)
}

func TestAnEstatesSamplesInFlightLeaveOnlyTheirStepsOpen(t *testing.T) {
	f := loadEstate(t, nil)
	before := f.feed.Acked()
	require.NoError(t, f.feed.LoadUntil(t.Context(), edge+60_000))
	r := f.ask(panel(`sum(rate(http_requests_total[2m]))`, edge+60_000))
	r.Acked = before
	v := f.check(r)
	require.Empty(t, v.Mismatch)
	require.InDelta(t, 4, v.Unsettled, 1)

	r.Sent = before
	require.NotEmpty(t, f.check(r).Mismatch, "the answer counts samples that had not been sent")
}
