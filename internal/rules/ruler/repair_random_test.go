package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

// repairedRules have series that late samples change, add and end. Some are chained, within a group and across two.
const repairedRules = `groups:
- name: first
  interval: 10s
  rules:
  - {record: rates, expr: "sum by (pod) (rate(work[30s]))"}
  - {record: slow, expr: rates < 1}
  - {record: gone, expr: "absent_over_time(work{pod='0'}[20s])"}
  - {record: busiest, expr: "topk(1, work)"}
  - {record: twin, expr: "count_over_time(work{pod='1'}[20s]) > 2"}
  - {record: twin, expr: "count_over_time(work{pod='2'}[20s]) < 4"}
- name: second
  interval: 15s
  query_offset: 0s
  rules:
  - {record: all, expr: "sum(avg_over_time(rates[1m]))"}
  - {record: earlier, expr: count(work offset 30s), labels: {kind: count}}
  - {record: earlier, expr: "max_over_time(sum(work)[40s:20s])", labels: {kind: sum}}`

// lagBehind is a sender that scrapes every 5 s for a while. It stalls now and then, and sends its backlog in pieces of any order.
func (w *world) lagBehind(r *rand.Rand, pod int, length time.Duration) {
	series := labels.FromStrings("__name__", "work", "pod", fmt.Sprint(pod))
	var unsent []promql.FPoint
	send := func(points []promql.FPoint) {
		if _, err := w.store(promql.Series{Metric: series, Floats: points}); err != nil {
			w.t.Error(err)
		}
	}
	var stalledUntil time.Time
	total := float64(pod) / 10
	time.Sleep(time.Duration(r.Int64N(5000)) * time.Millisecond)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Second) {
		total += float64(r.IntN(12))
		point := promql.FPoint{T: time.Now().UnixMilli(), F: total}
		if r.IntN(15) == 0 {
			point.F = math.Float64frombits(value.StaleNaN)
		}
		unsent = append(unsent, point)
		if r.IntN(20) == 0 {
			stalledUntil = time.Now().Add(time.Duration(r.Int64N(int64(3 * time.Minute))))
		}
		if time.Now().After(stalledUntil) {
			from := r.IntN(len(unsent)) * r.IntN(2)
			to := min(from+1+r.IntN(8), len(unsent))
			send(unsent[from:to])
			unsent = slices.Delete(unsent, from, to)
		}
	}
	send(unsent)
}

func TestRecordedSamplesEndAsTheQueryGivesThem(t *testing.T) {
	t.Parallel()
	forSeeds(t, suite.Size([]uint64{1, 2}, []uint64{1, 2, 3, 4, 24, 57, 89}), func(t *testing.T, r *rand.Rand) {
		const length = 8 * time.Minute
		ids := []string{"a", "b", "c"}[:1+r.IntN(3)]
		w := newWorld(t, ids...)
		w.gateways["a"].loadAsWritten(repairedRules)
		began := time.Now()
		var senders sync.WaitGroup
		for pod := range 3 {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			senders.Go(func() { w.lagBehind(own, pod, length) })
		}
		wait := func(most time.Duration) { time.Sleep(time.Duration(r.Int64N(int64(most)))) }
		for end := time.Now().Add(length + time.Minute); time.Now().Before(end); {
			wait(time.Minute)
			cure := w.strike(r, ids[r.IntN(len(ids))])
			wait(30 * time.Second)
			cure()
		}
		senders.Wait()
		w.awaitRepairs(began)

		groups, err := w.gateways["a"].ruler.Status(t.Context(), "")
		require.NoError(t, err)
		for _, g := range groups {
			w.requireTheQuerysAnswers(g.Group)
		}
		var revised int
		w.locked(func() { revised = len(w.revisions) })
		require.Positive(t, revised)
	})
}

func (w *world) awaitRepairs(began time.Time) {
	for w.isAnyBehind() { // Outages in a row make one long wait for the senders, which have ended.
		require.Less(w.t, time.Since(began), time.Hour)
		time.Sleep(10 * time.Second)
	}
	time.Sleep(6 * time.Minute)
}

