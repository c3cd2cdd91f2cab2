package engine_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/pointzip"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/suite"
)

var (
	crossings = flag.Uint64("crossings", suite.Size[uint64](3, 24), "how many random crossings to try")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first crossing")
)

// A scale is the size of a crossing. Most fast paths start only above some size.
type scale struct {
	name                       string
	layout                     placement.Layout
	pods, panels, rounds       int
	interval, past, span, leap int64 // between scrapes; of data at the start; of a panel; the longest time between rounds
	steps                      []int64
	windows                    []string
}

func scaleOf(seed uint64) scale {
	usual, short := []int64{0, 0, 15 * second, 20 * second, minute}, []string{"20s", "1m", "75s", "3m", "5m"}
	few := scale{"few", placement.Layout{Shards: 16, Spread: 4}, 8, 24, 14, 10 * second, 25 * minute, 6 * minute, 12 * minute, usual, short}
	awkward := few
	awkward.name = "awkward"
	return []scale{
		few,
		// Parts with enough members to fold steps early.
		{"dense", placement.Layout{Shards: 1, Spread: 1}, 110, 8, 16, 10 * second, 9 * minute, 3 * minute, 2 * minute, usual, short},
		// Ranges that are evaluated in windows, and windows that block headers describe.
		{"long", placement.Layout{Shards: 4, Spread: 2}, 8, 10, 10, 30 * second, 200 * minute, 130 * minute, 20 * minute, []int64{0, 0, 15 * second, 5 * minute}, []string{"2m", "5m", "25m", "1h"}},
		awkward,
		// Tables that are merged, sorted and evaluated on several cores.
		{"wide", placement.Layout{Shards: 8, Spread: 8}, 2600, 2, 2, 30 * second, 5 * minute, 3 * minute, minute, []int64{0, 2 * second, 2 * second}, short},
		// Windows that are long enough for sketches.
		{"day", placement.Layout{Shards: 2, Spread: 2}, 8, 8, 5, 8 * second, 450 * minute, 30 * minute, 20 * minute, []int64{0, 0, 10 * minute}, []string{"2m", "5m", "45m", "6h", "7h"}},
	}[seed%6]
}

// A crossing is one random history of data, storage, plans and queries.
type crossing struct {
	*world
	scale
	r        *rand.Rand
	series   []*promql.Series // the oracle's, in the order of labels
	pending  []delivery
	paired   bool       // replicas send the samples
	arrived  []delivery // only if paired
	floor    int64
	board    []*crossPanel
	gateways map[string]*gateway
	grammar  *grammar
	zipper   *pointzip.Zipper
	seen     map[string]int
}

type crossPanel struct {
	panel
	lookback, ago int64
	everyReplica  bool
}

// requests returns the panel for each value of its variable.
func (p *crossPanel) requests(now int64) (all []engine.Request) {
	for _, job := range []string{"j0", "j1", ""} {
		req := p.request(now - p.ago)
		req.Query, req.Lookback = strings.ReplaceAll(p.query, "$job", job), p.lookback
		req.EveryReplica = p.everyReplica
		if req.Step == 0 {
			req.Start = req.End
		}
		all = append(all, req)
		if req.Query == p.query {
			break
		}
	}
	return all
}

// TestFeaturesCrossed is promise 6 where features meet: any expression, on any path, over data in any state.
func TestFeaturesCrossed(t *testing.T) {
	play := func(t *testing.T, seed uint64) *crossing {
		c := newCrossing(t, seed)
		for range c.rounds {
			c.round()
		}
		c.tally()
		return c
	}
	crossAll(t, play,
		"exact exact", "cached exact", "cached mixed", "cached summary", "uncached summary", "hot summary", "error",
		"shared reads", "cache hit", "cache longer_tail", "cache discarded", "evaluator columns", "evaluator prometheus",
		"sliced exact", "sliced mixed", "sliced summary", "slices", "sliced cache hit", "shard joins")
}

// crossAll plays each seed, and demands that together they have seen the given paths.
func crossAll(t *testing.T, play func(*testing.T, uint64) *crossing, paths ...string) {
	var mu sync.Mutex
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*crossings; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := play(t, seed)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range c.seen {
				seen[what] += n
			}
		})
	}
	t.Cleanup(func() {
		t.Log(seen)
		if t.Failed() || seen["crossings"] < 24 {
			return
		}
		for _, path := range paths {
			require.Positive(t, seen[path], "never seen: %s", path)
		}
		require.Less(t, seen["unstable"]+seen["judged in stages"]+seen["refused"], seen["answers"]/50, "too many answers were not judged whole")
		require.Less(t, seen["unstable"]+seen["judged in stages"], seen["answers"]/150, "too many answers needed an excuse")
	})
}

