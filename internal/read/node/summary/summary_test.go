package summary

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const step = 15 * second

func anHour() plan.Window { return plan.Window{Step: step, Span: hour} }

func counter(i int64) float64 { return float64(10 * i) }

func pod(i int) labels.Labels {
	return named("m", "pod", strconv.Itoa(i), "service", strconv.Itoa(i%10))
}

// fleet writes n counters over some history, and returns a function that writes their next samples.
func (w *world) fleet(n int, history int64) func() {
	start := w.now() - history
	for i := range n {
		w.fill(pod(i), start, counter)
	}
	return func() {
		for i := range n {
			w.write(pod(i), w.now(), counter((w.now()-start)/step))
		}
	}
}

func TestYoungSummaryNeverAnswersAnHour(t *testing.T) {
	var limit time.Duration
	w := newWorld(t, 1, Config{BackfillLimit: func() time.Duration { return limit }})
	scrape, l := w.fleet(3, 2*hour), sumOf(true)
	id := w.add(l, anHour())
	w.settle()
	w.pass(5*minute, step, scrape)

	refused := func(g, cover leaf.Grid, from int64) {
		t.Helper()
		a := w.readCovering(id, l, g, cover)
		require.Equal(t, shardapi.NotCovered, a.attests[0].Status)
		require.Equal(t, from, a.attests[0].From)
		require.Zero(t, a.table.Len())
		require.False(t, w.AllHoldings()[0].Serving)
		require.Empty(t, w.Warm())
	}
	w.served(id, l, w.last(5*minute-1, step))
	refused(w.last(5*minute, step), leaf.Grid{}, epoch+step)
	refused(w.last(step, step), w.last(hour, step), epoch+step) // as a cache asks
	refused(leaf.Grid{}, w.last(hour, step), epoch+step)

	limit = 30 * time.Minute
	w.pass(step, step, scrape)
	w.served(id, l, w.last(35*minute, step))
	refused(w.last(hour, step), leaf.Grid{}, epoch-30*minute+step)

	limit = 2 * time.Hour
	w.pass(step, step, scrape)
	w.served(id, l, w.last(hour, step))
	require.True(t, w.ChangedHoldings()[0].Serving)
	require.Equal(t, []cluster.ShardID{0}, w.Warm())
}

func TestAShardGetsWarmThoughNewSummariesNeverDo(t *testing.T) {
	var limit time.Duration
	w := newWorld(t, 1, Config{BackfillLimit: func() time.Duration { return limit }})
	scrape := w.fleet(3, 3*hour)
	w.add(sumOf(true), anHour())
	w.settle()
	require.Empty(t, w.Warm())

	l := sumOf(false)
	young := w.add(l, plan.Window{Step: step, Span: 3 * hour})
	limit = 90 * time.Minute
	w.pass(step, step, scrape)
	require.Equal(t, shardapi.NotCovered, w.read(young, l, w.last(2*hour, step)).attests[0].Status)
	require.Equal(t, []cluster.ShardID{0}, w.Warm())
}

func TestAnotherGridIsNotCovered(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false)
	w.fleet(1, hour)
	id := w.add(l, plan.Window{Step: minute, Span: hour})
	w.settle()
	w.served(id, l, leaf.Between(epoch-10*minute, epoch, 2*minute))
	w.served(id, l, leaf.Instant(epoch-1234))
	for _, g := range []leaf.Grid{
		leaf.Between(epoch-10*minute+20*second, epoch, minute),
		leaf.Between(epoch-10*minute, epoch, 90*second),
		leaf.Instant(epoch - 10*minute - 1234),
	} {
		require.Equal(t, shardapi.NotCovered, w.read(id, l, g).attests[0].Status, "%+v", g)
	}
	require.Equal(t, shardapi.NoSummary, w.read(id, sumOf(false, "pod"), leaf.Instant(epoch)).attests[0].Status)
}