// disturbedRules have loops, a total under its parts' name, and a window that is longer than retention.
const disturbedRules = `groups:
- name: steady
  interval: 10s
  rules:
  - {record: parts, expr: "max by (pod) (work)"}
  - {record: parts, expr: "sum(parts{pod!='all'})", labels: {pod: all}}
  - {record: busiest, expr: "topk(1, work)"}
  - {record: month, expr: "sum(count_over_time(work[30d]))"}
  - {record: total, expr: "(total offset 10s or vector(0)) + (sum(work) or vector(0))"}
  - {record: ping, expr: "(pong offset 10s or vector(0)) + (count(work) or vector(0))"}
  - {record: pong, expr: "ping + 1"}
- name: edited
  interval: 15s
  rules:
  - {record: changing, expr: %q}
  - {record: kept, expr: "(sum(doomed) or vector(0)) + (count(work) or vector(0))"}`

// Senders lag, and gateways fail, while an operator edits a rule, deletes an input, blocks queries, lowers a quota and backfills.
func TestRecordedSamplesEndAsTheQueryGivesThemWhateverAnOperatorDoes(t *testing.T) {
	t.Parallel()
	texts := []string{"sum(work)", "vector(7)", "10 * max by (pod) (work)"}
	forSeeds(t, suite.Size([]uint64{1, 2}, []uint64{1, 2, 3, 4, 5, 6}), func(t *testing.T, r *rand.Rand) {
		const length = 6 * time.Minute
		ids := []string{"a", "b"}[:1+r.IntN(2)]
		w := newWorld(t, ids...)
		w.locked(func() { w.floor = time.Now().Add(-15 * 24 * time.Hour).UnixMilli() })
		var edits []*ruleset.Rule
		edit := func() { // The owner hears of it long before the next evaluation.
			if len(edits) > 0 {
				time.Sleep(time.Until(time.UnixMilli(edits[0].Group.Grid.After(time.Now().UnixMilli()))) + 3*time.Second)
			}
			w.gateways["a"].loadAsWritten(fmt.Sprintf(disturbedRules, texts[r.IntN(len(texts))]))
			rule, _ := w.gateways["a"].rule("changing")
			edits = append(edits, rule)
		}
		edit()
		w.gateways["a"].send("doomed", 100, -time.Minute, 2*time.Hour)
		began := time.Now()
		sendHistory := func(pod int) {
			history := promql.Series{Metric: labels.FromStrings("__name__", "work", "pod", fmt.Sprint(pod))}
			for at := began.Add(-time.Duration(2+r.IntN(8)) * time.Minute); at.Before(began); at = at.Add(20 * time.Second) {
				history.Floats = append(history.Floats, promql.FPoint{T: at.UnixMilli(), F: float64(r.IntN(50)) + float64(pod)/1000})
			}
			_, err := w.store(history)
			require.NoError(t, err)
		}
		sendHistory(10)
		filledFrom := began
		var senders sync.WaitGroup
		for pod := range 3 {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			senders.Go(func() { w.lagBehind(own, pod, length) })
		}
		wait := func(most time.Duration) { time.Sleep(time.Duration(r.Int64N(int64(most)))) }
		for step := 0; time.Since(began) < length+time.Minute; step++ {
			switch r.IntN(7) {
			case 0:
				edit()
			case 1:
				w.locked(func() { w.blocked = []string{"work", "topk", "ping"}[r.IntN(3)] })
			case 2:
				w.locked(func() { w.isAtQuota = true })
			case 3:
				w.remove("doomed", repair.Stretch{From: 1, To: time.Now().Add(-2 * time.Minute).UnixMilli()})
			case 4:
				cure := w.strike(r, ids[r.IntN(len(ids))])
				wait(30 * time.Second)
				cure()
				time.Sleep(10 * time.Second)
			case 5:
				filledFrom = began.Add(-5 * time.Minute)
				_, err := w.gateways["a"].backfill(time.Since(filledFrom))
				require.NoError(t, err)
			case 6:
				sendHistory(11 + step)
			}
			wait(time.Minute)
			w.locked(func() { w.blocked, w.isAtQuota = "", false })
		}
		senders.Wait()
		w.awaitRepairs(began)

		steady, _ := w.gateways["a"].rule("parts")
		w.requireTheQuerysAnswers(steady.Group)
		filled := *steady.Group
		filled.Since = filledFrom.UnixMilli() + filled.Offset
		w.requireTheAnswersUntil(&filled, filled.Rules[:4], began.UnixMilli()) // A loop cannot be backfilled.
		for i, rule := range edits {
			until := time.Now().Add(-time.Minute).UnixMilli()
			if i+1 < len(edits) {
				until = edits[i+1].Group.Since
			}
			w.requireTheAnswersUntil(rule.Group, []*ruleset.Rule{rule}, until)
		}
		for _, p := range w.samples("kept{}") {
			if p.F < 100 && p.T > began.UnixMilli() { // Only a rule that was held up for minutes can have come after a deletion.
				require.True(t, w.wasRemovedBefore("doomed", "kept", p.T), "a deletion has changed the sample at %d", p.T)
			}
		}
	})
}

