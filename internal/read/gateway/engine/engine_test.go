package engine_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// anHour is a world at noon with an hour of g{i="0"} to g{i="7"}, and a gateway.
func anHour(t *testing.T, cfg engine.Config) (*world, *gateway) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range 8 {
		w.load(noon-60*minute, fmt.Sprintf(`g{i="%d"} %d+1x240`, i, i))
	}
	return w, w.gateway(cfg)
}

func lastHour(query string, now int64) engine.Request {
	return engine.Request{Query: query, Start: now - 60*minute, End: now, Step: 15 * second}
}

// wantTrace checks a query against Prometheus, and then its path and whether the cache took part.
func (g *gateway) wantTrace(req engine.Request, path string, cached bool) *engine.Result {
	g.w.tb.Helper()
	res := g.check(req)
	if res.Trace.Path != path || (res.Trace.Leaves[0].CachedSteps > 0) != cached {
		g.w.tb.Fatalf("%s: want path %s and cached %v, got %+v", req.Query, path, cached, res.Trace)
	}
	return res
}

func TestQueryWithNoSelectorTouchesNoShard(t *testing.T) {
	w := newWorld(t, small)
	w.plan.Store(nil)
	g := w.gateway(engine.Config{})
	for _, query := range []string{`1+1`, `"text"`, `vector(time())`, `max_over_time(vector(1)[5m:])`} {
		g.check(engine.Request{Query: query, End: 4 * second})
	}
	g.check(lastHour(`time()`, noon))
	if w.calls.Load() != 0 {
		t.Errorf("%d calls were made", w.calls.Load())
	}
}

func TestRefreshReadsOnlyTheTail(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	const query = `sum(g) / count(g offset 1m)`
	first := g.wantTrace(lastHour(query, noon), engine.PathExact, false)
	w.load(noon+15*second, `g{i="0"} 7`)
	refresh := g.wantTrace(lastHour(query, w.now.Add(15*second)), engine.PathExact, true)
	if a, b := first.Trace.Leaves[0].Samples, refresh.Trace.Leaves[0].Samples; b*5 > a {
		t.Errorf("the first load read %d samples and the refresh %d", a, b)
	}

	// A sample ten minutes late needs a longer tail. After two of them the next is expected.
	for i := range 3 {
		w.load(w.now.Load()-10*minute, fmt.Sprintf(`g{i="late%d"} 1000`, i))
		g.wantTrace(lastHour(query, w.now.Add(15*second)), engine.PathExact, true)
		if g.count("cache_requests", "longer_tail") != min(i+1, 2) {
			t.Errorf("after late sample %d, %d refreshes took two rounds", i, g.count("cache_requests", "longer_tail"))
		}
	}
	g.wantTrace(lastHour(query, noon), engine.PathExact, true) // a viewer whose clock is behind
	w.load(noon-60*minute, `g{i="early"} 1000`)
	g.wantTrace(lastHour(query, w.now.Load()), engine.PathExact, false)
}

func TestCachedAnnotationsLeaveWithTheirSteps(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	w.load(noon-60*minute, `early 0+1x8`)
	w.load(noon-60*minute, `h_bucket{le="1"} 9 9 0+0x300`)
	w.load(noon-60*minute, `h_bucket{le="+Inf"} 5+0x235 -1 5+0x60`)
	for _, query := range []string{`rate(early[1m])`, `rate(g[1m])`, `sort(g)`, `histogram_quantile(0.5, h_bucket)`, `sgn(histogram_quantile(0.5, h_bucket))`} {
		for now := noon; now < noon+5*minute; now += 30 * second {
			g.check(lastHour(query, now))
		}
	}
	g.wantTrace(lastHour(`sort(g)`, noon+5*minute), engine.PathExact, true)
	if res := g.wantTrace(lastHour(`histogram_quantile(0.5, h_bucket)`, noon+5*minute), engine.PathExact, true); len(res.Infos) != 1 {
		t.Errorf("infos: %q", res.Infos)
	}
}

func TestQueriesThatNameTheirRangeAreNotCached(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	for _, query := range []string{`g - g @ start()`, `g and topk(2, avg_over_time(g[10m] @ end()))`, `sum_over_time(g[range()])`} {
		for now := noon - minute; now <= noon; now += 30 * second {
			g.wantTrace(lastHour(query, now), engine.PathExact, false)
		}
	}
}

