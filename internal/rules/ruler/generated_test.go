package ruler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

const (
	generatedFor = 22 * time.Minute
	scrapeEvery  = 5 * time.Second
	// sentToo is a metric that the sender writes, and that rules may record as well.
	sentToo = "shared"
)

// generator makes a rule file whose groups read each other.
type generator struct {
	*rand.Rand
	groups  []ruleset.GroupSpec
	metrics []generatedMetric
	alerts  int
}

// generatedMetric is about 0 or 1 for each pod, for stretches of seconds to minutes.
type generatedMetric struct {
	name           string
	interval       time.Duration // the longest of its writers, with the lag that a sender may have
	writtenOffset  time.Duration // likewise
	isOfTimestamps bool          // its value is the last time at which a pod was loaded
}

func oneOf[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

func generateRules(r *rand.Rand) []ruleset.GroupSpec {
	const second, minute = time.Second, time.Minute
	x := &generator{Rand: r, metrics: []generatedMetric{{name: "load", interval: scrapeEvery + eval.UsualLag*time.Millisecond}}}
	const recording, alerting = 4, 2
	for i := range recording + alerting {
		g := ruleset.GroupSpec{Name: fmt.Sprint("g", i, "-", r.Uint32())} // The name decides its times.
		g.Interval = model.Duration(oneOf(r, 5*second, 7*second, 15*second, 15*second, 30*second, minute))
		if i < recording && r.IntN(4) == 0 {
			g.Interval = model.Duration(oneOf(r, 2*minute, 5*minute, 10*minute))
		}
		if r.IntN(2) == 0 {
			g.QueryOffset = new(model.Duration(oneOf(r, 0, 0, 0, 5*second, 15*second, 40*second, 5*minute)))
		}
		if i < recording {
			x.addRecording(&g, i)
		}
		for i >= recording && len(g.Rules) < 4 {
			x.addAlert(&g)
		}
		if r.IntN(3) == 0 {
			x.addAlert(&g)
		}
		x.groups = append(x.groups, g)
	}
	return x.groups
}

func writtenOffsetOf(g ruleset.GroupSpec) time.Duration {
	return time.Duration(*cmp.Or(g.QueryOffset, new(model.Duration)))
}

// addRecording reads no group with a longer written offset. A repair would give such a rule the samples that Prometheus hides from it.
func (x *generator) addRecording(g *ruleset.GroupSpec, number int) {
	offset := writtenOffsetOf(*g)
	readable := slices.DeleteFunc(slices.Clone(x.metrics), func(m generatedMetric) bool {
		return m.writtenOffset > offset || m.isOfTimestamps || m.name == sentToo
	})
	in := oneOf(x.Rand, readable...)
	out := generatedMetric{name: fmt.Sprint("r", number), interval: time.Duration(g.Interval), writtenOffset: offset}
	rule := ruleset.RuleSpec{Expr: fmt.Sprintf(oneOf(x.Rand,
		"%[1]s * 1", "max_over_time(%[1]s[%[2]s])", "avg_over_time(%[1]s[%[2]s])", "abs(sgn(delta(%[1]s[%[2]s])))", "min_over_time(%[1]s[%[2]s:5s])",
	), in.name, model.Duration(2*in.interval))}
	switch x.IntN(6) {
	case 0, 1:
		out.name = sentToo
		rule.Labels = map[string]string{"by": fmt.Sprint("g", number)}
	case 2:
		out.isOfTimestamps = true
		rule.Expr = fmt.Sprintf("timestamp(%[1]s) and %[1]s > 0", in.name) + oneOf(x.Rand, "", " or "+out.name)
	}
	rule.Record = out.name
	g.Rules = append(g.Rules, rule)
	if i := slices.IndexFunc(x.metrics, func(m generatedMetric) bool { return m.name == out.name }); i >= 0 {
		x.metrics[i].interval = max(x.metrics[i].interval, out.interval)
		return
	}
	x.metrics = append(x.metrics, out)
}

func (x *generator) addAlert(g *ruleset.GroupSpec) {
	in := oneOf(x.Rand, x.metrics...)
	form := oneOf(x.Rand,
		"%[1]s > 0.5", "%[1]s > 0.5", "last_over_time(%[1]s[10m]) > 0.5", "min_over_time(%[1]s[%[3]s]) > 0.5",
		"absent(%[1]s)", "absent_over_time(%[1]s[%[2]s])", "count_over_time(%[1]s[%[3]s]) < 2", "rate(%[1]s[%[3]s]) >= 0",
		"last_over_time(%[1]s[%[3]s:5s]) > 0.5", "%[1]s > %[1]s offset %[2]s", "%[1]s > 0.5 and on (pod) load > 0", "sum(%[1]s) > 2",
	)
	if in.isOfTimestamps {
		form = oneOf(x.Rand, "time() - %[1]s > 75", "time() - max_over_time(%[1]s[2d]) > 75")
	}
	x.alerts++
	g.Rules = append(g.Rules, ruleset.RuleSpec{
		Alert: fmt.Sprint("A", x.alerts),
		Expr:  fmt.Sprintf(form, in.name, model.Duration(in.interval), model.Duration(2*in.interval)),
		For:   model.Duration(oneOf(x.Rand, 0, 0, 30*time.Second, time.Minute)),
	})
}

// generatedScrapes returns the samples of a sender, from some minutes ago until after the run's end.
func generatedScrapes(r *rand.Rand) (scrapes [][]promql.Series) {
	const pods = 4
	var flipAt [pods + 1]time.Time
	var loads [pods + 1]float64
	for d := -7 * time.Minute; d < generatedFor+15*time.Minute; d += scrapeEvery {
		at := time.Now().Add(d)
		var scrape []promql.Series
		for pod := range loads {
			if at.After(flipAt[pod]) {
				loads[pod] = 1 - loads[pod]
				flipAt[pod] = at.Add(time.Duration(10+r.IntN(150)) * time.Second)
			}
			name := "load"
			if pod == pods {
				name = sentToo
			}
			scrape = append(scrape, promql.Series{
				Metric: labels.FromStrings("__name__", name, "pod", strconv.Itoa(pod)),
				Floats: []promql.FPoint{{T: at.UnixMilli(), F: loads[pod]}},
			})
		}
		scrapes = append(scrapes, scrape)
	}
	return scrapes
}

// sendScrapes writes some pods' samples in order through the gateway a, and tries again every 3 s. It pauses after each scrape of a backlog.
func (w *world) sendScrapes(scrapes [][]promql.Series, fromPod, toPod int, pause time.Duration) {
	isTaken := func() (ok bool) {
		w.locked(func() {
			g := w.gateways["a"]
			g.holding = true
			isUp := g.alive.Err() == nil && g.resume == nil && !g.cut
			ok = isUp && !w.nodesDown && !w.otherShardDown
		})
		return ok
	}
	began := time.Now()
	for _, scrape := range scrapes {
		at := time.UnixMilli(scrape[0].Floats[0].T)
		time.Sleep(time.Until(at))
		for !isTaken() {
			time.Sleep(3 * time.Second)
		}
		_, _ = w.store(scrape[fromPod:toPod]...) // No time is sent twice.
		if at.After(began) {
			time.Sleep(pause)
		}
	}
}

// A disturbance inflicts one fault, and returns once it is cured.
type disturbance func(w *world, r *rand.Rand, ids []string)

// briefFault is any fault, for less than the minute for which a silent gateway's senders are waited for.
func briefFault(w *world, r *rand.Rand, ids []string) {
	id, began := oneOf(r, ids...), time.Now()
	cure := w.strike(r, id)
	sleepBetween(r, 2*time.Second, 45*time.Second)
	w.logFault(id, began)
	cure()
}

// longOutage is shorter than the 5 minutes for which alerts wait during one.
func longOutage(w *world, r *rand.Rand, _ []string) {
	began := time.Now()
	w.inflict(oneOf(r, faults{nodesDown: true}, faults{otherShardDown: true}), 0)
	sleepBetween(r, 20*time.Second, 270*time.Second)
	w.logFault("a", began)
	w.heal(time.Since(began))
}

func (w *world) logFault(id string, began time.Time) {
	w.locked(func() {
		g := w.gateways[id]
		w.t.Logf("%s to %s: %s is killed %t, paused %t, cut off %t; down are the nodes %t, registers %t, disks %t, another shard %t",
			began.UTC().Format(time.TimeOnly), time.Now().UTC().Format(time.TimeOnly),
			id, g.alive.Err() != nil, g.resume != nil, g.cut, w.nodesDown, w.registersDown, w.disksFull, w.otherShardDown)
	})
}

func sleepBetween(r *rand.Rand, least, most time.Duration) {
	time.Sleep(least + time.Duration(r.Int64N(int64(most-least))))
}

// page is one firing. ended is math.MaxInt64 while it lasts.
type page struct{ began, ended int64 }

// pagesOfPrometheus runs Prometheus' own rules over all samples, with no fault and no default offset. It returns the firings by
// their labels, on the clock of each group here.
func pagesOfPrometheus(t *testing.T, groups []*ruleset.Group, scrapes [][]promql.Series, until int64) map[string][]page {
	twin := newWorld(t)
	for _, scrape := range scrapes {
		_, err := twin.store(scrape...)
		require.NoError(t, err)
	}
	type evaluation struct {
		at, delay int64
		rule      *twinRule
	}
	var due []evaluation
	index := ruleset.NewIndex(groups)
	for _, g := range groups {
		delay := g.Offset - writtenOffsetOf(g.Spec).Milliseconds()
		for _, r := range g.Rules {
			rule := newTwinRule(t, r)
			for at := g.Grid.After(beginningOf(r, index)); at <= until; at += g.Grid.Interval {
				due = append(due, evaluation{at - delay, delay, rule})
			}
		}
	}
	slices.SortStableFunc(due, func(a, b evaluation) int { return cmp.Compare(a.at, b.at) })
	pages := map[string][]page{}
	for _, e := range due {
		e.rule.evaluate(twin, e.at)
		alerting, ok := e.rule.Rule.(*rules.AlertingRule)
		if !ok {
			continue
		}
		alerting.ForEachActiveAlert(func(a *rules.Alert) {
			p := page{a.FiredAt.UnixMilli() + e.delay, math.MaxInt64}
			if !a.ResolvedAt.IsZero() {
				p.ended = a.ResolvedAt.UnixMilli() + e.delay
			}
			if !a.FiredAt.IsZero() {
				pages[a.Labels.String()] = withPage(pages[a.Labels.String()], p)
			}
		})
	}
	return pages
}

func withPage(pages []page, p page) []page {
	i := slices.IndexFunc(pages, func(known page) bool { return known.began == p.began })
	if i < 0 {
		return append(pages, p)
	}
	pages[i].ended = min(pages[i].ended, p.ended)
	return pages
}

type twinRule struct {
	rules.Rule
	offset time.Duration
	live   map[uint64]labels.Labels
}

func newTwinRule(t *testing.T, r *ruleset.Rule) *twinRule {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(r.Query)
	require.NoError(t, err)
	twin := &twinRule{Rule: rules.NewRecordingRule(r.Name, expr, r.Labels), offset: writtenOffsetOf(r.Group.Spec)}
	if r.Alerting {
		wait := time.Duration(r.For) * time.Millisecond
		twin.Rule = rules.NewAlertingRule(r.Name, expr, wait, 0, r.Labels, r.Annotations, labels.EmptyLabels(), "", true, slog.Default())
	}
	return twin
}

// evaluate stores the results and the stale markers of a recording rule.
func (r *twinRule) evaluate(store *world, at int64) {
	query := func(_ context.Context, text string, at time.Time) (promql.Vector, error) {
		result, err := store.evaluate(text, leaf.Grid{Start: at.UnixMilli(), N: 1})
		return result.(promql.Vector), err
	}
	vector, err := r.Eval(store.t.Context(), r.offset, time.UnixMilli(at), query, nil, 0)
	require.NoError(store.t, err)
	if _, isAlerting := r.Rule.(*rules.AlertingRule); isAlerting {
		return
	}
	ended := r.live
	r.live = map[uint64]labels.Labels{}
	for _, s := range vector {
		delete(ended, s.Metric.Hash())
		r.live[s.Metric.Hash()] = s.Metric
	}
	for _, series := range ended {
		vector = append(vector, promql.Sample{Metric: series, F: math.Float64frombits(value.StaleNaN)})
	}
	for _, s := range vector {
		_, err := store.store(promql.Series{Metric: s.Metric, Floats: []promql.FPoint{{T: at - r.offset.Milliseconds(), F: s.F}}})
		require.NoError(store.t, err)
	}
}

// generatedRun is what Alertmanager was told of some generated rules, beside what Prometheus would have told it.
type generatedRun struct {
	groups     []*ruleset.Group
	sent, want map[string][]page
	latest     time.Duration // the longest from a firing's time to its first notice
	until      int64
}

// runGenerated edits the groups that only record from time to time, between the default offset and none.
// One pod has a sender of its own, which brings a backlog at only 2.5 times its usual rate.
func runGenerated(t *testing.T, r *rand.Rand, disturb disturbance) generatedRun {
	ids := []string{"a", "b", "c"}[:1+r.IntN(3)]
	w := newWorld(t, ids...)
	specs, scrapes := generateRules(r), generatedScrapes(r)
	var sending sync.WaitGroup
	sending.Go(func() { w.sendScrapes(scrapes, 0, 1, scrapeEvery*2/5) })
	sending.Go(func() { w.sendScrapes(scrapes, 1, len(scrapes[0]), 0) })
	time.Sleep(time.Second)
	editor := w.editor()
	editor.loadGroups(specs)
	run := generatedRun{groups: editor.ruler.freshCatalog().tenants[""].groups, until: time.Now().Add(generatedFor).UnixMilli()}
	sleepBetween(r, time.Minute, 2*time.Minute)
	for time.Now().UnixMilli() < run.until-2*60_000 {
		specs = slices.Clone(specs)
		g := &specs[r.IntN(len(specs))]
		if writtenOffsetOf(*g) == 0 && len(g.Rules) == 1 {
			g.QueryOffset = oneOf(r, nil, new(model.Duration))
			editor.loadGroups(specs)
		}
		sleepBetween(r, 0, 20*time.Second)
		disturb(w, r, ids)
		sleepBetween(r, time.Minute, 4*time.Minute)
	}
	sending.Wait()

	run.want = pagesOfPrometheus(t, run.groups, scrapes, time.Now().UnixMilli())
	run.sent = map[string][]page{}
	w.locked(func() {
		for _, n := range w.sent {
			p, key := page{n.StartsAt.UnixMilli(), math.MaxInt64}, n.Labels.String()
			if n.resolved() {
				p.ended = n.EndsAt.UnixMilli()
			}
			known := len(run.sent[key])
			run.sent[key] = withPage(run.sent[key], p)
			if len(run.sent[key]) > known {
				run.latest = max(run.latest, n.at.Sub(n.StartsAt))
			}
		}
	})
	return run
}

// wrongPages lets a firing's times be off by the default offset, since a page may be that late.
func (run generatedRun) wrongPages() (falsely, missed, cleared []string) {
	const slack = ruleset.DefaultOffset
	overlapsAny := func(p page, others []page) bool {
		return slices.ContainsFunc(others, func(o page) bool { return o.began-slack <= p.ended && p.began-slack <= o.ended })
	}
	describe := func(key string, at int64) string {
		return fmt.Sprintf("%s at %s", key, time.UnixMilli(at).UTC().Format("15:04:05.000"))
	}
	for _, key := range slices.Sorted(maps.Keys(run.sent)) {
		for _, p := range run.sent[key] {
			if p.began <= run.until && !overlapsAny(p, run.want[key]) {
				falsely = append(falsely, describe(key, p.began))
			}
			goesOn := func(o page) bool { return o.began+slack < p.ended && p.ended < o.ended-slack }
			if p.ended <= run.until && slices.ContainsFunc(run.want[key], goesOn) {
				cleared = append(cleared, describe(key, p.ended))
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(run.want)) {
		for _, p := range run.want[key] {
			if p.began <= run.until && !overlapsAny(p, run.sent[key]) {
				missed = append(missed, describe(key, p.began))
			}
		}
	}
	return falsely, missed, cleared
}

func (run generatedRun) requireNoWrongPage(t *testing.T) {
	falsely, missed, cleared := run.wrongPages()
	pages := 0
	for _, want := range run.want {
		pages += len(run.judged(want))
	}
	t.Logf("of %d pages: %d false, %d missed, %d false all-clears", pages, len(falsely), len(missed), len(cleared))
	if len(falsely)+len(missed)+len(cleared) > 0 {
		t.Fatalf("false: %q\nmissed: %q\ncleared: %q\n%s", falsely, missed, cleared, run.text())
	}
}

// judged returns the pages as of the run's end.
func (run generatedRun) judged(all []page) (pages []page) {
	for _, p := range all {
		if p.began <= run.until {
			pages = append(pages, page{p.began, min(p.ended, run.until)})
		}
	}
	return pages
}

func (run generatedRun) text() string {
	var text strings.Builder
	for _, g := range run.groups {
		fmt.Fprintf(&text, "%s: %+v, offset %d, written %v\n", g.Key.Name, g.Grid, g.Offset, g.Spec.QueryOffset)
		for _, r := range g.Rules {
			fmt.Fprintf(&text, "  %s%s: %s, for %d\n", r.Name, r.Labels, r.Query, r.For)
		}
	}
	return text.String()
}

func TestGeneratedRulesPageAtPrometheusOwnTimes(t *testing.T) {
	t.Parallel()
	forSeeds(t, []uint64{1, 2, 3, 4, 5, 6}, func(t *testing.T, r *rand.Rand) {
		run := runGenerated(t, r, func(*world, *rand.Rand, []string) {})
		run.requireNoWrongPage(t)
		for _, key := range slices.Concat(slices.Collect(maps.Keys(run.want)), slices.Collect(maps.Keys(run.sent))) {
			want, sent := run.judged(run.want[key]), run.judged(run.sent[key])
			require.Len(t, sent, len(want), "%s\n%s", key, run.text())
			for i := range len(want) - 1 {
				// A resolution that has waited for the default offset may be found together with the next firing, and is not sent then.
				if sent[i].ended == run.until && want[i+1].began-want[i].ended <= ruleset.DefaultOffset {
					sent[i].ended = want[i].ended
				}
			}
			require.Equal(t, want, sent, "%s\n%s", key, run.text())
		}
		const forEachGroup = 1500 * time.Millisecond // until its readers hear of its result
		require.Less(t, run.latest, ruleset.DefaultOffset*time.Millisecond+4*forEachGroup)
	})
}

func TestGeneratedRulesPageThroughFaultsAsAnUndisturbedPrometheusWould(t *testing.T) {
	t.Parallel()
	forSeeds(t, []uint64{1, 2, 3, 4, 5, 6}, func(t *testing.T, r *rand.Rand) { runGenerated(t, r, briefFault).requireNoWrongPage(t) })
}

func TestGeneratedRulesPageThroughLongOutagesAsAnUndisturbedPrometheusWould(t *testing.T) {
	t.Parallel()
	suite.Large(t)
	forSeeds(t, []uint64{1, 2, 3, 4}, func(t *testing.T, r *rand.Rand) { runGenerated(t, r, longOutage).requireNoWrongPage(t) })
}