// wasRemovedBefore reports whether an input lost a time's sample before a result was first stored for that time.
func (w *world) wasRemovedBefore(input, result string, at int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.changes {
		if c.isRemoval && c.series.Get("__name__") == input && c.times.To >= at-5000 {
			return true
		}
		if c.series.Get("__name__") == result && c.times.From >= at {
			return false
		}
	}
	return false
}

func (w *world) isAnyBehind() bool {
	groups, err := w.gateways["a"].ruler.Status(w.t.Context(), "")
	return err != nil || slices.ContainsFunc(groups, func(g GroupStatus) bool {
		return slices.ContainsFunc(g.Rules, func(r *ruleset.Rule) bool { return time.Since(time.UnixMilli(g.State.Of(r).Done)) > time.Minute })
	})
}

// requireTheQuerysAnswers compares what a group has recorded with Prometheus' engine. It asks for the recorded series as a
// user would, so a missing stale marker shows too.
func (w *world) requireTheQuerysAnswers(g *ruleset.Group) {
	w.requireTheAnswersUntil(g, g.Rules, time.Now().Add(-time.Minute).UnixMilli())
}

func (w *world) requireTheAnswersUntil(g *ruleset.Group, rules []*ruleset.Rule, until int64) {
	span := g.Grid.Span(g.Since, until, math.MaxInt)
	if span.N == 0 {
		return
	}
	grid := leaf.Grid{Start: span.First - g.Offset, Step: span.Step, N: span.N}
	answer := func(text string, more labels.Labels, into map[string][]promql.FPoint) map[string][]promql.FPoint {
		result, err := w.evaluate(text, grid)
		require.NoError(w.t, err)
		for _, s := range result.(promql.Matrix) {
			series := labels.NewBuilder(s.Metric).Del("__name__")
			more.Range(func(l labels.Label) { series.Set(l.Name, l.Value) })
			into[series.Labels().String()] = s.Floats
		}
		return into
	}
	wanted := map[string]map[string][]promql.FPoint{}
	for _, rule := range rules {
		if wanted[rule.Name] == nil {
			wanted[rule.Name] = map[string][]promql.FPoint{}
		}
		answer(rule.Query, rule.Labels, wanted[rule.Name])
	}
	for metric, want := range wanted {
		got := answer(metric, labels.EmptyLabels(), map[string][]promql.FPoint{})
		require.Equal(w.t, pointsAsText(want), pointsAsText(got), metric)
	}
}

// pointsAsText leaves out the last digits, in which sums of another order differ.
func pointsAsText(all map[string][]promql.FPoint) string {
	var lines []string
	for series, points := range all {
		for _, p := range points {
			lines = append(lines, fmt.Sprintf("%s %d %.9g", series, p.T, p.F+math.Pi*1e-11))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