func TestRetentionWarnsAndEmptiesTheCache(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	req := lastHour(`count(g)`, noon)
	g.check(req)
	for _, floor := range []int64{noon - 50*minute, noon - 40*minute} {
		for _, sh := range w.shards {
			sh.Sweep(floor)
		}
		for range 2 {
			res, err := g.Query(t.Context(), req)
			must(t, err)
			if res.Value.(promql.Matrix)[0].Floats[0].T != floor || len(res.Warnings) != 1 || !strings.Contains(res.Warnings[0], "retention") {
				t.Fatalf("the answer starts at %d, with warnings %q", res.Value.(promql.Matrix)[0].Floats[0].T, res.Warnings)
			}
		}
	}
	g.check(engine.Request{Query: `count(g)`, End: noon}) // no warning
}

func TestYoungSummaryNeverAnswersAnHourEvenThroughTheCache(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	w.young.Store(true)
	hour := lastHour(`sum(g)`, noon)
	w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) { w.summarize(hour, same, p, d) })
	g.awaitSummary(engine.Request{Query: `sum(g)`, End: noon})
	for range 10 {
		w.load(w.now.Add(30*second), `g{i="0"} 7`)
		g.awaitSummary(engine.Request{Query: `sum(g)`, End: w.now.Load()})
	}
	recent := engine.Request{Query: `sum(g)`, Start: noon + minute, End: w.now.Load(), Step: 15 * second}
	g.awaitSummary(recent)
	g.wantTrace(recent, engine.PathSummary, false)
	g.wantTrace(recent, engine.PathSummary, true)
	hour = lastHour(`sum(g)`, w.now.Load())
	g.wantTrace(hour, engine.PathExact, false)
	res := g.wantTrace(hour, engine.PathExact, true) // The summary covers this tail, but not the range.
	if !strings.Contains(res.Trace.Leaves[0].Reason, "summary 1 covers") {
		t.Errorf("reason: %s", res.Trace.Leaves[0].Reason)
	}
}

func TestTheCacheOutlivesTheExactPathButNotItsSummary(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	req := lastHour(`sum(g) / count(g)`, noon)
	g.wantTrace(req, engine.PathExact, false)
	g.warm(lastHour(`sum(g)`, noon))
	g.wantTrace(req, engine.PathMixed, true)
	for _, kind := range []plan.Kind{plan.Drain, plan.Delete} {
		w.publish(w.nodes, func(_ *plan.Plan, d *plan.Delta) { d.Changes = []plan.Change{{Kind: kind, ID: 1}} })
	}
	if res := g.wantTrace(req, engine.PathExact, false); res.Trace.PlanVersion != 3 {
		t.Errorf("version %d", res.Trace.PlanVersion)
	}
}

func TestRawSamplesObeyThePlanVersionToo(t *testing.T) {
	for name, query := range map[string]string{
		"in a leaf of samples": `quantile_over_time(scalar(min(g)) / 1000, {i="0", __name__!="g"}[5m])`,
		"of fifty years":       `quantile_over_time(scalar(min(g)) / 1000, {i="0", __name__!="g"}[50y])`,
		"under info":           `scalar(min(g)) * info({i="0", __name__!="g"})`,
	} {
		t.Run(name, func(t *testing.T) { readSamplesFromANodeThatIsBehind(t, query) })
	}
}