// tally adds the gateways' counters to what the test has seen.
func (c *crossing) tally() {
	c.seen["crossings"]++
	hot := c.gateways["hot"]
	for _, use := range []string{"hit", "longer_tail", "discarded"} {
		c.seen["cache "+use] += hot.count("cache_requests", use)
	}
	for _, evaluator := range []string{"columns", "prometheus"} {
		c.seen["evaluator "+evaluator] += hot.count("evaluations", evaluator)
	}
	c.seen["shared reads"] += hot.total("gather_shared_reads")
	c.seen["shard joins"] += c.gateways["sliced"].total("engine_shard_joins")
	c.seen["slices"] += c.gateways["sliced"].total("engine_slices")
	c.seen["sliced cache hit"] += c.gateways["sliced"].count("cache_requests", "hit")
}

func newCrossing(t *testing.T, seed uint64) *crossing { return scaleOf(seed).crossing(t, seed) }

func (s scale) crossing(t *testing.T, seed uint64, options ...func(*crossing)) *crossing {
	r := rand.New(rand.NewPCG(seed, 2))
	c := &crossing{world: newWorld(t, s.layout), scale: s, r: r, floor: math.MinInt64, zipper: pointzip.New(), seen: map[string]int{}}
	for _, option := range options {
		option(c)
	}
	c.gateways = map[string]*gateway{
		"cached": c.gateway(engine.Config{HotReads: math.MaxInt}), "uncached": c.gateway(engine.Config{NoCache: true, HotReads: math.MaxInt}),
		"hot": c.gateway(engine.Config{HotReads: 1}), "sliced": c.gateway(engine.Config{}),
	}
	c.gateways["cached"].PatchAll()
	c.gateways["hot"].PatchAll()
	c.gateways["sliced"].JoinOnShards()
	c.gateways["uncached"].JoinOnShards()
	c.gateways["sliced"].SliceAt(max(int(s.span/s.steps[2]/6), 2))
	c.populate(noon-s.past, noon+int64(s.rounds)*20*second+s.leap)
	for at := noon - s.past; at < noon; at += s.past / 5 {
		c.now.Store(at)
		c.deliver()
		c.disturb(c.r)
	}
	c.now.Store(noon)
	c.grammar = newGrammar(r, s.windows, s.pods > 100)
	for g := c.grammar; len(c.board) < s.panels; {
		p := &crossPanel{lookback: oracle.Pick(r, 5*minute, 5*minute, 5*minute, 40*second), ago: oracle.Pick(r, 0, 0, 0, 0, 9*second, -10*second, 50*second)}
		p.panel = panel{query: g.vector(r.IntN(4)), span: s.span, step: oracle.Pick(r, s.steps...), phase: oracle.Pick(r, 0, 0, 7*second)}
		if p.step == 0 && r.IntN(8) == 0 {
			p.query = g.pick(g.selector()+"[2m]", "("+p.query+")[2m:20s]") + g.modifiers()
		} else if r.IntN(30) == 0 {
			p.query = "scalar(" + p.query + ")"
		}
		c.board = append(c.board, p)
	}
	for _, p := range rarePanels(s.name) {
		p.span = s.span
		c.board = append(c.board, &crossPanel{panel: p, lookback: engine.DefaultLookback})
	}
	return c
}

// round lets time pass, with or without upkeep, changes the plan, and asks for every panel.
func (c *crossing) round() {
	c.advance()
	c.askAll()
	c.checkLookups()
}

func (c *crossing) advance() {
	for range 1 + c.r.IntN(4) {
		c.now.Add(c.r.Int64N(9 * second))
		if c.r.IntN(30) == 0 {
			c.now.Add(c.r.Int64N(c.leap))
		}
		c.deliver()
		if c.r.IntN(2) == 0 {
			c.disturb(c.r)
		}
		if c.r.IntN(5) > 0 {
			c.upkeep()
		}
	}
	if c.r.IntN(15) == 0 && !c.paired {
		c.expire(c.now.Load() - c.span/2 - c.r.Int64N(c.past))
	}
	c.replan()
	if c.r.IntN(4) > 0 {
		c.settle()
	}
	c.now.Add(c.r.Int64N(4 * second))
	c.deliver()
}

