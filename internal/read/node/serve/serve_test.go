package serve

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire/wiretest"
)

const (
	minute   = 60_000
	hour     = 60 * minute
	lookback = 5 * minute
)

// node is three shards and what a Service asks of its surroundings.
type node struct {
	*Service
	shards  []*storetest.Shard
	series  [][]promql.Series // by shard
	plan    *plan.Plan
	begin   func(cluster.ShardID) bool // these two say yes if nil
	end     func(cluster.ShardID) bool
	damaged []cluster.ShardID
	summary SummaryReader
}

func newNode(tb testing.TB, perShard int, cfg Config) *node {
	n, st, r := &node{series: make([][]promql.Series, 3)}, storetest.NewStore(tb), rand.New(rand.NewPCG(1, 2))
	for id := range cluster.ShardID(3) {
		sh := storetest.Open(tb, st, id)
		for i := range perShard {
			lset := labels.FromStrings("__name__", "m", "pod", fmt.Sprint(id, "-", i), "service", strconv.Itoa(i%4))
			s := oracle.Random(r, lset, 0, hour, oracle.Mix{})
			oracle.Write(sh, s)
			n.series[id] = append(n.series[id], s)
		}
		n.shards = append(n.shards, sh)
	}
	d := plan.Empty().Next(0)
	d.Add(plan.Empty(), rateBy(leaf.Sum), plan.Window{}, "")
	var err error
	n.plan, err = plan.Empty().Apply(d)
	require.NoError(tb, err)
	// The process' cores are also those of package fan, whose helpers may outlast their loop, and so their test.
	cfg.Shards, cfg.Plans, cfg.Summaries, cfg.Cores = n, n, n, cmp.Or(cfg.Cores, sched.New(runtime.GOMAXPROCS(0)))
	n.Service = New(cfg)
	tb.Cleanup(func() {
		require.Zero(tb, n.memory.running.Used(), "memory")
		require.Zero(tb, n.memory.placed.Used(), "memory that a read has waited for")
		require.Zero(tb, n.cfg.Cores.Running(), "cores")
		require.Zero(tb, n.memory.place.Running())
	})
	return n
}

func call[Q, A any](ctx context.Context, n *node, answer func(*query, Q) (A, error), req Q) (A, error) {
	q := n.newQuery(ctx)
	defer q.held.release()
	return answer(q, req)
}

func (n *node) Read(ctx context.Context, req *shardapi.Request) (*shardapi.Response, error) {
	return call(ctx, n, (*query).read, req)
}

func (n *node) Samples(ctx context.Context, req *shardapi.SamplesRequest) (*shardapi.SamplesResponse, error) {
	return call(ctx, n, (*query).samples, req)
}

func (n *node) Lookup(ctx context.Context, req *shardapi.LookupRequest) (*shardapi.LookupResponse, error) {
	return call(ctx, n, (*query).lookup, req)
}

func (n *node) Plan() *plan.Plan                          { return n.plan }
func (n *node) Reader(*shardapi.Read) SummaryReader       { return n.summary }
func (n *node) Damaged(id cluster.ShardID, _ error)       { n.damaged = append(n.damaged, id) }
func (n *node) EndRead(id cluster.ShardID, _ uint64) bool { return n.end == nil || n.end(id) }

func (n *node) BeginRead(id cluster.ShardID) (*store.Shard, uint64, bool) {
	return n.shards[id].Shard, 0, n.begin == nil || n.begin(id)
}

func allShards() []cluster.ShardID { return []cluster.ShardID{0, 1, 2} }

func matching(name, value string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, value)}
}

func rateBy(op leaf.Op) *leaf.Leaf {
	return leaf.New(leaf.Leaf{
		Matchers: matching("__name__", "m"), Series: "rate(_[5m])", Reach: 5 * minute, DropName: true, Op: op, Grouping: []string{"service"},
	})
}

func readOf(l *leaf.Leaf) shardapi.Read {
	return shardapi.Read{Leaf: l, Grid: leaf.Between(0, hour, 15_000), Shards: asksOf(allShards())}
}

func (n *node) ask(tb testing.TB, class sched.Class, reads ...shardapi.Read) []shardapi.Answer {
	resp, err := n.Read(tb.Context(), &shardapi.Request{Class: class, Reads: reads})
	require.NoError(tb, err)
	return resp.Answers
}

