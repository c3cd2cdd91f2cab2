package summary

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	patterns "harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const (
	second   = int64(1000)
	minute   = 60 * second
	hour     = 60 * minute
	lookback = 5 * minute
	epoch    = 500_000 * hour
)

func stale() float64 { return math.Float64frombits(value.StaleNaN) }

// world is one node with a clock that the test moves. Its keeper has no background work unless started.
type world struct {
	testing.TB
	*Keeper
	shards  []*storetest.Shard
	clock   atomic.Int64
	plan    atomic.Pointer[plan.Plan]
	cluster atomic.Pointer[cluster.Map]
	written map[string]*promql.Series // what the oracle sees
	refs    map[string]batch.Ref
	floor   int64
	worker  *sched.Worker // of the reads, or nil
}

func newWorld(tb testing.TB, shards int, cfg Config) *world {
	w := &world{TB: tb, written: map[string]*promql.Series{}, refs: map[string]batch.Ref{}, floor: never}
	m := &cluster.Map{Layout: placement.Layout{Shards: shards, Spread: min(shards, 32)}}
	st := storetest.NewStore(tb)
	for id := range shards {
		w.shards = append(w.shards, storetest.Open(tb, st, cluster.ShardID(id)))
		m.Shards = append(m.Shards, cluster.Shard{Warm: []cluster.ID{"self"}})
	}
	w.clock.Store(epoch)
	w.plan.Store(plan.Empty())
	w.cluster.Store(m)
	cfg.Self, cfg.Control, cfg.Shards, cfg.Now = "self", w, w, func() time.Time { return time.UnixMilli(w.now()) }
	cfg.SpillFile, cfg.SpillBytes = filepath.Join(tb.TempDir(), "steps"), cmp.Or(cfg.SpillBytes, 1<<30)
	w.open(cfg)
	return w
}

// open starts a keeper that spills even small slabs.
func (w *world) open(cfg Config) {
	w.Keeper = newKeeper(cfg)
	spillFile := w.spillFile
	if _, isTest := w.TB.(*testing.T); isTest {
		spillFile.least = 100
	}
	w.Cleanup(func() { _ = spillFile.close() })
}

func (w *world) now() int64                           { return w.clock.Load() }
func (w *world) Map() *cluster.Map                    { return w.cluster.Load() }
func (w *world) Plan() *plan.Plan                     { return w.plan.Load() }
func (w *world) Changed() <-chan struct{}             { return nil }
func (w *world) Held(id cluster.ShardID) *store.Shard { return w.shards[id].Shard }
func (w *world) Damaged(_ cluster.ShardID, err error) { w.Error(err) }

func (w *world) change(edit func(*plan.Plan, *plan.Delta)) {
	p := w.Plan()
	d := p.Next(w.now())
	edit(p, &d)
	next, err := p.Apply(d)
	require.NoError(w, err)
	w.plan.Store(next)
}

// add keeps the leaf's expressions compiled, so that the next tick starts its summary.
func (w *world) add(l *leaf.Leaf, window plan.Window) plan.ID {
	decoded, err := leaf.Decode([]byte(l.Key()))
	require.NoError(w, err)
	require.NoError(w, patterns.Compile(decoded.Matchers...))
	w.Cleanup(func() { runtime.KeepAlive(decoded) })
	return w.addUncompiled(l, window)
}

func (w *world) addUncompiled(l *leaf.Leaf, window plan.Window) (id plan.ID) {
	w.change(func(p *plan.Plan, d *plan.Delta) { id = d.Add(p, l, window, "") })
	return id
}

func (w *world) remove(id plan.ID) {
	for _, kind := range []plan.Kind{plan.Drain, plan.Delete} {
		w.change(func(_ *plan.Plan, d *plan.Delta) { d.Changes = []plan.Change{{Kind: kind, ID: id}} })
	}
}

// warmOnce does the most urgent job, and reports whether there was one.
func (k *Keeper) warmOnce(ctx context.Context) bool {
	return k.warmFrom(ctx, &k.warmer) || k.warmFrom(ctx, &k.slowWarmer)
}

// settle does all the background work that is due.
func (w *world) settle() {
	for range 2 { // a feed that the first tick finds lost is replaced by the second
		w.tick(context.Background())
		for w.warmOnce(context.Background()) {
		}
	}
}

// pass lets time go by with upkeep every few seconds, calling each (if not nil) before it.
func (w *world) pass(d, every int64, each func()) {
	for end := w.now() + d; w.now() < end; {
		w.clock.Add(every)
		if each != nil {
			each()
		}
		w.settle()
	}
}

// write stores a sample, and shows it to the oracle unless the store refused it.
func (w *world) write(lset labels.Labels, t int64, v float64) {
	sh, ref := w.shards[w.Map().ShardOf(lset)], w.refs[lset.String()]
	var res batch.Result
	if ref != 0 { // as a gateway does, which takes another way through the store
		res = sh.Write(func(b *batch.Builder) { b.Float(ref, t, v) })
	}
	if ref == 0 || (len(res.Rejects) > 0 && res.Rejects[0].Cause == batch.UnknownRef) {
		res = sh.Append(lset, t, v)
		w.refs[lset.String()] = res.Refs[0]
	}
	if len(res.Rejects) > 0 {
		return
	}
	s := w.written[lset.String()]
	if s == nil {
		s = &promql.Series{Metric: lset}
		w.written[lset.String()] = s
	}
	if i, found := slices.BinarySearchFunc(s.Floats, t, func(p promql.FPoint, t int64) int { return int(p.T - t) }); !found {
		s.Floats = slices.Insert(s.Floats, i, promql.FPoint{T: t, F: v})
	}
}

