package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestABackfillDoesNotRepeatAnEventThatLiveEvaluationSawLate(t *testing.T) {
	w := newWorld(t, groupOf(`{record: r, expr: x > 0}`))
	event := gridOf(w.groups[0]).After(now - hour)
	w.send("x", event, event+1, steady(1))
	w.record(w.groups, event+1, event+minute) // Each sample arrives just after the evaluation of its time.
	w.send("x", event+minute, now, steady(0))
	require.EqualValues(t, 1, w.sum("count_over_time(r[2h])", now))
	require.Equal(t, []Stretch{{event, event, whyLate}}, w.backfill(2 * hour)["r"].LeftOut)
	require.EqualValues(t, 1, w.sum("count_over_time(r[2h])", now))
}

// recordLate sends random events in x, and records them in a namespace for the last hour, with some lag.
// It returns the number of samples that the last two hours would have with no lag.
func (w *world) recordLate(namespace, interval, lag string) float64 {
	const file = `groups: [{name: g, interval: %s, rules: [{record: r, expr: x %s > 0}]}]`
	r := rand.New(rand.NewPCG(1, 0))
	for pod := range 3 {
		w.send(fmt.Sprintf(`x{pod="%d"}`, pod), now-3*hour, now, func(t int64) float64 {
			if t > now-5*minute {
				return 0
			}
			return float64(r.IntN(2))
		})
	}
	prompt := w.clone()
	prompt.record(w.compile(namespace, fmt.Sprintf(file, interval, "")), now-2*hour, now)
	w.record(w.compile(namespace, fmt.Sprintf(file, interval, "offset "+lag)), now-hour, now)
	return prompt.sum("count_over_time(r[2h])", now)
}

func TestEventsCountOnceAfterABackfillOverLiveHistory(t *testing.T) {
	for _, c := range [][2]string{{"30s", "30s"}, {"15s", "15s"}, {"4s", "4s"}, {"4s", "20s"}, {"10s", "50s"}} {
		t.Run(c[0]+" "+c[1], func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, fmt.Sprintf(`groups: [{name: g, interval: %s, rules: [{record: r, expr: x > 0}]}]`, c[0]))
			want := w.recordLate("test", c[0], c[1])
			w.backfill(2 * hour)
			require.Equal(t, want, w.sum("count_over_time(r[2h])", now))
			require.Zero(t, w.backfill(2 * hour)["r"].Samples)
		})
	}
}

func TestABackfillRestoresWhatWasDeletedFromLiveHistory(t *testing.T) {
	w := newWorld(t, `groups: [{name: g, interval: 10s, rules: [{record: r, expr: x % 90 < 30}]}]`)
	w.send("x", now-2*hour, now, onePerSecond)
	w.record(w.groups, now-hour, now)
	whole := w.clone()
	r := rand.New(rand.NewPCG(1, 0))
	s := w.series[`{__name__="r"}`]
	s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(promql.FPoint) bool { return r.IntN(2) == 0 })
	w.series[`{__name__="r"}`] = s
	require.Empty(t, w.backfill(hour)["r"].LeftOut)
	w.requireSame(whole, w.groups[0].Rules[0], Stretch{From: now - hour + 1, To: now})
}

func TestLateEventsOfAnotherNamespaceAreWholeHistory(t *testing.T) {
	w := newWorld(t, groupOf(`{record: n, expr: count(r) or vector(0)}`))
	w.recordLate("other", "15s", "15s")
	w.groups = append(w.groups, w.compile("other", `groups: [{name: g, interval: 15s, rules: [{record: r, expr: x > 0}]}]`)...)
	before := maps.Clone(w.series)
	require.Empty(t, w.backfill(hour / 2)["n"].LeftOut)
	require.Len(t, w.series, len(before)+1)
}
