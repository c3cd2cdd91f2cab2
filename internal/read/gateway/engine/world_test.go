package engine_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A world is the real read path over sockets: a store, three nodes that serve it, and gateways. It leaves out
// replication, so the nodes read the same shards. It is the gateways' Source.
type world struct {
	tb     testing.TB
	m      *cluster.Map
	grown  atomic.Pointer[cluster.Map] // m with gateways, once there are any
	grids  []*cluster.Grid             // that writes go by, and m lacks
	shards []*storetest.Shard
	nodes  []*node
	pool   *rpc.Pool
	now    atomic.Int64
	plan   atomic.Pointer[plan.Plan]
	calls  atomic.Int64
	cores  *sched.Cores              // of the nodes
	young  atomic.Bool               // turns backfill off
	reopen sync.RWMutex              // held to replace a shard
	data   map[string]*promql.Series // everything written, for the oracle
	syntax parser.Options            // of the oracle
}

type node struct {
	*world
	id      cluster.ID
	server  *rpc.Server
	applied atomic.Pointer[plan.Plan]
	changed atomic.Pointer[chan struct{}]
	noLease atomic.Int64 // a bit for each shard
	keeper  *summary.Keeper
	ticks   atomic.Int64 // that the keeper has begun
}

// ticking is a node as its keeper sees it. The keeper asks for Changed once before each tick.
type ticking struct{ *node }

func (n ticking) Changed() <-chan struct{} {
	defer n.ticks.Add(1)
	return n.node.Changed()
}

func newWorld(tb testing.TB, layout placement.Layout) *world {
	return newWorldSince(tb, layout, anHourAgo())
}

// anHourAgo is when nodes have started. With a start of a moment ago, one slow reply would make a gateway doubt its cache.
func anHourAgo() time.Time { return time.Now().Add(-time.Hour) }

func newWorldSince(tb testing.TB, layout placement.Layout, started time.Time) *world {
	w := &world{tb: tb, pool: rpc.NewPool(nil), cores: sched.New(8), data: map[string]*promql.Series{}}
	w.plan.Store(plan.Empty())
	w.m = &cluster.Map{Cluster: "test", Layout: layout, Copies: 3, Floor: math.MinInt64, Members: map[cluster.ID]cluster.Member{}}
	w.m.Reached = level.Newest
	st := storetest.NewStore(tb)
	ids := []cluster.ID{"n0", "n1", "n2", "n0", "n1"}
	for i := range layout.Shards {
		replicas := ids[i%3:][:3]
		if layout.Bundled { // as a controller places them
			replicas = ids[i/4%3:][:3]
		}
		w.shards = append(w.shards, storetest.Open(tb, st, cluster.ShardID(i)))
		w.m.Shards = append(w.m.Shards, cluster.Shard{Replicas: replicas, Warm: replicas[:2], View: cluster.View{Epoch: 1, Primary: replicas[0], InSync: replicas}})
	}
	for _, id := range ids[:3] {
		server, err := rpc.Listen("127.0.0.1:0", nil)
		must(tb, err)
		w.m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, Address: server.Addr(), State: cluster.Up}
		w.nodes = append(w.nodes, &node{world: w, id: id, server: server})
	}
	for _, n := range w.nodes {
		n.apply(w.Plan())
		n.keeper = summary.New(summary.Config{Self: n.id, Control: ticking{n}, Shards: n, Now: w.Now, BackfillLimit: w.backfillLimit, Cores: w.cores})
		serve.New(serve.Config{Shards: n, Plans: n, Summaries: n.keeper, Cores: w.cores, Started: started}).Register(n.server)
	}
	tb.Cleanup(w.close)
	return w
}

func (w *world) close() {
	_ = w.pool.Close()
	for _, n := range w.nodes {
		_ = n.server.Close()
		n.keeper.Close()
	}
	w.nodes = nil
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func (w *world) Map() *cluster.Map { return cmp.Or(w.grown.Load(), w.m) }
func (w *world) Plan() *plan.Plan  { return w.plan.Load() }
func (w *world) Refresh()          {}
func (w *world) Now() time.Time    { return time.UnixMilli(w.now.Load()) }

func (w *world) backfillLimit() time.Duration {
	if w.young.Load() {
		return 0
	}
	return 1000 * time.Hour
}

func (w *world) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	w.calls.Add(1)
	return w.pool.Call(ctx, addr, m, req)
}

func (w *world) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	w.calls.Add(1)
	return w.pool.Start(addr, m, req, offered, done)
}

func (n *node) Plan() *plan.Plan                     { return n.applied.Load() }
func (n *node) Changed() <-chan struct{}             { return *n.changed.Load() }
func (n *node) EndRead(cluster.ShardID, uint64) bool { return true }

func (n *node) Held(id cluster.ShardID) *store.Shard {
	n.reopen.RLock()
	defer n.reopen.RUnlock()
	return n.shards[id].Shard
}

