package engine_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/suite"
)

// With 200 pods, each of these needs over a megabyte for an hour, and has a small answer.
const (
	giantJoin   = `sum by (version, method) (load / on (pod) group_left (version) max by (pod, version) (build_info))`
	giantMedian = `quantile by (method) (0.5, load)`
	aMegabyte   = 4 << 20 // for one query
)

func TestRangesThatDoNotFitAreSliced(t *testing.T) {
	suite.Large(t)
	w := noisyWorld(t, 200)
	for _, query := range []string{
		giantJoin, giantMedian,
		`scalar(avg(load / on (pod) group_left () build_info))`,
		`stddev by (method) (load and topk(50, load @ end()))`,
		`max_over_time(avg(load / on (pod) group_left () build_info)[3m:20s] offset 1m)`,
		`sort(avg by (method) (rate(load[1m]) / on (pod) group_left () build_info))`, // has a warning and an info
		`avg(quantile_over_time(time() % 7 / 7, load[1m]))`,                          // needs raw samples
	} {
		g, req := w.gateway(engine.Config{Memory: aMegabyte}), lastHour(query, noon)
		want := w.expect(req)
		require.NotNil(t, g.checkAgainst(req, want), query)
		require.Positive(t, g.total("engine_slices"), query)
		req.Exact = true
		require.NotNil(t, g.checkAgainst(req, want), query)
	}
}

func TestTheRefreshOfASlicedRangeIsNotSliced(t *testing.T) {
	w := noisyWorld(t, 200)
	g := w.gateway(engine.Config{Memory: aMegabyte})
	g.warm(lastHour(giantJoin, noon))
	g.wantTrace(lastHour(giantJoin, noon), engine.PathSummary, false)
	g.wantTrace(lastHour(giantJoin, w.now.Add(15*second)), engine.PathSummary, true)
	require.Equal(t, 1, g.total("engine_queued_queries"))
}

func TestAnAnswerThatDoesNotFitIsRefused(t *testing.T) {
	g := noisyWorld(t, 200).gateway(engine.Config{Memory: aMegabyte})
	for _, query := range []string{`load`, `load * 2`, `load * 2`} {
		_, err := g.Query(t.Context(), lastHour(query, noon))
		require.Equal(t, fault.KindLimit, fault.KindOf(err), query)
	}
	require.NotNil(t, g.check(lastHour(giantJoin, noon))) // They gave their memory back.
}