func TestLateSeriesCostsOnlyItself(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	scrape, late := w.fleet(40, 10*minute), pod(1000)
	id := w.add(l, anHour())
	w.pass(20*minute, step, func() {
		scrape()
		w.write(late, w.now()-15*minute, float64(w.now()-epoch))
		for _, p := range w.parts() {
			require.NoError(t, p.seal(newScratch(p.feed), nil, false))
			require.Nil(t, p.dirty)
		}
	})
	w.write(late, w.now()-14*minute, 1)
	require.Less(t, w.served(id, l, w.last(hour, step)).cost.Samples, int64(10))
}

func TestEndedSeriesIsFoldedAndMayComeBack(t *testing.T) {
	for name, end := range map[string]func(w *world){
		"stale":   func(w *world) { w.write(pod(0), w.now()+1, stale()); w.pass(2*minute, step, nil) },
		"silent":  func(w *world) { w.pass(15*minute, 5*minute, func() { w.sweep(never) }) },
		"retired": func(w *world) { w.shards[0].RetireAll(); w.pass(minute, step, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w, l := newWorld(t, 1, Config{}), sumOf(true)
			w.fleet(1, 10*minute)
			id := w.add(l, anHour())
			w.settle()
			require.NotZero(t, w.served(id, l, leaf.Between(epoch, epoch+minute, step)).cost.Samples)
			end(w)
			require.Zero(t, w.served(id, l, leaf.Between(epoch, epoch+minute, step)).cost.Samples)
			w.write(pod(0), epoch+10*second, 1e6)
			w.served(id, l, w.last(hour, step))
		})
	}
}

func TestLargeRepairShrinksCoverageUntilItIsDone(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false)
	for i := range 500 {
		w.write(pod(i), epoch, 1)
	}
	id := w.add(l, plan.Window{Step: second, Span: 3 * hour})
	w.settle()
	w.write(pod(0), epoch-3*hour, 5)
	w.write(pod(0), epoch-20*minute, 5)
	a := w.read(id, l, w.last(3*hour, minute))
	require.Equal(t, shardapi.NotCovered, a.attests[0].Status)
	require.Equal(t, epoch-15*minute+second, a.attests[0].From)
	w.served(id, l, w.last(10*minute, minute))
	w.pass(pollEvery, pollEvery, nil)
	require.Zero(t, w.served(id, l, leaf.Between(epoch-170*minute, epoch, minute)).cost.Samples)
}

func TestCoverageStopsWhileUpkeepIsStalled(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(2, 10*minute)
	id := w.add(l, anHour())
	w.settle()
	w.clock.Add(5 * minute)
	require.Equal(t, shardapi.NotCovered, w.read(id, l, w.last(10*minute, step)).attests[0].Status)
	w.settle()
	w.served(id, l, leaf.Between(epoch-10*minute, epoch+24*hour, minute))
}

func TestClockJumpsCostOnlyTime(t *testing.T) {
	w, l := newWorld(t, 2, Config{}), sumOf(true)
	w.fleet(4, 10*minute)
	id := w.add(l, anHour())
	for _, now := range []int64{epoch, epoch + 48*hour, epoch, epoch - 30*second} {
		w.clock.Store(now)
		require.NoError(t, w.compare(w.read(id, l, w.last(hour, step))))
		w.settle()
		w.served(id, l, w.last(hour, step))
	}
}

// Upkeep holds locks that reads need, and the plan waits for it. Allocations stand in for its work.
func TestAClockThatLeapsAheadCostsOneWarmUp(t *testing.T) {
	work := func(startedAt int64) uint64 {
		w, l := newWorld(t, 2, Config{}), sumOf(true)
		w.fleet(8, 10*minute)
		w.clock.Store(startedAt)
		w.settle()
		id := w.add(l, anHour())
		if startedAt != epoch {
			w.settle()
		}
		w.clock.Store(epoch)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.settle()
		runtime.ReadMemStats(&after)
		w.served(id, l, w.last(hour, step))
		return after.TotalAlloc - before.TotalAlloc
	}
	warmUp := work(epoch)
	require.Less(t, work(epoch-30*24*hour), 4*warmUp+1<<20)
}