func (n *node) BeginRead(id cluster.ShardID) (*store.Shard, uint64, bool) {
	return n.Held(id), 0, n.noLease.Load()>>id&1 == 0
}

func (n *node) Damaged(id cluster.ShardID, err error) { n.tb.Errorf("shard %d: %v", id, err) }

func (n *node) apply(p *plan.Plan) {
	next := make(chan struct{})
	n.applied.Store(p)
	if last := n.changed.Swap(&next); last != nil {
		close(*last)
	}
}

// upkeep returns once every keeper has done a whole tick at the present time.
func (w *world) upkeep() {
	for _, n := range w.nodes {
		for until := n.ticks.Load() + 2; n.ticks.Load() < until; time.Sleep(50 * time.Microsecond) {
			n.apply(n.Plan())
		}
	}
}

// publish makes the next plan version, and gives it to the gateways and to the listed nodes.
func (w *world) publish(nodes []*node, edit func(p *plan.Plan, d *plan.Delta)) {
	d := w.Plan().Next(w.now.Load())
	edit(w.Plan(), &d)
	next, err := w.Plan().Apply(d)
	must(w.tb, err)
	w.plan.Store(next)
	for _, n := range nodes {
		n.apply(next)
	}
}

func (w *world) shardOf(ls labels.Labels) *storetest.Shard {
	return w.shards[w.m.Learn(w.grids).ShardOf(ls)]
}

// write stores float samples, at times that the series does not have yet.
func (w *world) write(ls labels.Labels, points ...promql.FPoint) { w.writeBoth(ls, points, nil) }

// writeBoth is write with histograms too, which must follow those that the series has.
func (w *world) writeBoth(ls labels.Labels, points []promql.FPoint, histograms []promql.HPoint) {
	if len(points)+len(histograms) == 0 {
		return
	}
	oracle.Write(w.shardOf(ls), promql.Series{Metric: ls, Floats: points, Histograms: histograms})
	s := w.data[ls.String()]
	if s == nil {
		s = &promql.Series{Metric: ls}
		w.data[ls.String()] = s
	}
	s.Floats, s.Histograms = append(s.Floats, points...), append(s.Histograms, histograms...)
	slices.SortFunc(s.Floats, func(a, b promql.FPoint) int { return int(a.T - b.T) })
}

// load stores a series in the notation of Prometheus' tests, with a sample every 15 s from start.
func (w *world) load(start int64, text string) {
	ls, values, err := parser.NewParser(parser.Options{}).ParseSeriesDesc(text)
	must(w.tb, err)
	var points []promql.FPoint
	var histograms []promql.HPoint
	for i, v := range values {
		if v.Histogram != nil {
			histograms = append(histograms, promql.HPoint{T: start + int64(i)*15_000, H: v.Histogram})
		} else if !v.Omitted {
			points = append(points, promql.FPoint{T: start + int64(i)*15_000, F: v.Value})
		}
	}
	w.writeBoth(ls, points, histograms)
}

type gateway struct {
	*engine.Engine
	w        *world
	demand   *demand.Table
	registry *prometheus.Registry
}

func (w *world) gateway(cfg engine.Config) *gateway {
	if cfg.Demand == nil {
		cfg.Demand = demand.New(demand.Config{Plan: w.Plan, Now: w.Now})
	}
	g := &gateway{w: w, registry: prometheus.NewRegistry(), demand: cfg.Demand}
	if cfg.Pool == nil {
		cfg.Pool = w
	}
	if cfg.Source == nil {
		cfg.Source, cfg.Now = w, w.Now
	}
	cfg.Registerer = g.registry
	g.Engine = engine.New(cfg)
	return g
}

// count returns the counter of the gateway that has the given value for its one label.
func (g *gateway) count(name, label string) int { return g.labelled("engine_"+name, label) }

func (g *gateway) labelled(name, label string) int {
	families, err := g.registry.Gather()
	must(g.w.tb, err)
	for _, f := range families {
		for _, m := range f.Metric {
			if f.GetName() == "tidemark_"+name+"_total" && m.Label[0].GetValue() == label {
				return int(m.Counter.GetValue())
			}
		}
	}
	return 0
}

// total returns a counter of the gateway that has no label.
func (g *gateway) total(name string) int {
	families, err := g.registry.Gather()
	must(g.w.tb, err)
	for _, f := range families {
		if f.GetName() == "tidemark_"+name+"_total" {
			return int(f.Metric[0].Counter.GetValue())
		}
	}
	return 0
}

// stock returns Prometheus' engine with its default features.
func stock(syntax parser.Options) *promql.Engine {
	return promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Hour, EnableAtModifier: true, EnableNegativeOffset: true, Parser: parser.NewParser(syntax),
		NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 },
	})
}

