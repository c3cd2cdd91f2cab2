package engine_test

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/exchange"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// A fleet is a crossing whose gateways share their results, although each is in another state. Between the answers that
// are judged they run queries that meet writes and are given up, so whatever those leave in a cache is judged too.
type fleet struct {
	*crossing
	names   []string
	servers map[string]*rpc.Server
	members atomic.Pointer[cluster.Map]
	oldPlan atomic.Pointer[plan.Plan]
}

// knowledge is what one gateway of a fleet knows.
type knowledge struct {
	*fleet
	behind bool
}

func (k knowledge) Map() *cluster.Map { return k.members.Load() }

func (k knowledge) Plan() *plan.Plan {
	if k.behind {
		return k.oldPlan.Load()
	}
	return k.world.Plan()
}

// TestGatewaysCrossed is TestFeaturesCrossed behind a load balancer.
func TestGatewaysCrossed(t *testing.T) {
	play := func(t *testing.T, seed uint64) *crossing {
		f := newFleet(t, seed)
		for range f.rounds/2 + 1 {
			f.round()
		}
		for _, name := range f.names {
			f.retire(name)
		}
		f.seen["crossings"]++
		return f.crossing
	}
	crossAll(t, play, "cached summary", "hot summary", "sliced summary", "sliced mixed", "small exact", "behind summary", "ahead summary",
		"fetched", "cache hit", "cache unfinished", "small slices", "sliced shard joins", "given up", "busy rounds")
}

func newFleet(t *testing.T, seed uint64) *fleet {
	s := scaleOf(seed)
	s.panels = (s.panels + 1) / 2
	f := &fleet{crossing: s.crossing(t, seed), names: []string{"cached", "hot", "sliced", "small", "behind", "ahead"}, servers: map[string]*rpc.Server{}}
	f.members.Store(f.m)
	f.oldPlan.Store(f.Plan())
	clear(f.gateways)
	for _, name := range f.names {
		f.start(name)
	}
	for range s.panels {
		p := panel{query: f.grammar.crossed(), span: s.span, step: oracle.Pick(f.r, s.steps[2:]...), phase: oracle.Pick(f.r, 0, 7*second)}
		f.board = append(f.board, &crossPanel{panel: p, lookback: engine.DefaultLookback})
	}
	if s.name == "wide" { // Only so many series make a sketch of an aggregation.
		for _, query := range []string{`quantile(0.9, g)`, `count(count by (pod) (c_total))`} {
			f.board = append(f.board, &crossPanel{panel: panel{query: query, span: s.span, step: 4 * second}, lookback: engine.DefaultLookback})
		}
	}
	f.young.Store(f.r.IntN(5) == 0)
	return f
}

// crossed returns a range query in which joins on the shards, leaves of samples, pinned leaves and sparse subqueries meet.
func (g *grammar) crossed() string {
	one := func() string {
		info := g.pick("meta", "meta", "max by (pod, node, job) (meta)", "(g > bool 0)", "group by (pod, node) (g2 > 7)", "meta"+g.modifiers())
		joined := g.pick("sum", "sum", "max", "min", "count", "group") + g.pick(" ", " by (node) ", " by (node, job) ", " by (code) ") +
			"((" + g.vector(g.IntN(3)/2) + ") * on (" + g.pick("pod", "pod", "pod, job") + ") group_left (" + g.pick("node", "node", "") + ") " + info + ")"
		raw := g.pick("quantile_over_time(time() % 7 / 7, ", "quantile_over_time(scalar(max(g)) / 20, ") + g.selector() + "[" + g.pick(g.windows[:3]...) + "]" + g.modifiers() + ")"
		e := g.pick(joined, joined, joined, raw, "max by (job) ("+raw+")", g.aggregate(1))
		if g.IntN(3) == 0 {
			e = g.pick("sum_over_time", "count_over_time", "last_over_time") + "((" + e + ")" + g.pick("[2m:45s]", "[5m:4m]", "[1m:5m]", "[11m:10m]") + g.modifiers() + ")"
		}
		return e
	}
	return one() + g.pick("", "", " or "+one(), " + scalar(count(meta @ end()))", " * scalar(count(g @ start()))", " unless on (node) topk(1, sum by (node) (meta @ end()) * 0 < 0)")
}

// start starts the gateway of a name, in the place of any that had it.
func (f *fleet) start(name string) {
	id, skew := cluster.ID(name), map[string]time.Duration{"behind": -4 * time.Minute, "ahead": 3 * time.Minute}[name]
	cfg := engine.Config{
		Source: knowledge{f, name == "behind"}, Now: func() time.Time { return f.Now().Add(skew) },
		HotReads: math.MaxInt, Exchange: exchange.Config{Self: id, Timeout: time.Minute},
	}
	switch name {
	case "hot":
		cfg.HotReads = 1
	case "small":
		cfg.Memory = int64(f.pods)*f.span/f.steps[2]*oracle.Pick[int64](f.r, 200, 600) + 64<<10
	}
	g := f.gateway(cfg)
	g.ExchangeAll()
	if name != "ahead" {
		g.PatchAll()
	}
	if name == "behind" || name == "ahead" {
		g.DelegateAll()
	}
	if name == "sliced" || f.r.IntN(2) == 0 {
		g.JoinOnShards()
	}
	server, err := rpc.Listen("127.0.0.1:0", nil)
	must(f.tb, err)
	f.tb.Cleanup(func() { _ = server.Close() })
	g.Register(server)
	m := *f.members.Load()
	m.Members = maps.Clone(m.Members)
	m.Members[id] = cluster.Member{ID: id, Role: cluster.Gateway, Address: server.Addr(), State: cluster.Up}
	f.members.Store(&m)
	f.gateways[name], f.servers[name] = g, server
}