func TestUnrelatedChangesKeepCoverage(t *testing.T) {
	w, l := newWorld(t, 2, Config{}), sumOf(true)
	w.fleet(8, 10*minute)
	id := w.add(l, anHour())
	w.settle()
	before := w.parts()
	other := w.add(sumOf(false), anHour())
	w.tick(t.Context())
	w.served(id, l, w.last(hour, step))
	w.settle()
	w.remove(other)
	w.settle()
	require.Equal(t, before, w.parts())
}

func TestReadThatOutlivesItsSummaryIsNotTakenForEmpty(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(2, 10*minute)
	id := w.add(l, anHour())
	w.add(sumOf(false), anHour())
	w.settle()
	read := w.Reader(&shardapi.Read{Leaf: l, Cover: w.last(hour, step), Summary: id})
	w.remove(id)
	w.settle()
	var a shardapi.Attest
	_, err := read(t.Context(), nil, w.shards[0].Shard, &a)
	require.NoError(t, err)
	require.NotEqual(t, shardapi.OK, a.Status)
}

func TestShardsFollowTheMapAndReloads(t *testing.T) {
	w, l := newWorld(t, 2, Config{}), sumOf(true)
	w.fleet(8, 10*minute)
	id := w.add(l, anHour())
	w.settle()
	require.Equal(t, []cluster.ShardID{0, 1}, w.Warm())

	w.shards[0].Reopen()
	require.Equal(t, shardapi.NoSummary, w.read(id, l, w.last(hour, step)).attests[0].Status)
	w.tick(t.Context())
	require.Equal(t, []cluster.ShardID{1}, w.Warm())
	w.settle()
	w.served(id, l, w.last(hour, step))

	m := *w.Map()
	m.Shards = []cluster.Shard{m.Shards[0], {}}
	w.cluster.Store(&m)
	w.settle()
	require.Equal(t, []cluster.ShardID{0}, w.Warm())
	require.Equal(t, shardapi.NoSummary, w.read(id, l, w.last(hour, step)).attests[1].Status)

	w.ChangedHoldings()
	w.cluster.Store(&cluster.Map{Layout: m.Layout, Shards: make([]cluster.Shard, 2)})
	w.settle()
	require.Equal(t, []plan.Holding{{ID: id, Serving: true, From: math.MinInt64}}, w.ChangedHoldings())
	require.Zero(t, w.bytes.Load())
}

func TestSummaryWithNoSeriesHasNoState(t *testing.T) {
	w := newWorld(t, 4, Config{})
	w.fleet(4, 10*minute)
	l := filtered(sumOf(true), nil, equal("pod", "77"))
	id := w.add(l, anHour())
	w.settle()
	require.Empty(t, w.parts())
	require.True(t, w.ChangedHoldings()[0].Serving)
	w.served(id, l, w.last(hour, step))

	w.fill(pod(77), epoch-30*minute, counter)
	require.Equal(t, 1, w.served(id, l, w.last(hour, step)).table.Len())
	for _, sh := range w.shards {
		sh.RetireAll()
	}
	w.pass(70*minute, minute, nil)
	require.Empty(t, w.parts())
	require.Zero(t, w.bytes.Load())
}

func TestSeriesThatRetiresUnseenIsNotMissed(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	id := w.add(l, anHour())
	w.settle()
	w.fleet(1, 10*minute)
	w.shards[0].RetireAll()
	require.Equal(t, 1, w.served(id, l, w.last(hour, step)).table.Len())
}