// requireAnswer demands that exactly the given shards are attested, and that the data is theirs.
func (n *node) requireAnswer(t *testing.T, rd shardapi.Read, a shardapi.Answer, shards ...cluster.ShardID) {
	t.Helper()
	require.NoError(t, a.Err)
	var series []promql.Series
	for _, at := range a.Shards {
		require.Equal(t, slices.Contains(shards, at.ID), at.Status == shardapi.OK, "shard %d is %s", at.ID, at.Status)
		if at.Status == shardapi.OK {
			series = append(series, n.series[at.ID]...)
		}
	}
	table := partial.New(rd.Leaf, rd.Grid)
	require.NoError(t, table.MergeEncoded(a.Table))
	got, err := table.Finish()
	require.NoError(t, err)
	want, err := oracle.Query(series, rd.Leaf.String(), rd.Grid, lookback)
	require.NoError(t, err)
	require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got.Matrix}, oracle.Answer{Matrix: want.Matrix}, oracle.Tolerance{Relative: 1e-9, Absolute: 1e-9}))
}

func TestLargeReadOverTheNetworkEqualsPrometheus(t *testing.T) {
	n := newNode(t, 300, Config{Cores: sched.New(8)})
	srv, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	defer srv.Close()
	n.Register(srv)
	pool := rpc.NewPool(nil)
	defer pool.Close()

	req := shardapi.Request{Reads: []shardapi.Read{readOf(rateBy(leaf.Sum)), readOf(rateBy(leaf.None))}}
	b, err := pool.Call(t.Context(), srv.Addr(), shardapi.ReadMethod, req.Append(nil))
	require.NoError(t, err)
	var resp shardapi.Response
	require.NoError(t, resp.Decode(b))
	require.EqualValues(t, 1, resp.PlanVersion)
	for i, rd := range req.Reads {
		n.requireAnswer(t, rd, resp.Answers[i], allShards()...)
		require.EqualValues(t, 900, resp.Answers[i].Series)
	}
	_, err = pool.Call(t.Context(), srv.Addr(), shardapi.ReadMethod, []byte("junk"))
	require.Equal(t, fault.KindRefused, fault.KindOf(err))
}

func TestWhatALaterReleaseAsksIsRefused(t *testing.T) {
	n := newNode(t, 1, Config{})
	later := *rateBy(leaf.Sum)
	later.Series = "later_function(_[1m])"
	_, err := n.leafOf([]byte(leaf.New(later).Key()))
	require.Equal(t, fault.KindRefused, fault.KindOf(err))

	_, err = n.registers(t.Context(), wiretest.With(t, nil, nil, wiretest.Required))
	require.Equal(t, fault.KindRefused, fault.KindOf(err))
}

func TestNothingIsAnsweredBeforeThePlanHasCaughtUp(t *testing.T) {
	n := newNode(t, 1, Config{})
	n.plan = nil
	_, readErr := n.Read(t.Context(), &shardapi.Request{})
	_, samplesErr := n.Samples(t.Context(), &shardapi.SamplesRequest{})
	_, lookupErr := n.Lookup(t.Context(), &shardapi.LookupRequest{})
	for _, err := range []error{readErr, samplesErr, lookupErr} {
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
	}
}

