package ruler

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// scrape stores a sample of a series every 20 s, between two distances from now.
func (w *world) scrape(from, to time.Duration, lset ...string) {
	s := promql.Series{Metric: labels.FromStrings(lset...)}
	for d := from; d < to; d += 20 * time.Second {
		s.Floats = append(s.Floats, promql.FPoint{T: time.Now().Add(d).UnixMilli(), F: 1})
	}
	_, err := w.store(s)
	require.NoError(w.t, err)
}

func TestRulesWaitForTheTakeoverOfAPair(t *testing.T) {
	const rules = `{record: n, expr: "rate(errors[1m])"}, {alert: Steady, expr: "rate(errors[1m])"}`
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrape(-10*time.Minute, 61*time.Second, "__name__", "up", "job", "a.b", "__replica__", "a")
		g.scrape(-596*time.Second, time.Hour, "__name__", "up", "job", "a.b", "__replica__", "b")
		g.scrape(-10*time.Minute, 61*time.Second, "__name__", "errors")
		g.load("groups: [{name: g, interval: 1s, rules: [" + rules + "]}]")
		time.Sleep(85 * time.Second)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("n").Done), 1500*time.Millisecond, "no scrape is overdue yet")

		time.Sleep(22 * time.Second)
		g.scrape(-23*time.Second, time.Hour, "__name__", "errors") // The store now shows the samples of b.
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, len(g.samples("n{}")), 166)
		require.False(t, g.hasResolved("Steady"))
	})
}