func TestChurnDoesNotGrowMemory(t *testing.T) {
	for _, window := range []plan.Window{{Step: step, Span: 10 * minute}, {}, {Step: step, Span: 10 * minute, Until: epoch}} {
		w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
		w.add(l, window)
		churn := func() {
			for i := range 5 {
				w.write(pod(int(w.now()/minute)*5+i), w.now(), 1)
			}
			w.sweep(never)
		}
		w.pass(90*minute, minute, churn)
		early := w.bytes.Load()
		w.pass(4*hour, minute, churn)
		require.Less(t, w.bytes.Load(), early*2, "%s", window)
	}
}

func TestFilterReadsOnlyItsGroups(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false, "pod", "service")
	w.fleet(200, minute)
	id := w.add(l, anHour())
	w.settle()
	for round := range 3 { // with an index that is new, behind and rebuilt
		for want, filter := range map[int][]*labels.Matcher{
			0:            {equal("pod", "5"), equal("service", "6")},
			1:            {equal("service", "5"), equal("pod", "5")},
			2:            {labels.MustNewMatcher(labels.MatchRegexp, "pod", "7|8|none")},
			11:           {labels.MustNewMatcher(labels.MatchRegexp, "pod", "5.?")},
			20 + round*1: {equal("service", "3")},
		} {
			require.EqualValues(t, want, w.served(id, filtered(l, nil, filter...), w.last(hour, step)).cost.Series)
		}
		for i := range 10 {
			w.write(pod(200+round*10+i), w.now(), 1)
		}
	}
}

func TestHistogramsRankingsAndOddValues(t *testing.T) {
	w, r := newWorld(t, 2, Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 12 {
		s := oracle.Random(r, pod(i), epoch-hour, epoch, oracle.Mix{Odd: true, Histograms: true})
		oracle.Write(w.shards[w.Map().ShardOf(s.Metric)], s)
		w.written[s.Metric.String()] = &s
	}
	top := *sumOf(true, "service")
	top.Op, top.Param = leaf.TopK, 2
	for _, l := range []*leaf.Leaf{sumOf(false, "service"), sumOf(true, "service"), leaf.New(top)} {
		id := w.add(l, anHour())
		w.settle()
		w.served(id, l, w.last(hour, step))
		w.served(id, filtered(l, []string{"service"}, equal("service", "1")), w.last(hour, minute))
	}
}

func TestBudgetCostsCoverage(t *testing.T) {
	w := newWorld(t, 2, Config{Budget: 16 << 10})
	scrape, small, large := w.fleet(60, hour), sumOf(true), sumOf(true, "pod")
	smallID := w.add(small, anHour())
	w.settle()
	largeID := w.add(large, anHour())
	w.pass(10*minute, step, scrape)
	require.LessOrEqual(t, w.bytes.Load(), w.cfg.Budget)
	w.served(smallID, small, w.last(hour, step))
	require.False(t, w.read(largeID, large, w.last(hour, step)).whole())
	holdings := w.AllHoldings()
	h := holdings[slices.IndexFunc(holdings, func(h plan.Holding) bool { return h.ID == largeID })]
	require.Equal(t, plan.Holding{ID: largeID, OverBudget: true, From: math.MaxInt64, Bytes: h.Bytes}, h)

	w.cfg.Budget = 1 << 20
	w.pass(10*minute, step, scrape)
	w.served(largeID, large, w.last(hour, step))
}

func TestEvictionFreesPartsThatWaitForBackfill(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(60, hour)
	w.add(sumOf(true, "pod"), anHour())
	w.tick(t.Context())
	waits := func(j job) bool { return j.part != nil }
	for !slices.ContainsFunc(w.warmer.jobs, waits) {
		require.True(t, w.warmOnce(t.Context()))
	}
	w.cfg.Budget = 1
	w.tick(t.Context())
	require.False(t, slices.ContainsFunc(w.warmer.jobs, waits))
}

func TestHoldingsAreChangesOnly(t *testing.T) {
	w := newWorld(t, 2, Config{})
	scrape := w.fleet(20, hour)
	id := w.add(sumOf(true, "service"), anHour())
	w.tick(t.Context())
	require.Equal(t, []plan.Holding{{ID: id, From: math.MaxInt64}}, w.ChangedHoldings())
	require.Empty(t, w.ChangedHoldings())
	w.settle()
	h := w.ChangedHoldings()[0]
	require.True(t, h.Serving)
	require.EqualValues(t, 20, h.Series)
	require.Equal(t, w.bytes.Load(), h.Bytes)
	w.pass(45*second, step, scrape)
	for _, fam := range w.state.Load().families {
		for _, s := range fam.summaries {
			s.upkeep.Store(int64(h.Upkeep)) // On a slow machine the measured cost is a change of its own.
		}
	}
	require.Empty(t, w.ChangedHoldings())
	require.Len(t, w.AllHoldings(), 1)
}

func TestKeeperWarmsByItselfAndLeavesNothingRunning(t *testing.T) {
	w, l := newWorld(t, 2, Config{}), sumOf(true)
	w.fleet(4, 10*minute)
	bubble.Test(t, func(*testing.T) {
		w.Keeper = New(w.cfg)
		defer w.Close()
		id := w.add(l, anHour())
		time.Sleep(3 * tick)
		w.served(id, l, w.last(hour, step))
	})
}

func TestLongQuantileWindowIsExact(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fill(pod(0), epoch-13*hour, func(i int64) float64 { return float64(1 + i*7919%1000) })
	l := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: "quantile_over_time(0.9, _[12h])", Reach: 12 * hour, DropName: true})
	id, g := w.add(l, plan.Window{Step: minute, Span: 30 * minute}), w.last(30*minute, minute)
	w.settle()
	a := w.read(id, l, g)
	require.True(t, a.whole())
	got, err := a.table.Finish()
	require.NoError(t, err)
	require.Zero(t, got.ErrorBound)
	want, err := oracle.Query([]promql.Series{*w.written[pod(0).String()]}, l.String(), g, lookback)
	require.NoError(t, err)
	require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got.Matrix}, oracle.Answer{Matrix: want.Matrix}, oracle.Tolerance{}))
}

