package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/suite"
)

const (
	second = int64(1000)
	minute = 60 * second
	// noon is where the tests' clocks start.
	noon = 1_700_006_400 * second
)

var small = placement.Layout{Shards: 8, Spread: 4}

// A panel is a query that slides with the clock.
type panel struct {
	query             string
	span, step, phase int64
	summaries         []plan.ID // active ones that were added for it
}

func (p *panel) request(now int64) engine.Request {
	if p.step == 0 {
		return engine.Request{Query: p.query, End: now}
	}
	end := now - leaf.Mod(now-p.phase, p.step)
	return engine.Request{Query: p.query, Start: end - p.span, End: end, Step: p.step}
}

// summarize adds a summary for each leaf of a request. vary may replace a leaf with one that serves it.
func (w *world) summarize(req engine.Request, vary func(*leaf.Leaf) *leaf.Leaf, p *plan.Plan, d *plan.Delta) (ids []plan.ID) {
	var parts []*split.Part
	for _, mode := range []split.Mode{split.Plain, split.Bold} { // The data decides which one answers a join.
		q, err := mode.Split(parser.NewParser(parser.Options{}), req.Query, split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: engine.DefaultLookback})
		must(w.tb, err)
		if !slices.EqualFunc(parts, q.Parts, func(a, b *split.Part) bool { return a.Leaf.Key() == b.Leaf.Key() }) {
			parts = append(parts, q.Parts...)
		}
	}
	root := leaf.Between(req.Start, req.End, req.Step)
	if req.Step == 0 {
		root = leaf.Instant(req.End)
	}
	for _, part := range parts {
		g, _ := part.Grids(root)
		windows := demand.Windows(g, w.now.Load())
		window := windows[len(windows)-1]
		if g.N == 1 { // Offsets are known here, so the window can sit right on them.
			window = plan.Window{Lag: max(w.now.Load()-g.Start, 0)}
		}
		ids = append(ids, d.Add(p, vary(part.Leaf), window, "test"))
	}
	return ids
}

func same(l *leaf.Leaf) *leaf.Leaf { return l }

// warm gives a request's leaves summaries, and waits until they answer it.
func (g *gateway) warm(req engine.Request) {
	g.w.tb.Helper()
	g.w.publish(g.w.nodes, func(p *plan.Plan, d *plan.Delta) { g.w.summarize(req, same, p, d) })
	g.awaitSummary(req)
}

func (g *gateway) awaitSummary(req engine.Request) {
	g.w.tb.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Millisecond) {
		x, err := g.Explain(g.w.tb.Context(), req)
		must(g.w.tb, err)
		if x.Path == engine.PathSummary {
			return
		}
		if time.Now().After(deadline) {
			g.w.tb.Fatalf("no summary answers: %+v", x)
		}
	}
}

// A history feeds a world and changes its plan at random.
type history struct {
	*world
	r       *rand.Rand
	pending []promql.Series // the samples not written yet
	panels  []*panel
}

func newHistory(t *testing.T, seed uint64) *history { return newHistoryOn(t, seed, small) }

func newHistoryOn(t *testing.T, seed uint64, layout placement.Layout) *history {
	h := &history{world: newWorld(t, layout), r: rand.New(rand.NewPCG(seed, 0))}
	h.now.Store(noon)
	h.pending = corpus.RandomSeries(h.r, noon-20*minute, noon+6*minute)
	for range 10 {
		p := &panel{query: corpus.RandomQuery(h.r, h.r.IntN(3)), span: 8 * minute, step: oracle.Pick(h.r, 0, 15*second, 20*second, 30*second)}
		p.phase = oracle.Pick(h.r, 0, 0, 7*second)
		h.panels = append(h.panels, p)
	}
	return h
}

// advance moves the clock, and writes most of what is due. A few series stall, and a few samples stay behind for a
// later round, when they arrive out of order.
func (h *history) advance() {
	now := h.now.Add(h.r.Int64N(25 * second))
	for i := range h.pending {
		s := &h.pending[i]
		stalled, catchUp := i%11 == 3 && h.r.IntN(4) > 0, h.r.IntN(60) == 0
		var due []promql.FPoint
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool {
			held := p.T%97 == 0 && !catchUp
			if p.T <= now && !held && (!stalled || p.T < now-2*minute) {
				due = append(due, p)
				return true
			}
			return false
		})
		h.write(s.Metric, due...)
	}
}