// retire stops a gateway, which must hold nothing, and adds its counters to what the test has seen.
func (f *fleet) retire(name string) {
	g := f.gateways[name]
	require.Equal(f.tb, []int64{0, 0, 0}, g.Held(), name)
	_ = f.servers[name].Close()
	f.seen["fetched"] += g.labelled("exchange_fetches", "found")
	f.seen["cache hit"] += g.count("cache_requests", "hit")
	f.seen["cache unfinished"] += g.count("cache_requests", "unfinished")
	f.seen[name+" slices"] += g.total("engine_slices")
	f.seen[name+" shard joins"] += g.total("engine_shard_joins")
}

func (f *fleet) round() {
	if f.r.IntN(2) == 0 {
		f.oldPlan.Store(f.Plan())
	}
	name := oracle.Pick(f.r, f.names...)
	if f.r.IntN(2) == 0 {
		f.retire(name)
		f.start(name)
	}
	steps := int(f.span / f.steps[2])
	f.gateways["sliced"].SliceAt(max(steps/(2+f.r.IntN(10)), 2))
	if f.r.IntN(3) == 0 {
		defer f.occupyCores()()
		f.seen["busy rounds"]++
	}
	f.advance()
	f.jostle()
	f.ask()
}

// occupyCores makes the nodes' reads and upkeep queue behind a backlog, until stop is called.
func (w *world) occupyCores() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var hogs sync.WaitGroup
	for range w.cores.Count() + 1 {
		hogs.Go(func() {
			worker := w.cores.Begin(sched.Fresh)
			defer worker.End()
			for worker.Expect(time.Second); ctx.Err() == nil && worker.Wait(ctx) == nil; worker.Expect(time.Second) {
				time.Sleep(sched.Fresh.Turn())
			}
		})
	}
	return func() {
		cancel()
		hogs.Wait()
	}
}

func (f *fleet) requests() (all []engine.Request) {
	for _, p := range f.board {
		all = append(all, p.requests(f.now.Load()-oracle.Pick(f.r, 0, 0, 0, 0, 40*second))...)
	}
	return all
}

// jostle runs queries while samples arrive, shards change and a node loses its leases. Some are given up halfway.
func (f *fleet) jostle() {
	var wg sync.WaitGroup
	var givenUp, running atomic.Int64
	began := f.calls.Load()
	var cancels []context.CancelFunc
	for _, req := range f.requests() {
		g := f.gateways[f.grammar.pick("sliced", "sliced", "small", oracle.Pick(f.r, f.names...))]
		ctx, cancel := context.WithCancel(f.tb.Context())
		defer cancel()
		cancels = append(cancels, cancel)
		running.Add(1)
		wg.Go(func() {
			defer running.Add(-1)
			if _, err := g.Query(ctx, req); err != nil && ctx.Err() != nil {
				givenUp.Add(1)
			}
		})
	}
	lapsed := oracle.Pick(f.r, f.nodes...)
	for event := range int64(6) {
		for running.Load() > 0 && f.calls.Load() < began+(event+1)*int64(len(cancels))*2 {
			time.Sleep(100 * time.Microsecond)
		}
		f.now.Add(f.r.Int64N(4 * second))
		f.deliver()
		if f.r.IntN(3) == 0 {
			f.disturb(f.r)
		}
		lapsed.noLease.Store(oracle.Pick(f.r, 0, 0, f.r.Int64()))
		for range len(cancels) / 12 {
			oracle.Pick(f.r, cancels...)()
		}
	}
	wg.Wait()
	lapsed.noLease.Store(0)
	f.seen["given up"] += int(givenUp.Load())
}

// ask sends each query to three gateways in turn, so that each can start from what the one before has left.
func (f *fleet) ask() {
	reqs := f.requests()
	replies := make([][]reply, len(reqs))
	for range 3 {
		settle(slices.Collect(maps.Values(f.gateways)))
		var wg sync.WaitGroup
		for i, req := range reqs {
			r := reply{path: oracle.Pick(f.r, f.names...)}
			wg.Go(func() {
				r.res, r.err = f.gateways[r.path].Query(f.tb.Context(), req)
				replies[i] = append(replies[i], r)
			})
		}
		wg.Wait()
	}
	for i, req := range reqs {
		fitted := slices.DeleteFunc(replies[i], func(r reply) bool { return r.path == "small" && fault.KindOf(r.err) == fault.KindLimit })
		f.seen["too large"] += 3 - len(fitted)
		if len(fitted) > 0 {
			f.judge(req, fitted, f.prometheus(f.series, req))
		}
	}
}
