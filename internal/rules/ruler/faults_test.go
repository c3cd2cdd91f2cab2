package ruler

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

const wavyGroup = `
- name: g%[1]d
  interval: 10s
  query_offset: %[1]ds
  rules:
  - {record: a%[1]d, expr: vector(time())}
  - {record: b%[1]d, expr: a%[1]d}
  - {record: total%[1]d, expr: (total%[1]d or vector(0)) + 1}
  - {alert: Wave%[1]d, expr: b%[1]d %% 400 < 150, for: 30s, keep_firing_for: 20s}`

// strike inflicts one random fault, and returns its cure.
func (w *world) strike(r *rand.Rand, id string) (cure func()) {
	g := w.gateways[id]
	toggle := func(flag *bool) func() {
		w.locked(func() { *flag = true })
		return func() { w.locked(func() { *flag = false }) }
	}
	switch r.IntN(9) {
	case 0, 1:
		disk, _ := g.ruler.Mirror().Save(0)
		g.kill()
		return func() { w.start(id, time.Duration(r.IntN(3)-1)*time.Hour, disk) }
	case 2, 3:
		resume := make(chan struct{})
		w.locked(func() { g.resume = resume })
		return func() {
			w.locked(func() { g.resume = nil })
			close(resume)
		}
	case 4, 5:
		return toggle(&g.cut)
	case 6:
		return toggle(&w.nodesDown)
	case 7:
		return toggle(&w.registersDown)
	}
	return toggle(&w.disksFull)
}

func TestRandomFaultsLeaveWhatAnUndisturbedPrometheusWould(t *testing.T) {
	forSeeds(t, []uint64{11956106171751498386, 17952129153581464656, 1, 2}, func(t *testing.T, r *rand.Rand) { runFaults(newWorld(t), r) })
}

func TestRandomFaultsLeaveTheSameIfStatesAreSavedInParts(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	forSeeds(t, []uint64{3}, func(t *testing.T, r *rand.Rand) {
		w := newWorld(t)
		w.resultsAreLarge = true
		runFaults(w, r)
	})
}

// The alert's condition ends at 150 s, in the shadow of the first outage.
func TestAnOutageThatBeginsWithinAnEvaluationProlongsNoAlert(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load("groups:" + fmt.Sprintf(wavyGroup, 0))
		time.Sleep(115 * time.Second)
		g.inflict(faults{nodesDown: true}, 18*time.Second)
		g.heal(15 * time.Second)
		g.inflict(faults{downFrom: "count by (__name__)"}, 10*time.Second)
		f, _ := g.awake()
		require.True(t, f.nodesDown)
		g.heal(time.Minute)
		rule, state := g.rule("Wave0")
		want, firings := g.undisturbed(rule, state.Done)
		for series, points := range want {
			require.Equal(t, points, g.samples(series), series)
		}
		checkNotices(t, g.notices(rule.Name), firings)
	})
}

func runFaults(w *world, r *rand.Rand) {
	t := w.t
	const groups = 4
	ids := []string{"a", "b", "c"}[:1+r.IntN(3)]
	for _, id := range ids {
		w.start(id, 0, nil)
	}
	file := "groups:"
	for g := range groups {
		file += fmt.Sprintf(wavyGroup, g)
	}
	w.gateways["a"].load(file)
	wait := func(most time.Duration) { time.Sleep(time.Duration(r.Int64N(int64(most)))) }
	for range 20 {
		var cures []func()
		for _, i := range r.Perm(len(ids))[:1+r.IntN(len(ids))] {
			cures = append(cures, w.strike(r, ids[i]))
			wait(10 * time.Second)
		}
		for _, cure := range cures {
			wait(30 * time.Second)
			cure()
		}
		wait(time.Minute)
	}
	time.Sleep(4 * time.Minute)

	for g := range groups {
		rule, state := w.gateways["a"].rule(fmt.Sprint("Wave", g))
		require.Empty(t, state.Error)
		require.Less(t, time.Since(time.UnixMilli(state.Done)), 11*time.Second)
		times := rule.Group.Grid.Span(rule.Group.Since, state.Done, 1e6)
		chained, totals := w.samples(fmt.Sprintf("b%d{}", g)), w.samples(fmt.Sprintf("total%d{}", g))
		for i := range times.N {
			at := times.At(i) - rule.Group.Offset
			require.Equal(t, promql.FPoint{T: at, F: float64(at) / 1000}, chained[i])
			require.Equal(t, promql.FPoint{T: at, F: float64(i + 1)}, totals[i])
		}
		want, firings := w.undisturbed(rule, state.Done)
		for series, points := range want {
			require.Equal(t, points, w.samples(series)[:len(points)], series)
		}
		checkNotices(t, w.notices(rule.Name), firings)
	}
}

// undisturbed runs Prometheus' own alerting rule. It returns its samples by series, and when each firing ended by when it began.
func (w *world) undisturbed(r *ruleset.Rule, until int64) (samples map[string][]promql.FPoint, firings map[int64]int64) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(r.Query)
	require.NoError(w.t, err)
	ms := func(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
	twin := rules.NewAlertingRule(r.Name, expr, ms(r.For), ms(r.KeepFiringFor), r.Labels, r.Annotations, labels.EmptyLabels(), "", true, slog.Default())
	query := func(_ context.Context, text string, at time.Time) (promql.Vector, error) {
		result, err := w.evaluate(text, leaf.Grid{Start: at.UnixMilli(), N: 1})
		return result.(promql.Vector), err
	}
	samples = map[string][]promql.FPoint{}
	firings = map[int64]int64{}
	for at := r.Group.Grid.After(r.Group.Since); at <= until; at += r.Group.Grid.Interval {
		vector, err := twin.Eval(w.t.Context(), ms(r.Group.Offset), time.UnixMilli(at), query, nil, 0)
		require.NoError(w.t, err)
		for _, s := range vector {
			samples[nameOf(s.Metric)] = append(samples[nameOf(s.Metric)], promql.FPoint{T: s.T, F: s.F})
		}
		twin.ForEachActiveAlert(func(a *rules.Alert) {
			if !a.FiredAt.IsZero() {
				firings[a.FiredAt.UnixMilli()] = max(a.ResolvedAt.UnixMilli(), 0)
			}
		})
	}
	return samples, firings
}

// checkNotices requires every firing to be announced, and no resolution but a true one of the latest firing.
func checkNotices(t *testing.T, notices []sentAlert, firings map[int64]int64) {
	announced := map[int64]bool{}
	var latest int64
	for _, n := range notices {
		began := n.StartsAt.UnixMilli()
		require.Contains(t, firings, began)
		latest = max(latest, began)
		if n.resolved() {
			require.Equal(t, firings[began], n.EndsAt.UnixMilli())
			require.Equal(t, latest, began, "an old resolution came at %s", n.at)
		} else {
			announced[began] = true
		}
	}
	require.NotEmpty(t, firings)
	require.Len(t, announced, len(firings))
}