// vary returns l or a finer leaf that serves it.
func (h *history) vary(l *leaf.Leaf) *leaf.Leaf {
	finer := *l
	switch h.r.IntN(4) {
	case 0:
		finer.Op, finer.Param, finer.Of, finer.Sketch = leaf.None, 0, nil, false
	case 1:
		if l.Metric() != "" && l.Liftable("job") {
			finer = *l.Lift([]string{"job"})
		}
	}
	if _, ok := leaf.New(finer).Serves(l); ok {
		return leaf.New(finer)
	}
	return l
}

// replan publishes a version that adds, drains and deletes summaries. It reports whether every node got it.
func (h *history) replan() bool {
	reached := h.nodes[:oracle.Pick(h.r, 1, 2, 3, 3, 3, 3)]
	h.publish(reached, func(p *plan.Plan, d *plan.Delta) {
		for _, s := range p.All() {
			if s.State == plan.Draining && h.r.IntN(2) == 0 {
				d.Changes = append(d.Changes, plan.Change{Kind: plan.Delete, ID: s.ID})
			}
		}
		for _, pn := range h.panels {
			if pn.summaries == nil && h.r.IntN(5) == 0 {
				pn.summaries = h.summarize(pn.request(h.now.Load()), h.vary, p, d)
			} else if h.r.IntN(12) == 0 {
				for _, id := range pn.summaries {
					d.Changes = append(d.Changes, plan.Change{Kind: plan.Drain, ID: id})
				}
				pn.summaries = nil
			}
		}
	})
	return len(reached) == len(h.nodes)
}

// TestEveryPathGivesPrometheusAnswer is promise 6: over random data, queries and plan histories, the exact path,
// summaries and the cache all agree with Prometheus' engine.
func TestEveryPathGivesPrometheusAnswer(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			cached, uncached := h.gateway(engine.Config{}), h.gateway(engine.Config{NoCache: true})
			seen := map[string]int{}
			if seed%2 == 1 {
				cached.PatchAll()
			}
			for range 12 {
				h.advance()
				pushed := h.replan()
				for _, p := range h.panels {
					h.compare(p, cached, uncached, pushed, seen)
				}
			}
			t.Log(seen)
			if seen["summary"] == 0 || seen["exact"] == 0 || cached.count("cache_requests", "hit") == 0 {
				t.Error("a path was never taken")
			}
		})
	}
}

var seeds = flag.Uint64("seeds", suite.Size[uint64](2, 8), "how many random histories to try")

func (h *history) compare(p *panel, cached, uncached *gateway, pushed bool, seen map[string]int) {
	req := p.request(h.now.Load())
	want := h.expect(req)
	mustHit := pushed && p.summaries != nil && h.r.IntN(2) == 0 // Otherwise the query races the warm-up.
	if mustHit {
		cached.awaitSummary(req)
	}
	for _, g := range []*gateway{cached, uncached} {
		got := g.checkAgainst(req, want)
		if got == nil {
			continue
		}
		if mustHit && got.Trace.Path != engine.PathSummary {
			h.tb.Fatalf("%+v missed its summary: %+v", req, got.Trace)
		}
		for _, l := range got.Trace.Leaves {
			if s := h.Plan().Get(plan.ID(l.Summary)); l.Summary != 0 && (s == nil || s.Since > got.Trace.PlanVersion) {
				h.tb.Fatalf("summary %d is not in version %d", l.Summary, got.Trace.PlanVersion)
			}
		}
		seen[got.Trace.Path]++
		if got.Trace.Leaves[0].CachedSteps > 0 {
			seen["cached "+got.Trace.Path]++
		}
	}
	req.Exact = true
	if got := cached.checkAgainst(req, want); got != nil && (got.Trace.Path != engine.PathExact || got.Trace.Leaves[0].CachedSteps > 0) {
		h.tb.Fatalf("%+v: %+v", req, got.Trace)
	}
}