func TestShardThatCannotAnswerIsLeftOutOfTheData(t *testing.T) {
	notOne := func(id cluster.ShardID) bool { return id != 1 }
	for name, spoil := range map[string]func(*testing.T, *node){
		"not in sync":                func(_ *testing.T, n *node) { n.begin = notOne },
		"lease lost during the read": func(_ *testing.T, n *node) { n.end = notOne },
		"closed":                     func(t *testing.T, n *node) { require.NoError(t, n.shards[1].Store.Drop(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, rd := newNode(t, 5, Config{}), readOf(rateBy(leaf.Sum))
			spoil(t, n)
			n.requireAnswer(t, rd, n.ask(t, sched.Fresh, rd)[0], 0, 2)

			samples, err := n.Samples(t.Context(), &shardapi.SamplesRequest{Matchers: rd.Leaf.Matchers, End: hour, Shards: allShards()})
			require.NoError(t, err)
			require.Equal(t, shardapi.Unavailable, samples.Shards[1].Status)
			require.Len(t, samples.Series, 10)
			require.Empty(t, n.damaged)
		})
	}
}

func TestDamageIsReportedAndNeverServed(t *testing.T) {
	n, rd := newNode(t, 5, Config{}), readOf(rateBy(leaf.Sum))
	n.summary = func(ctx context.Context, table *partial.Table, sh *store.Shard, a *shardapi.Attest) (scan.Cost, error) {
		cost, err := scan.Into(ctx, table, sh, rd.Leaf, rd.Grid)
		if a.ID == 1 {
			err = fmt.Errorf("last block: %w", store.ErrCorrupt)
		}
		return cost, err
	}
	rd.Summary = 1
	n.requireAnswer(t, rd, n.ask(t, sched.Fresh, rd)[0], 0, 2)
	require.Equal(t, []cluster.ShardID{1}, n.damaged)

	rd.Summary = 2 // not in the plan that the answer names
	require.Equal(t, shardapi.NoSummary, n.ask(t, sched.Fresh, rd)[0].Shards[0].Status)
}

func TestVersionAndPositionAreFromBeforeTheRead(t *testing.T) {
	n, rd := newNode(t, 1, Config{}), readOf(rateBy(leaf.Sum))
	before := n.shards[0].Position()
	n.summary = func(context.Context, *partial.Table, *store.Shard, *shardapi.Attest) (_ scan.Cost, err error) {
		n.shards[0].Append(labels.FromStrings("__name__", "m"), 2*hour, 1)
		n.plan, err = n.plan.Apply(n.plan.Next(0))
		return scan.Cost{}, err
	}
	rd.Summary, rd.Shards = 1, []shardapi.Ask{{ID: 0, Since: before}}
	unknown := shardapi.Read{Leaf: rd.Leaf, Shards: []shardapi.Ask{{ID: 0, Since: cluster.Position{Epoch: 9, Index: 1}}}}
	resp, err := n.Read(t.Context(), &shardapi.Request{Reads: []shardapi.Read{rd, unknown}})
	require.NoError(t, err)
	require.EqualValues(t, 1, resp.PlanVersion)
	require.Equal(t, before, resp.Answers[0].Shards[0].Position)
	require.LessOrEqual(t, resp.Answers[0].Shards[0].Oldest, int64(2*hour))
	require.EqualValues(t, math.MinInt64, resp.Answers[1].Shards[0].Oldest)
}

func TestCancelledReadStops(t *testing.T) {
	n, rd := newNode(t, 1, Config{Cores: sched.New(1)}), readOf(rateBy(leaf.Sum))
	ctx, cancel := context.WithCancel(t.Context())
	var shardsRead atomic.Int32
	n.summary = func(context.Context, *partial.Table, *store.Shard, *shardapi.Attest) (scan.Cost, error) {
		shardsRead.Add(1)
		cancel()
		return scan.Cost{}, nil
	}
	rd.Summary = 1
	_, err := n.Read(ctx, &shardapi.Request{Reads: []shardapi.Read{rd, rd}})
	require.ErrorIs(t, err, context.Canceled)
	require.EqualValues(t, 1, shardsRead.Load())
}

func TestQueryPastItsMemoryLimitFailsAlone(t *testing.T) {
	n := newNode(t, 100, Config{Memory: 400 << 10, Cores: sched.New(2)})
	small := readOf(rateBy(leaf.Sum))
	answers := n.ask(t, sched.Fresh, readOf(rateBy(leaf.None)), small)
	require.Equal(t, fault.KindLimit, fault.KindOf(answers[0].Err))
	n.requireAnswer(t, small, answers[1], allShards()...)

	_, err := n.Samples(t.Context(), &shardapi.SamplesRequest{Matchers: small.Leaf.Matchers, End: hour, Shards: allShards()})
	require.Equal(t, fault.KindLimit, fault.KindOf(err))
}

func TestAFullNodeTakesLargeExactReadsOneAtATime(t *testing.T) {
	n, rd := newNode(t, 5, Config{Memory: 1 << 20}), readOf(rateBy(leaf.Sum))
	others := []*allowance{{memory: n.memory}, {memory: n.memory}}
	for _, a := range others {
		a.open(tenant.Default.Scope())
		require.NoError(t, a.grow(1<<19))
		defer a.release()
	}
	place := n.memory.place.Begin(sched.Fresh)
	require.NoError(t, place.Wait(t.Context()))
	answered := make(chan shardapi.Answer, 1)
	go func() { answered <- n.ask(t, sched.Fresh, rd)[0] }()
	require.Eventually(t, func() bool { return n.memory.place.PressureOf(sched.Fresh).Stretch > 0 }, time.Minute, time.Millisecond)

	summary, small := rd, rd
	summary.Summary, n.summary = 1, func(ctx context.Context, t *partial.Table, sh *store.Shard, _ *shardapi.Attest) (scan.Cost, error) {
		return scan.Into(ctx, t, sh, rd.Leaf, rd.Grid)
	}
	n.requireAnswer(t, rd, n.ask(t, sched.Fresh, summary)[0], allShards()...)
	small.Grid = leaf.Instant(hour)
	n.requireAnswer(t, small, n.ask(t, sched.Fresh, small)[0], allShards()...)
	probe, err := n.Read(t.Context(), &shardapi.Request{})
	require.NoError(t, err)
	require.NotZero(t, probe.Pressure[sched.Fresh], "gateways hear of the queue")
	require.Empty(t, answered)

	place.End()
	n.requireAnswer(t, rd, <-answered, allShards()...)
}

func TestRepliesThatAreNotFetchedHoldUpOnlyLargeOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMemory(nil, 1<<20)
		first, sent := context.WithCancel(t.Context())
		require.NoError(t, m.holdReply(first, 1<<19))
		require.NoError(t, m.holdReply(t.Context(), 1<<10))
		began := time.Now()
		time.AfterFunc(time.Second, sent)
		require.NoError(t, m.holdReply(t.Context(), 1<<16))
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestAQueryThatFitsWithOneCoreFitsWithMany(t *testing.T) {
	one, rd := newNode(t, 300, Config{Cores: sched.New(1), Memory: 1 << 10}), readOf(rateBy(leaf.Sum))
	for one.ask(t, sched.Fresh, rd)[0].Err != nil {
		one.memory.limit += one.memory.limit / 8
	}
	many := newNode(t, 300, Config{Cores: sched.New(8), Memory: one.memory.limit})
	many.requireAnswer(t, rd, many.ask(t, sched.Fresh, rd)[0], allShards()...)
}

func TestASeriesLookupStopsAtItsLimit(t *testing.T) {
	n := newNode(t, 2000, Config{Cores: sched.New(1)})
	req := shardapi.LookupRequest{Matchers: [][]*labels.Matcher{matching("pod", "0-.*"), matching("service", ".+")}, End: hour, Shards: allShards()}
	for limit, want := range map[int]int{0: 6000, 100: 100, 2500: 2500} {
		req.Limit = limit
		q := n.newQuery(t.Context())
		resp, err := q.lookup(&req)
		require.NoError(t, err)
		require.Len(t, resp.Series, want)
		require.Less(t, q.held.used.Load(), int64(100*want+256<<10), "it has held little more than it lists")
		q.held.release()
	}
}

func TestSamplesAreReturnedBitForBit(t *testing.T) {
	n := newNode(t, 20, Config{})
	resp, err := n.Samples(t.Context(), &shardapi.SamplesRequest{Matchers: matching("pod", "1-3"), End: 2 * hour, Shards: allShards()})
	require.NoError(t, err)
	require.Len(t, resp.Series, 1)
	got, want := resp.Series[0], n.series[1][3]
	require.Equal(t, want.Metric, got.Labels)
	require.Len(t, got.T, len(want.Floats))
	for i, p := range want.Floats {
		require.Equal(t, p.T, got.T[i])
		require.Equal(t, math.Float64bits(p.F), math.Float64bits(got.V[i]))
	}
}

func TestLookups(t *testing.T) {
	n := newNode(t, 6, Config{})
	gappy, help := labels.FromStrings("__name__", "gappy", "zone", "a"), metadata.Metadata{Type: "gauge", Help: "Gaps."}
	n.shards[2].AppendAll(gappy, []int64{0, 10 * minute}, []float64{1, 1})
	for _, sh := range n.shards {
		sh.Write(func(b *batch.Builder) { b.Metadata("gappy", help) })
	}
	look := func(req shardapi.LookupRequest) *shardapi.LookupResponse {
		req.Shards = allShards()
		if req.End == 0 {
			req.End = hour
		}
		resp, err := n.Lookup(t.Context(), &req)
		require.NoError(t, err)
		return resp
	}
	require.Equal(t, []string{"__name__", "pod", "service", "zone"}, look(shardapi.LookupRequest{Kind: shardapi.LookupLabelNames}).Strings)
	require.Equal(t, []string{"0", "1", "2"}, look(shardapi.LookupRequest{Kind: shardapi.LookupLabelValues, Name: "service", Limit: 3}).Strings)
	overlapping := [][]*labels.Matcher{matching("pod", "0-[01]"), matching("pod", ".-1")}
	require.Equal(t, []string{"0-0", "0-1", "1-1", "2-1"},
		look(shardapi.LookupRequest{Kind: shardapi.LookupLabelValues, Name: "pod", Matchers: overlapping}).Strings)
	require.Len(t, look(shardapi.LookupRequest{Matchers: overlapping}).Series, 4)

	zone := [][]*labels.Matcher{matching("zone", "a")}
	require.Equal(t, []labels.Labels{gappy}, look(shardapi.LookupRequest{Matchers: zone, End: minute}).Series)
	require.Empty(t, look(shardapi.LookupRequest{Matchers: zone, Start: 1, End: minute}).Series)
	require.Equal(t, []shardapi.Metadata{{Metric: "gappy", Metadata: help}}, look(shardapi.LookupRequest{Kind: shardapi.LookupMetadata}).Metadata)
}