// settle gives warm-up a moment. Answers must be right whether or not it has ended.
func (c *crossing) settle() {
	c.upkeep()
	for range 200 {
		if !slices.ContainsFunc(c.nodes, (*node).warming) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (c *crossing) replan() {
	c.publish(c.nodes[:oracle.Pick(c.r, 2, 3, 3, 3, 3, 3, 3, 3)], func(p *plan.Plan, d *plan.Delta) {
		for _, s := range p.All() {
			if s.State == plan.Draining {
				d.Changes = append(d.Changes, plan.Change{Kind: plan.Delete, ID: s.ID})
			}
		}
		for _, pn := range c.board {
			if pn.summaries == nil && c.r.IntN(4) > 0 {
				pn.summaries = c.summarize(pn.requests(c.now.Load())[0], p, d)
			} else if c.r.IntN(12) == 0 {
				for _, id := range pn.summaries {
					d.Changes = append(d.Changes, plan.Change{Kind: plan.Drain, ID: id})
				}
				pn.summaries = nil
			}
		}
	})
}

// summarize adds a summary that serves each leaf of a request, in whichever mode the data lets it be split.
func (c *crossing) summarize(req engine.Request, p *plan.Plan, d *plan.Delta) (ids []plan.ID) {
	added := map[string]bool{}
	for _, mode := range []split.Mode{split.Bold, split.Plain, split.Cautious} {
		q, err := mode.Split(parser.NewParser(parser.Options{}), req.Query, split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: req.Lookback})
		must(c.tb, err)
		for _, part := range q.Parts {
			g, _ := part.Grids(leaf.Between(req.Start, req.End, req.Step))
			if key := fmt.Sprint(part.Leaf.Key(), g); g.N > 0 && !added[key] {
				added[key] = true
				w := oracle.Pick(c.r, demand.Windows(g, c.now.Load())...)
				if c.r.IntN(4) == 0 && w.Until == 0 { // A finer grid, or one for an instant to be on or off.
					w = demand.Refine(w, plan.Window{Step: 30 * second})
					w.Step, w.Span = max(w.Step, second), max(w.Span, 2*minute)
				}
				for range oracle.Pick(c.r, 1, 1, 2, 3) { // Siblings share their upkeep and backfill.
					ids = append(ids, d.Add(p, c.broaden(part.Leaf), w, "test"))
				}
			}
		}
	}
	return ids
}

// broaden returns l, or a leaf that serves it and others.
func (c *crossing) broaden(l *leaf.Leaf) *leaf.Leaf {
	b := *l
	switch c.r.IntN(8) {
	case 0:
		b.Op, b.Param, b.Of, b.Grouping, b.Without, b.Sketch = leaf.None, 0, nil, nil, false, false
	case 1:
		b.Op, b.Param = leaf.Avg, 0
	case 2:
		b = *l.Exact()
	}
	if _, ok := leaf.New(b).Serves(l); !ok {
		b = *l
	}
	names := oracle.Pick(c.r, nil, []string{"job"}, []string{"job"}, []string{"job", "instance"}, []string{"job", "pod", "code"})
	lifted := b.Lift(slices.DeleteFunc(names, func(name string) bool { return !l.Liftable(name) }))
	if _, ok := lifted.Serves(l); ok && len(lifted.Matchers) > 0 {
		return lifted
	}
	return leaf.New(b)
}

// A reply is what one path answered.
type reply struct {
	path string
	res  *engine.Result
	err  error
}

// askAll sends all the queries at once, so that they meet in shared rounds, and meet the store's own work.
func (c *crossing) askAll() {
	var reqs []engine.Request
	for _, p := range c.board {
		if c.r.IntN(8) > 0 {
			reqs = append(reqs, p.requests(c.now.Load()-oracle.Pick(c.r, 0, 0, 0, 0, 0, 0, c.now.Load()%second, 40*second))...)
		}
	}
	replies, wants := make([][]reply, len(reqs)), make([]*promql.Result, len(reqs))
	var wg sync.WaitGroup
	for i, req := range reqs {
		replies[i] = []reply{{path: "cached"}, {path: "hot"}, {path: "sliced"}, {path: oracle.Pick(c.r, "uncached", "exact")}}
		for k := range replies[i] {
			r, req := &replies[i][k], req
			g := c.gateways[r.path]
			req.Exact = g == nil
			if req.Exact {
				g = c.gateways["cached"]
			}
			wg.Go(func() { r.res, r.err = g.Query(c.tb.Context(), req) })
		}
	}
	if c.r.IntN(3) == 0 {
		c.disturb(c.r)
		c.upkeep()
	}
	for i, req := range reqs {
		wants[i] = c.prometheus(c.series, req)
	}
	wg.Wait()
	for i, req := range reqs {
		c.judge(req, replies[i], wants[i])
	}
}

func (n *node) warming() bool {
	return slices.ContainsFunc(n.keeper.AllHoldings(), func(h plan.Holding) bool { return !h.Serving })
}