func readSamplesFromANodeThatIsBehind(t *testing.T, query string) {
	w, g := anHour(t, engine.Config{Syntax: parser.Options{EnableExperimentalFunctions: true}})
	w.load(noon, `other{i="0"} 1`)
	w.publish(w.nodes[:2], func(p *plan.Plan, d *plan.Delta) { w.summarize(engine.Request{Query: `min(g)`, End: noon}, same, p, d) })
	g.awaitSummary(engine.Request{Query: `min(g)`, End: noon})

	// Only the node that is a version behind answers for a shard that the raw selector needs and the summary does not.
	ofG := w.m.ShardsFor([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g")})
	for id := range cluster.ShardID(small.Shards) {
		if !slices.Contains(ofG, id) {
			w.nodes[0].noLease.Store(1 << id)
			w.nodes[1].noLease.Store(1 << id)
		}
	}
	req := engine.Request{Query: query, End: noon}
	want := w.expect(engine.Request{Query: strings.Replace(query, "info", "", 1), End: noon}) // There are no labels for it to add.
	if trace := g.checkAgainst(req, want).Trace; trace.Path != engine.PathExact || trace.PlanVersion != 0 {
		t.Errorf("%+v", trace)
	}
	w.nodes[2].apply(w.Plan())
	if trace := g.checkAgainst(req, want).Trace; trace.Path != engine.PathMixed {
		t.Errorf("%+v", trace)
	}
}

func TestPartialAnswersAreRefusedAndNotCached(t *testing.T) {
	w, g := anHour(t, engine.Config{Timeout: 50 * time.Millisecond})
	req := lastHour(`sum(g)`, noon)
	if down := g.Unreadable(t.Context(), w.m); len(down) > 0 {
		t.Fatalf("unreadable before the fault: %v", down)
	}
	for range 2 { // with an empty cache, then with a warm one
		for _, n := range w.nodes {
			n.noLease.Store(1 << w.m.ShardOf(labels.FromStrings("__name__", "g", "i", "1")))
		}
		_, err := g.Query(t.Context(), req)
		_, rawErr := g.Query(t.Context(), engine.Request{Query: `g[1m]`, End: noon})
		_, lookupErr := g.LabelValues(t.Context(), "i", engine.Lookup{End: noon})
		if down := g.Unreadable(t.Context(), w.m); len(down) != 1 {
			t.Errorf("unreadable with one shard down: %v", down)
		}
		for _, err := range []error{err, rawErr, lookupErr} {
			if fault.KindOf(err) != fault.KindRefused {
				t.Errorf("with a shard down: %v", err)
			}
		}
		w.nodes[2].noLease.Store(0)
		g.check(req)
	}
}

func TestADeadNodeCostsNoSummary(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	req := lastHour(`sum by (i) (g)`, noon)
	g.warm(req)
	g.wantTrace(req, engine.PathSummary, false)
	must(t, w.nodes[0].server.Close())
	g.awaitSummary(req) // The other replica may have been the slower to warm.
	g.wantTrace(req, engine.PathSummary, true)
	req.Exact = true
	g.wantTrace(req, engine.PathExact, false)
}

func TestSketchesStateTheirBound(t *testing.T) {
	w := newWorld(t, narrow)
	w.now.Store(noon)
	w.loadMany("g", func(i int) float64 { return float64(1 + i*i) })
	g := w.gateway(engine.Config{})
	req := engine.Request{Query: `quantile(0.9, g) * 2`, Start: noon - 2*minute, End: noon, Step: 15 * second}
	g.warm(req)
	want := w.expect(req).Value.(promql.Matrix)[0].Floats
	for range 2 { // The second comes from the cache.
		res, err := g.Query(t.Context(), req)
		must(t, err)
		if res.Trace.ErrorBound != 0.01 || len(res.Infos) != 1 || !strings.Contains(res.Infos[0], "1%") {
			t.Fatalf("infos %q, trace %+v", res.Infos, res.Trace)
		}
		for i, p := range res.Value.(promql.Matrix)[0].Floats {
			if ratio := p.F / want[i].F; ratio < 0.99 || ratio > 1.01 {
				t.Errorf("got %v, want %v", p, want[i])
			}
		}
	}
	req.Query = `quantile(0.9, g) > 5`
	g.wantTrace(req, engine.PathExact, false)
}

func TestDemandCountsCachedExactAnswersAsMisses(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	req := lastHour(`sum(g)`, noon)
	for range 3 {
		g.check(req)
	}
	exact := req
	exact.Exact = true
	g.check(exact)
	x, err := g.Explain(t.Context(), req)
	must(t, err)
	if x.Leaves[0].Misses != 3 || !strings.Contains(x.Leaves[0].Next, "three misses") {
		t.Errorf("%+v", x.Leaves[0])
	}
	if needs := g.demand.Digest().Needs; len(needs) != 1 || needs[0].Misses != 3 || needs[0].Series != 8 || needs[0].Window.Span < 60*minute {
		t.Errorf("needs: %+v", needs)
	}
}

func TestExplain(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	f := func(req engine.Request, path, reason string) {
		t.Helper()
		x, err := g.Explain(t.Context(), req)
		must(t, err)
		if l := x.Leaves[0]; x.Path != path || !strings.Contains(l.Reason, reason) || (l.Next == "") != (path == engine.PathSummary) {
			t.Errorf("%s: %+v", req.Query, x)
		}
	}
	req := lastHour(`sum(g)`, noon)
	f(req, engine.PathExact, "no summary of this shape")
	w.publish(nil, func(p *plan.Plan, d *plan.Delta) { w.summarize(req, same, p, d) })
	f(req, engine.PathExact, "does not hold summary 1")
	w.publish(w.nodes, func(*plan.Plan, *plan.Delta) {})
	g.awaitSummary(req)
	f(req, engine.PathSummary, "")
	f(lastHour(`sum(g)`, noon-second), engine.PathExact, "another grid")
	f(engine.Request{Query: `g[5m]`, End: noon}, engine.PathExact, "no summary of this shape")
	f(engine.Request{Query: `predict_linear(g[3m] offset 1m, time())`, Start: -1e14, End: noon, Step: 1e13}, engine.PathExact, "too long")
}

func TestBadRequests(t *testing.T) {
	_, g := anHour(t, engine.Config{Memory: 100_000})
	f := func(req engine.Request, kind fault.Kind, text string) {
		t.Helper()
		if _, err := g.Query(t.Context(), req); err == nil || fault.KindOf(err) != kind || !strings.Contains(err.Error(), text) {
			t.Errorf("%+v: %v", req, err)
		}
	}
	f(engine.Request{Query: `sum(`}, fault.KindInvalid, "parse error")
	f(engine.Request{Query: `limitk(1, g)`}, fault.KindInvalid, "experimental")
	f(lastHour(`g[1m]`, noon), fault.KindInvalid, "must be Scalar or instant Vector")
	f(engine.Request{Query: `g`, End: noon, Step: 1}, fault.KindInvalid, "11000 steps")
	f(engine.Request{Query: `g`, Start: 1, Step: 1}, fault.KindInvalid, "before its start")
	f(engine.Request{Query: `g @ 9e15`}, fault.KindInvalid, "out of range")
	f(engine.Request{Query: `max_over_time(vector(1)[1y:1ms])`}, fault.KindLimit, "subquery")
	f(engine.Request{Query: `max_over_time(vector(1)[1h:1s])`}, fault.KindLimit, "too many samples")
	f(lastHour(`g`, noon), fault.KindLimit, "MiB")
	f(engine.Request{Query: `g + on () g`, End: noon}, fault.KindOther, "many-to-many")
	g.check(lastHour(`sum(g)`, noon)) // The failures gave their memory back.

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.Query(ctx, lastHour(`sum(g)`, noon)); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled query gave %v", err)
	}
}

func TestLookups(t *testing.T) {
	w, g := anHour(t, engine.Config{})
	w.load(noon, `other{i="3", x="y"} 1`)
	selector := func(name, value string) []*labels.Matcher {
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, name, value)}
	}
	f := func(got []string, err error) func(...string) {
		return func(want ...string) {
			t.Helper()
			must(t, err)
			if !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
	ctx, all := t.Context(), engine.Lookup{End: noon}
	f(g.LabelNames(ctx, all))("__name__", "i", "x")
	f(g.LabelValues(ctx, "__name__", all))("g", "other")
	f(g.LabelValues(ctx, "i", engine.Lookup{End: noon, Limit: 2}))("0", "1", "2")
	f(g.LabelValues(ctx, "i", engine.Lookup{End: noon, Matchers: [][]*labels.Matcher{selector("__name__", "other")}}))("3")
	series, err := g.Series(ctx, engine.Lookup{End: noon, Matchers: [][]*labels.Matcher{selector("i", "3"), selector("__name__", "other")}})
	f([]string{fmt.Sprint(series)}, err)(`[{__name__="g", i="3"} {__name__="other", i="3", x="y"}]`)
}