// execute returns Prometheus' answer. Where its engine warns of counter resets in `a + b` or `a - b`, the warning is false and
// the result is dropped. The values are then those of a second run that reads whole histograms, on which the engine marks no resets.
func execute(ng *promql.Engine, data storage.Queryable, req engine.Request) *promql.Result {
	res := executeEdited(ng, data, req, func(parser.Node) {})
	dropped := false
	for text, note := range res.Warnings {
		collided := errors.Is(note, annotations.HistogramCounterResetCollisionWarning)
		if collided && !strings.Contains(text, annotations.HistogramAgg.String()) {
			dropped = true
			delete(res.Warnings, text)
		}
	}
	if !dropped || res.Err != nil {
		return res
	}
	whole := executeEdited(ng, data, req, func(node parser.Node) {
		if selector, ok := node.(*parser.VectorSelector); ok {
			selector.SkipHistogramBuckets = false
		}
	})
	whole.Warnings = res.Warnings
	return whole
}

func executeEdited(ng *promql.Engine, data storage.Queryable, req engine.Request, edit func(parser.Node)) *promql.Result {
	ctx, opts := context.Background(), promql.NewPrometheusQueryOpts(false, time.Duration(req.Lookback)*time.Millisecond, nil)
	var q promql.Query
	var err error
	start, end := time.UnixMilli(req.Start), time.UnixMilli(req.End)
	if req.Step > 0 {
		q, err = ng.NewRangeQuery(ctx, data, opts, req.Query, start, end, time.Duration(req.Step)*time.Millisecond)
	} else {
		q, err = ng.NewInstantQuery(ctx, data, opts, req.Query, end)
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	parser.Inspect(q.Statement(), func(node parser.Node, _ []parser.Node) error {
		edit(node)
		return nil
	})
	return q.Exec(ctx)
}

func answerOf(value parser.Value, notes []string) oracle.Answer {
	a := oracle.Answer{Notes: slices.Sorted(slices.Values(notes))}
	switch v := value.(type) {
	case promql.Matrix:
		a.Matrix = v
	case promql.Scalar:
		a.Matrix = promql.Matrix{{Floats: []promql.FPoint{{T: v.T, F: v.V}}}}
	case promql.String:
		a.Notes = append(a.Notes, v.String())
	case promql.Vector:
		for _, s := range v {
			if s.H != nil {
				a.Matrix = append(a.Matrix, promql.Series{Metric: s.Metric, Histograms: []promql.HPoint{{T: s.T, H: s.H}}})
			} else {
				a.Matrix = append(a.Matrix, promql.Series{Metric: s.Metric, Floats: []promql.FPoint{{T: s.T, F: s.F}}})
			}
		}
	}
	return a
}

// differs describes how an answer of ours differs from Prometheus', or returns nil. An error of evaluation matches any
// other, because which of several faults the engine meets first can depend on the order of a map.
func differs(query string, got *engine.Result, err error, want *promql.Result) error {
	switch {
	case err != nil && want.Err != nil && fault.KindOf(err) != fault.KindRefused:
		return nil
	case err != nil || want.Err != nil:
		return fmt.Errorf("got error %w, want %w", err, want.Err)
	case got.Value.Type() != want.Value.Type():
		return fmt.Errorf("got a %s, want a %s", got.Value.Type(), want.Value.Type())
	}
	ours := answerOf(got.Value, slices.Concat(got.Warnings, got.Infos))
	return oracle.Diff(ours, answerOf(want.Value, oracle.Texts(want.Warnings, query)), oracle.Tolerance{Relative: 1e-9, Absolute: 1e-9})
}

// expect returns what Prometheus answers over everything written.
func (w *world) expect(req engine.Request) *promql.Result {
	querier := &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
		var sets []storage.SeriesSet
		for _, s := range w.data {
			if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(s.Metric.Get(m.Name)) }) {
				sets = append(sets, &oneSeries{SeriesSet: storage.EmptySeriesSet(), series: promql.NewStorageSeries(*s)})
			}
		}
		return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
	}}
	return execute(stock(w.syntax), &storage.MockQueryable{MockQuerier: querier}, req)
}

type oneSeries struct {
	storage.SeriesSet
	series storage.Series
	calls  int
}

func (s *oneSeries) At() storage.Series { return s.series }

func (s *oneSeries) Next() bool {
	s.calls++
	return s.calls == 1
}

// check runs a query, and fails the test unless Prometheus agrees. It returns nil if both give an error.
func (g *gateway) check(req engine.Request) *engine.Result {
	g.w.tb.Helper()
	return g.checkAgainst(req, g.w.expect(req))
}

func (g *gateway) checkAgainst(req engine.Request, want *promql.Result) *engine.Result {
	g.w.tb.Helper()
	got, err := g.Query(context.Background(), req)
	if err := differs(req.Query, got, err, want); err != nil {
		g.w.tb.Fatalf("%+v: %v", req, err)
	}
	return got
}