func TestSpareMemoryIsLentAndTakenBack(t *testing.T) {
	spare := int64(1 << 20)
	w, l := newWorld(t, 1, Config{Budget: 1 << 10, Spare: func() int64 { return spare }}), sumOf(true, "pod")
	w.fleet(20, hour)
	id := w.add(l, anHour())
	w.settle()
	w.served(id, l, w.last(hour, step))
	spare = 0
	w.settle()
	require.False(t, w.read(id, l, w.last(hour, step)).whole())
	require.Zero(t, w.bytes.Load())
}

func TestAPatchedReadHasTheOldStepsOfOnlyItsLateGroups(t *testing.T) {
	for _, pods := range []int{3, 40} { // without an index of the groups, and with one
		w, l := newWorld(t, 1, Config{}), sumOf(true, "pod")
		w.fleet(pods, hour)
		id, g := w.add(l, anHour()), w.last(40*minute, step)
		w.settle()
		late := labels.FromStrings("pod", "2")
		table := partial.New(l, g).Patch(&partial.Patch{From: g.End(), Groups: partial.NewGroupSet([]uint64{late.Hash(), 7})})
		_, err := w.Reader(&shardapi.Read{Leaf: l, Grid: g, Summary: id})(t.Context(), table, w.shards[0].Shard, new(shardapi.Attest))
		require.NoError(t, err)
		want := finish(t, w.served(id, l, g).table).Matrix
		for i, s := range want {
			if !labels.Equal(s.Metric, late) {
				want[i].Floats = s.Floats[g.N-2:] // with the step that tells that the asker has the group
			}
		}
		require.NoError(t, oracle.Diff(oracle.Answer{Matrix: finish(t, table).Matrix}, oracle.Answer{Matrix: want}, oracle.Tolerance{}))
	}
}
