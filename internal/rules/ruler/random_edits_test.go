package ruler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

type trueClock struct{}

func (trueClock) Now() time.Time             { return time.Now() }
func (trueClock) Known(context.Context) bool { return true }

// editor returns a gateway that only edits, so that an edit can come while no gateway runs the rules.
func (w *world) editor() *gateway {
	g := &gateway{world: w, alive: w.t.Context()}
	g.ruler = New(Config{Self: "editor", Cluster: g, Memory: 8 << 30, Evaluator: eval.Evaluator{ExternalURL: &url.URL{}}, Clock: trueClock{}, Logger: slog.New(slog.DiscardHandler)})
	var running sync.WaitGroup
	running.Go(func() { g.ruler.mirror.Run(g.alive) })
	w.t.Cleanup(running.Wait)
	return g
}

// randomFile has few forms of each part, so that edits often undo each other.
func randomFile(r *rand.Rand, movedTo string) string {
	pick := func(forms ...string) string { return forms[r.IntN(len(forms))] }
	interval := func() string { return pick("10s", "10s", "6s", "15s") }
	wave := pick(`{alert: Wave, expr: clock % 90 < 40, for: 10s},`, `{alert: Wave, expr: clock % 70 < 25, for: 10s},`, ``)
	return fmt.Sprintf(`groups:
- {name: g, interval: %s, query_offset: 0s, rules: [
   {record: clock, expr: vector(time())},
   {record: edited, expr: clock * %s, labels: {form: "%s"}},
   {record: summed, expr: "sum(sum_over_time(edited[25s]))"},
   %s
   {record: total, expr: "(last_over_time(total[1m]) or vector(0)) + %s"}]}
- {name: %s, interval: %s, query_offset: 0s, rules: [{record: moved, expr: vector(%s)}]}
- {name: reader, interval: 10s, query_offset: 0s, rules: [
   {record: read, expr: "sum(sum_over_time(moved[30s] offset 3s)) + sum(count_over_time(edited[30s] offset 3s))"}]}`,
		interval(), pick("1", "2"), pick("a", "a", "b"), wave, pick("1", "2"), movedTo, interval(), pick("1", "2"))
}

// nextName may rename the group of moved. Only the editor could load and delete a group before any gateway has run it.
func (w *world) nextName(r *rand.Rand, last loadedFile) string {
	g := last.groups[slices.IndexFunc(last.groups, func(g *ruleset.Group) bool { return g.Rules[0].Name == "moved" })]
	var hasRun bool
	w.locked(func() {
		hasRun = slices.ContainsFunc(w.registers.Since(0).Registers, func(reg register.Register) bool {
			return reg.Key == statePrefix+g.Key.String() && len(reg.Value) > 0
		})
	})
	if name := []string{"h", "h", "renamed"}[r.IntN(3)]; hasRun {
		return name
	}
	return g.Key.Name
}

// hidesAnEdit reports whether the registers are down before some gateway has read the last edit. Its alerts would go on as they
// were, and those results would count.
func (w *world) hidesAnEdit(editor *gateway) (hides bool) {
	const key = namespacePrefix + "/test"
	w.locked(func() {
		for _, g := range w.gateways {
			hides = hides || (w.registersDown && g.alive.Err() == nil && g.ruler.mirror.Get(key).Version != editor.ruler.mirror.Get(key).Version)
		}
	})
	return hides
}

// loadedFile is a namespace from the time of an edit on.
type loadedFile struct {
	at     int64
	groups []*ruleset.Group
}

// noticeTime is how long an owner may take to learn of an edit. Until then it evaluates the replaced text.
const noticeTime = 1500 * time.Millisecond

// editClear loads a file just after an evaluation, so that no time lies between the edit and an owner's learning of it.
func (g *gateway) editClear(file string, history []loadedFile) []loadedFile {
	var isBarred bool
	g.locked(func() {
		isBarred = g.nodesDown || g.registersDown || g.disksFull
		for _, other := range g.gateways { // One that is cut off goes on with the text that it has.
			isBarred = isBarred || other.cut
		}
	})
	if isBarred {
		return history
	}
	isNear := func(group *ruleset.Group) bool {
		return time.Until(time.UnixMilli(group.Grid.After(time.Now().UnixMilli()))) < noticeTime
	}
	for len(history) > 0 && slices.ContainsFunc(history[len(history)-1].groups, isNear) {
		time.Sleep(100 * time.Millisecond)
	}
	g.load(file)
	loaded := loadedFile{groups: g.ruler.freshCatalog().tenants[""].groups}
	for _, group := range loaded.groups {
		loaded.at = max(loaded.at, group.Since)
	}
	time.Sleep(noticeTime)
	return append(history, loaded)
}