func TestGiantsLeaveEachOtherMemory(t *testing.T) {
	w := noisyWorld(t, 200)
	g := w.gateway(engine.Config{Memory: aMegabyte})
	var wg sync.WaitGroup
	for i := range int64(12) {
		req := lastHour([]string{giantJoin, giantMedian, `sum(load)`}[i%3], noon-i/2*second)
		want := w.expect(req)
		wg.Go(func() {
			got, err := g.Query(t.Context(), req)
			if err := differs(req.Query, got, err, want); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
}

func TestAQueryWithNoMemoryLeftTakesATurn(t *testing.T) {
	g := noisyWorld(t, 200).gateway(engine.Config{Memory: aMegabyte})
	g.Occupy(aMegabyte / 2)
	require.NotNil(t, g.check(engine.Request{Query: `sum(load)`, End: noon}))
	require.Zero(t, g.total("engine_queued_queries"))
	require.NotNil(t, g.check(engine.Request{Query: giantJoin, End: noon}))
	require.Equal(t, 1, g.total("engine_queued_queries"))
}

// midway does something once, when its gateway has finished two slices and asks for the third.
type midway struct {
	*gateway
	*world
	event func()
}

func (m *midway) Start(addr string, method rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if event := m.event; event != nil && m.total("engine_slices") == 2 {
		m.event = nil
		event()
	}
	return m.world.Start(addr, method, req, offered, done)
}

func newMidway(t *testing.T) *midway {
	m := &midway{}
	m.world, _ = anHour(t, engine.Config{})
	m.gateway = m.world.gateway(engine.Config{Pool: m})
	m.SliceAt(40)
	return m
}

func TestAWriteBetweenSlicesReachesTheRefresh(t *testing.T) {
	m, req := newMidway(t), lastHour(`sum(g)`, noon)
	m.event = func() { m.load(noon-55*minute, `g{i="late"} 1000`) }
	m.check(req) // Prometheus answered before that write, and so did the slice that it falls in.
	require.Nil(t, m.event)
	m.check(req)
}

func TestAPinnedLeafIsReadOnce(t *testing.T) {
	m := newMidway(t)
	m.event = func() { m.load(noon, `g{i="new"} 1000`) }
	m.check(lastHour(`g and topk(1, g @ end())`, noon))
	require.Nil(t, m.event)
}

// Prometheus evaluates k at the first step only, so neither a slice nor a tail may start elsewhere.
func TestAFrozenParameterIsTakenFromTheFirstStep(t *testing.T) {
	m := newMidway(t)
	for _, query := range []string{`topk(scalar(min(g)) / 40, g @ end())`, `topk(scalar(min(g)), vector(1))`} {
		m.check(lastHour(query, noon))
		m.check(lastHour(query, noon+15*second))
	}
	require.Zero(t, m.total("engine_slices"))
}

func TestSlicesOfALeafHaveOneSource(t *testing.T) {
	m, req := newMidway(t), lastHour(`sum(g)`, noon)
	m.warm(req)
	before := m.Plan()
	m.event = func() {
		for _, kind := range []plan.Kind{plan.Drain, plan.Delete} {
			m.publish(m.nodes, func(p *plan.Plan, d *plan.Delta) {
				for _, s := range p.All() {
					d.Changes = append(d.Changes, plan.Change{Kind: kind, ID: s.ID})
				}
			})
		}
	}
	res := m.wantTrace(req, engine.PathExact, false)
	require.Equal(t, before.Version, res.Trace.PlanVersion)
	require.Contains(t, res.Trace.Leaves[0].Reason, "does not hold summary")
	require.Equal(t, 2+7, m.total("engine_slices"), "the range starts over")
}

func TestALoadThatRunsOutOfTimeIsNotLost(t *testing.T) {
	m, req := newMidway(t), lastHour(`sum(g)`, noon)
	ctx, cancel := context.WithCancel(t.Context())
	m.event = cancel
	_, err := m.Query(ctx, req)
	require.ErrorIs(t, err, context.Canceled)
	res := m.wantTrace(req, engine.PathExact, true)
	require.Equal(t, 80, res.Trace.Leaves[0].CachedSteps)
}

// The first slice needs every step that the subquery has in the range, and the later ones need only some.
func TestALeafThatOneSliceReadsWholeIsNotPinned(t *testing.T) {
	m := newMidway(t)
	m.SliceAt(8)
	req := engine.Request{Query: `count_over_time(sum(g)[25m:20m]) + sum(g @ end())`, Start: noon - 19*minute, End: noon - 4*minute, Step: 15 * second}
	require.NotEmpty(t, m.check(req).Value)
	require.Positive(t, m.total("engine_slices"))
}

func TestSlicesOfARangeTooLongForALeafOfSamplesHaveSamples(t *testing.T) {
	m := newMidway(t)
	req := engine.Request{Query: `quantile_over_time(time() % 7 / 7, g[5m])`, Start: noon - 60*24*60*minute, End: noon, Step: 24 * 60 * minute}
	m.SliceAt(20)
	require.NotEmpty(t, m.check(req).Value)
	require.Positive(t, m.total("engine_slices"))
}

// Only the first slices have samples for the second leaf.
func TestSlicesBlameTheLastLeafThatRaisedAnAnnotation(t *testing.T) {
	m := newMidway(t)
	m.load(noon-55*minute, `g{i="brief"} 1 2 3`)
	require.Len(t, m.check(lastHour(`sum(rate(g[1m])) or sum(rate(g{i="brief"}[1m]))`, noon)).Infos, 1)
}

// Prometheus runs the inner subquery at all times between the outer one's steps, and no slice has two of those.
func TestASubqueryInsideASparseOneRunsBetweenItsSteps(t *testing.T) {
	m := newMidway(t)
	m.SliceAt(8)
	m.load(noon-30*minute, `g{i="histogram"} {{count:1 sum:1 buckets:[1]}} stale`)
	require.Len(t, m.check(lastHour(`count_over_time(count_over_time(sum(g)[1m:15s])[1m:20m])`, noon)).Warnings, 1)
}

// Hundreds of queries can be between two slices at once, so what each holds there must be small or charged.
func TestAQueryBetweenSlicesHoldsLittleThatIsNotCharged(t *testing.T) {
	w := noisyWorld(t, 1000)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // for what pools hold
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, query := range []string{`avg(increase(load[30m] anchored))`, `avg(max_over_time((load * time())[30m:15s] @ end()) + on (pod, method) load)`} {
		m := &midway{world: w}
		m.gateway = w.gateway(engine.Config{Pool: m, NoCache: true})
		m.SliceAt(8)
		var during, charged int64
		m.event = func() { during, charged = heap(), m.Held()[0] }
		_, err := m.Query(t.Context(), engine.Request{Query: query, Start: noon - 6*minute, End: noon, Step: 15 * second})
		require.NoError(t, err)
		require.Nil(t, m.event, query)
		require.Less(t, during-heap(), charged+3<<20, query)
		runtime.KeepAlive(m)
	}
}

func TestAFullProcessDropsItsCachesAndRefusesOnlyLargeQueries(t *testing.T) {
	const bytes = 1 << 30
	budget := memory.New(bytes)
	g := noisyWorld(t, 200).gateway(engine.Config{Memory: aMegabyte, Budget: budget})
	for i := range 30 {
		require.NotNil(t, g.check(lastHour(fmt.Sprint(`sum(load) + `, i), noon)))
	}
	cached := g.CachedBytes()
	budget.Collected(bytes)
	require.Greater(t, cached, int64(aMegabyte/4/16))
	require.LessOrEqual(t, g.CachedBytes(), int64(aMegabyte/4/16))
	require.NotNil(t, g.check(engine.Request{Query: `sum(load)`, End: noon}))
	large := engine.Request{Query: giantJoin, End: noon}
	g.Occupy(aMegabyte / 16)
	_, err := g.Query(t.Context(), large)
	require.Equal(t, fault.KindRefused, fault.KindOf(err))

	budget.Collected(0)
	require.NotNil(t, g.check(large))
}