// fill writes value(i) as the ith sample of one every 15 s, from the time given until now.
func (w *world) fill(lset labels.Labels, from int64, value func(i int64) float64) {
	for t := from; t <= w.now(); t += 15 * second {
		w.write(lset, t, value((t-from)/(15*second)))
	}
}

func (w *world) sweep(floor int64) {
	w.floor = max(w.floor, floor)
	for _, sh := range w.shards {
		sh.Sweep(w.floor)
	}
	for _, s := range w.written {
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.T < w.floor })
	}
}

// answer is a read over all shards.
type answer struct {
	table   *partial.Table
	attests []shardapi.Attest
	cost    scan.Cost
}

func (a answer) whole() bool {
	return !slices.ContainsFunc(a.attests, func(a shardapi.Attest) bool { return a.Status != shardapi.OK })
}

func (w *world) read(id plan.ID, l *leaf.Leaf, g leaf.Grid) answer {
	return w.readCovering(id, l, g, g)
}

func (w *world) readCovering(id plan.ID, l *leaf.Leaf, g, cover leaf.Grid) answer {
	a := answer{table: partial.New(l, g), attests: make([]shardapi.Attest, len(w.shards))}
	read := w.Reader(&shardapi.Read{Leaf: l, Grid: g, Cover: cover, Summary: id})
	ctx := context.Background()
	if w.worker != nil {
		ctx = sched.WithWorker(ctx, w.worker)
	}
	for i, sh := range w.shards {
		a.attests[i] = shardapi.Attest{ID: sh.ID, Status: shardapi.NoSummary, Floor: sh.Floor()}
		if read != nil {
			cost, err := read(ctx, a.table, sh.Shard, &a.attests[i])
			if err != nil {
				w.Error(err)
			}
			a.cost.Series, a.cost.Samples = a.cost.Series+cost.Series, a.cost.Samples+cost.Samples
		}
	}
	return a
}

// compare checks an answer against a scan of the shards that it attests and, if that is all of them, against Prometheus' engine.
func (w *world) compare(a answer) error {
	l, g := a.table.Leaf(), a.table.Grid()
	scanned := partial.New(l, g)
	for i, at := range a.attests {
		if at.Status != shardapi.OK {
			continue
		}
		if at.From > g.Start || at.To < g.End() {
			return fmt.Errorf("shard %d answered %+v but covers [%d, %d]", i, g, at.From, at.To)
		}
		_, err := scan.Into(context.Background(), scanned, w.shards[i].Shard, l, g)
		require.NoError(w, err)
	}
	tolerance := oracle.Tolerance{Relative: 1e-9, Absolute: 1e-6}
	got := finish(w, a.table)
	if err := oracle.Diff(got, finish(w, scanned), tolerance); err != nil || !a.whole() {
		return wrap(err, "against a scan", l, g)
	}
	var series []promql.Series
	for _, key := range slices.Sorted(maps.Keys(w.written)) {
		series = append(series, *w.written[key])
	}
	want, err := oracle.Query(series, l.String(), g, lookback)
	require.NoError(w, err)
	got.Notes, want.Notes = nil, nil // these differ in position only, and the scan's tests compare them
	return wrap(oracle.Diff(got, want, tolerance), "against Prometheus", l, g)
}

func wrap(err error, against string, l *leaf.Leaf, g leaf.Grid) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s on %+v %s: %w", l, g, against, err)
}

func finish(tb testing.TB, t *partial.Table) oracle.Answer {
	res, err := t.Finish()
	require.NoError(tb, err)
	return oracle.Answer{Matrix: res.Matrix, Notes: oracle.Texts(res.Notes, "")}
}

// served reads a summary, and demands a whole and right answer.
func (w *world) served(id plan.ID, l *leaf.Leaf, g leaf.Grid) answer {
	w.Helper()
	a := w.read(id, l, g)
	require.True(w, a.whole(), "%+v", a.attests)
	require.NoError(w, w.compare(a))
	return a
}

// last returns the steps of the given length that end at or just before now.
func (w *world) last(span, step int64) leaf.Grid {
	return plan.Window{Step: step, Span: span}.Stored(w.now())
}

func (w *world) parts() (parts []*part) {
	for _, f := range w.state.Load().feeds {
		parts = f.snapshot(parts)
	}
	return parts
}

func named(metric string, pairs ...string) labels.Labels {
	return labels.FromStrings(append(pairs, "__name__", metric)...)
}

func equal(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, name, value)
}

// sumOf is sum by (grouping) of the metric m, or of its rate over a minute.
func sumOf(rate bool, grouping ...string) *leaf.Leaf {
	l := leaf.Leaf{Matchers: selector("m"), Series: "_", Reach: lookback, Op: leaf.Sum, Grouping: grouping}
	if rate {
		l.Series, l.Reach, l.DropName = "rate(_[1m])", minute, true
	}
	return leaf.New(l)
}

func filtered(l *leaf.Leaf, grouping []string, ms ...*labels.Matcher) *leaf.Leaf {
	q := *l
	q.Matchers, q.Grouping = slices.Concat(l.Matchers, ms), grouping
	return leaf.New(q)
}