func TestRandomEditsUnderFaultsLeaveWhatPrometheusWouldIfReloadedAtEach(t *testing.T) {
	forSeeds(t, []uint64{3, 4, 7, 10, 34, 41, 48, 87, 146}, func(t *testing.T, r *rand.Rand) {
		w := newWorld(t)
		ids := []string{"a", "b", "c"}[:1+r.IntN(3)]
		for _, id := range ids {
			w.start(id, 0, nil)
		}
		editor := w.editor()
		history := editor.editClear(randomFile(r, "h"), nil)
		waitAndEdit := func(most time.Duration) {
			time.Sleep(time.Duration(r.Int64N(int64(most))))
			if r.IntN(2) == 0 {
				history = editor.editClear(randomFile(r, w.nextName(r, history[len(history)-1])), history)
			}
		}
		for range 10 {
			var cures []func()
			for _, i := range r.Perm(len(ids))[:1+r.IntN(len(ids))] {
				cures = append(cures, w.strike(r, ids[i]))
				if w.hidesAnEdit(editor) {
					cures[len(cures)-1]()
					cures = cures[:len(cures)-1]
				}
				waitAndEdit(10 * time.Second)
			}
			for _, cure := range cures {
				waitAndEdit(30 * time.Second)
				cure()
			}
			waitAndEdit(5 * time.Second)
			waitAndEdit(time.Minute)
		}
		time.Sleep(5 * time.Minute)
		until := time.Now().UnixMilli()
		time.Sleep(20 * time.Second)

		twin := runPrometheus(t, history, until)
		names := slices.Collect(maps.Keys(twin.series))
		w.locked(func() { names = slices.AppendSeq(names, maps.Keys(w.series)) })
		for _, name := range names {
			got := slices.DeleteFunc(w.samples(name), func(p promql.FPoint) bool { return p.T > until })
			require.Equal(t, twin.samples(name), got, name)
		}
		notices := slices.DeleteFunc(w.notices("Wave"), func(n sentAlert) bool { return n.StartsAt.UnixMilli() > until || n.at.UnixMilli() > until+1000 })
		checkNotices(t, notices, twin.firings)
		for _, reg := range editor.ruler.mirror.List(statePrefix) {
			require.Empty(t, w.gateways["a"].ruler.savedState(ruleset.ParseKey(reg.Key[len(statePrefix):])).Behind)
		}
	})
}

// prometheusTwin is Prometheus' own rules, with a store of their own and no fault.
type prometheusTwin struct {
	*world
	groups  map[string]*rules.Group
	firings map[int64]int64 // as in undisturbed
}

// runPrometheus reloads the rules at each edit's time. As here, the alerts of a removed rule end then.
func runPrometheus(t *testing.T, history []loadedFile, until int64) *prometheusTwin {
	p := &prometheusTwin{world: newWorld(t), firings: map[int64]int64{}}
	history = append(history, loadedFile{at: until})
	for i, file := range history[:len(history)-1] {
		p.reload(file)
		type evaluation struct {
			at    int64
			group string
		}
		var due []evaluation
		for _, g := range file.groups {
			for at := g.Grid.After(file.at); at <= history[i+1].at; at += g.Grid.Interval {
				due = append(due, evaluation{at, g.Key.Name})
			}
		}
		slices.SortFunc(due, func(a, b evaluation) int { return cmp.Compare(a.at, b.at) })
		for _, e := range due {
			p.evaluateGroup(p.groups[e.group], e.at)
		}
	}
	return p
}

func (p *prometheusTwin) reload(file loadedFile) {
	next := map[string]*rules.Group{}
	hasAlert := false
	for _, g := range file.groups {
		var list []rules.Rule
		for _, r := range g.Rules {
			expr, err := parser.NewParser(parser.Options{}).ParseExpr(r.Query)
			require.NoError(p.t, err)
			if !r.Alerting {
				list = append(list, rules.NewRecordingRule(r.Name, expr, r.Labels))
				continue
			}
			hasAlert = true
			wait := time.Duration(r.For) * time.Millisecond
			list = append(list, rules.NewAlertingRule(r.Name, expr, wait, 0, r.Labels, r.Annotations, labels.EmptyLabels(), "", true, slog.Default()))
		}
		next[g.Key.Name] = rules.NewGroup(rules.GroupOptions{Name: g.Key.Name, Rules: list, Opts: &rules.ManagerOptions{}})
		if old := p.groups[g.Key.Name]; old != nil {
			next[g.Key.Name].CopyState(old)
		}
	}
	p.groups = next
	for began, ended := range p.firings {
		if ended == 0 && !hasAlert {
			p.firings[began] = file.at
		}
	}
}

func (p *prometheusTwin) evaluateGroup(g *rules.Group, at int64) {
	query := func(_ context.Context, text string, at time.Time) (promql.Vector, error) {
		result, err := p.evaluate(text, leaf.Grid{Start: at.UnixMilli(), N: 1})
		return result.(promql.Vector), err
	}
	for _, rule := range g.Rules() {
		vector, err := rule.Eval(p.t.Context(), 0, time.UnixMilli(at), query, nil, 0)
		require.NoError(p.t, err)
		for _, s := range vector {
			_, err := p.store(promql.Series{Metric: s.Metric, Floats: []promql.FPoint{{T: s.T, F: s.F}}})
			require.NoError(p.t, err)
		}
		if alerting, ok := rule.(*rules.AlertingRule); ok {
			alerting.ForEachActiveAlert(func(a *rules.Alert) {
				if !a.FiredAt.IsZero() {
					p.firings[a.FiredAt.UnixMilli()] = max(a.ResolvedAt.UnixMilli(), 0)
				}
			})
		}
	}
}
