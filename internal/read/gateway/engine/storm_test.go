package engine_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rpc"
)

const pods = 40

// hotWorld has an hour of g by pod and code, and a summary of it whose every read shares a round.
func hotWorld(t *testing.T) (*world, *gateway) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range 2 * pods {
		w.load(noon-60*minute, fmt.Sprintf(`g{pod="p.%d",code="%d"} %d+1x240`, i/2, i%2, i))
	}
	g := w.gateway(engine.Config{HotReads: 1})
	g.warm(lastHour(`sum by (pod, code) (g)`, noon))
	return w, g
}

// together sends the requests at once, and then compares each answer with Prometheus'.
func (g *gateway) together(reqs []engine.Request) []*engine.Result {
	results, errs := make([]*engine.Result, len(reqs)), make([]error, len(reqs))
	var all sync.WaitGroup
	for i, req := range reqs {
		all.Go(func() { results[i], errs[i] = g.Query(g.w.tb.Context(), req) })
	}
	all.Wait()
	for i, req := range reqs {
		require.NoError(g.w.tb, errs[i])
		req.Exact = true
		require.Equal(g.w.tb, g.check(req).Value.String(), results[i].Value.String(), req.Query)
	}
	return results
}

func TestRulesOfDifferentMillisecondsWaitForNoRound(t *testing.T) {
	w, _ := hotWorld(t)
	g := w.gateway(engine.Config{})
	var reqs []engine.Request
	for i := range int64(300) {
		reqs = append(reqs, engine.Request{Query: fmt.Sprintf(`sum by (code) (g{pod="p.%d"})`, i%pods), End: noon - 1 - i})
	}
	for _, res := range g.together(reqs) {
		require.Equal(t, engine.PathSummary, res.Trace.Leaves[0].Path)
	}
	require.NoError(t, testutil.GatherAndCompare(g.registry, strings.NewReader(`
# HELP tidemark_gather_shared_reads_total Reads of a hot summary that shared a round with other queries.
# TYPE tidemark_gather_shared_reads_total counter
tidemark_gather_shared_reads_total 0
`), "tidemark_gather_shared_reads_total"))
}

func TestSharedRoundsSeeLateSamplesThroughTheCache(t *testing.T) {
	w, g := hotWorld(t)
	forms := []string{
		`sum by (code) (g{pod="p.%d"})`, `sum(g{pod="p.%d",code="1"})`, `sum by (pod) (g{pod=~"p.%d.",code!="0"})`,
		`sum by (code) (g{pod="p.%d"}) - sum by (code) (g{pod="p.1"} offset 1m)`, `sum by (code) (g{pod="p.%d"}) / scalar(count(g))`,
	}
	rng, cached := rand.New(rand.NewPCG(1, 2)), 0
	for wave := range 20 {
		var reqs []engine.Request
		for range 30 {
			reqs = append(reqs, lastHour(fmt.Sprintf(forms[rng.IntN(len(forms))], rng.IntN(6)), w.now.Load()))
		}
		for _, res := range g.together(reqs) {
			if l := res.Trace.Leaves[0]; l.Path == engine.PathSummary && l.CachedSteps > 0 {
				cached++
			}
		}
		if wave%3 == 0 {
			w.load(w.now.Add(15*second)-rng.Int64N(30*minute), fmt.Sprintf(`g{pod="p.%d",code="1",late="%d"} 1000`, rng.IntN(6), wave))
		}
	}
	require.Greater(t, cached, 100, "shared rounds must keep the cache in use")
}

// The unions of one round, and the queries that go alone, select series on different shards of one summary.
func TestLateSamplesShowWhenQueriesAskFewerShardsThanTheirSummary(t *testing.T) {
	w, hot := hotWorld(t)
	for i := range 16 {
		for at := noon - 60*minute; at <= noon; at += 4 * minute {
			w.load(at, fmt.Sprintf(`sourced{job="j%d",instance="i%d"} %d`, i%4, i, i))
		}
	}
	hot.warm(lastHour(`sum by (job, instance) (sourced)`, noon))
	alone := w.gateway(engine.Config{})
	forms := []string{
		`sum(sourced{job="j%[1]d"})`, `sum(sourced{instance="i%[1]d"})`, `sum(sourced{job="j%[1]d",instance=~"i%[1]d|i1%[1]d"})`,
		`sum(sourced{job=~"j%[1]d|"})`, `sum(sourced{job="j%[1]d",instance=""})`,
	}
	rng, pruned, cached := rand.New(rand.NewPCG(1, 2)), 0, 0
	for wave := range 16 {
		var reqs []engine.Request
		for range 12 {
			reqs = append(reqs, lastHour(fmt.Sprintf(forms[rng.IntN(len(forms))], rng.IntN(4)), noon))
		}
		for _, res := range append(hot.together(reqs), alone.together(reqs)...) {
			if l := res.Trace.Leaves[0]; l.Path == engine.PathSummary {
				cached += min(l.CachedSteps, 1)
				if l.Shards < small.Spread {
					pruned++
				}
			}
		}
		i := rng.IntN(4)
		w.load(noon-rng.Int64N(30*minute), fmt.Sprintf(`sourced{job="j%d",instance="%s",late="%d"} 1000`, i, oracle.Pick(rng, "", fmt.Sprint("i", i)), wave))
	}
	require.Greater(t, pruned, 50)
	require.Greater(t, cached, 50)
}

func TestAQueryJoinsNoRoundThatHasBegun(t *testing.T) {
	w, _ := hotWorld(t)
	// The first round has read its shards, and its replies are held back.
	read, release := make(chan struct{}, 16), make(chan struct{})
	e := engine.New(engine.Config{Source: w, Now: w.Now, HotReads: 1, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		reply, err := w.Call(ctx, addr, m, req)
		select {
		case read <- struct{}{}:
		default:
		}
		<-release
		return reply, err
	})})
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() { _, _ = e.Query(t.Context(), lastHour(`sum by (code) (g{pod="p.1"}) > 0`, noon)) })
	<-read
	time.Sleep(20 * time.Millisecond)
	for i := range 8 {
		w.load(noon, fmt.Sprintf(`g{pod="p.1",code="new",i="%d"} 1`, i))
	}
	time.AfterFunc(20*time.Millisecond, func() { close(release) })
	res, err := e.Query(t.Context(), lastHour(`sum by (code) (g{pod="p.1"})`, noon))
	require.NoError(t, err)
	require.Equal(t, []promql.FPoint{{T: noon, F: 8}}, res.Value.(promql.Matrix)[2].Floats)
}

func TestSharedRoundsBoundMessages(t *testing.T) {
	w, g := hotWorld(t)
	before := w.calls.Load()
	var all sync.WaitGroup
	for i := range 10 * pods {
		all.Go(func() {
			res, err := g.Query(t.Context(), lastHour(fmt.Sprintf(`sum by (code) (g{pod="p.%d"}) + %d`, i%pods, i), noon))
			if err != nil || res.Trace.Path != engine.PathSummary {
				t.Errorf("%+v, %v", res, err)
			}
		})
	}
	all.Wait()
	require.Less(t, w.calls.Load()-before, int64(10*pods), "alone, each query takes two frames")
}

func TestASharedRoundObeysTheReadRule(t *testing.T) {
	w, g := hotWorld(t)
	req := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	g.wantTrace(req, engine.PathSummary, false)
	req.Query = `max by (code) (g{pod="p.1"})`
	// The version reaches only a node that is warm for some of the metric's shards. One warm for all could answer alone.
	reached := w.nodes[2]
	require.NotContains(t, w.m.Shards[w.m.HomeOf("g")].Warm, reached.id)
	w.publish([]*node{reached}, func(p *plan.Plan, d *plan.Delta) { w.summarize(lastHour(`max by (pod, code) (g)`, noon), same, p, d) })
	require.Equal(t, uint64(1), g.wantTrace(req, engine.PathExact, false).Trace.PlanVersion)
	require.Equal(t, uint64(1), g.wantTrace(lastHour(`sum by (code) (g{pod="p.2"})`, noon), engine.PathSummary, false).Trace.PlanVersion)

	for _, n := range w.nodes {
		n.apply(w.Plan())
	}
	g.awaitSummary(req)
	res := g.wantTrace(req, engine.PathSummary, false)
	require.Equal(t, uint64(2), res.Trace.PlanVersion)
}

type callFunc func(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)

func (f callFunc) Start(addr string, m rpc.Method, req []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		if reply, err := f(ctx, addr, m, req); ctx.Err() == nil {
			done(reply, err)
		}
		cancel()
	}()
	return cancel
}

func (f callFunc) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return f(ctx, addr, m, req)
}

func TestAStormsExcessIsRefusedAndNobodyElse(t *testing.T) {
	w, _ := anHour(t, engine.Config{})
	var stuck atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	e := engine.New(engine.Config{Source: w, Now: w.Now, Memory: 512 << 20, Pool: callFunc(func(call context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
		if stuck.Load() && bytes.Contains(req, []byte("flood")) {
			<-ctx.Done()
		}
		return w.Call(call, addr, m, req)
	})})
	ask := func(dashboard, query string) error {
		_, err := e.Query(ctx, engine.Request{Query: query, End: noon, Dashboard: dashboard})
		return err
	}
	require.NoError(t, ask("old", `sum(g{i="1"})`))
	w.now.Add(10 * second)
	require.NoError(t, ask("old", `sum(g{i="1"})`))
	for i := range 600 {
		require.NoError(t, ask("fleet", fmt.Sprintf(`sum(g{i="flood%d"})`, i)), "a storm that the cluster keeps up with is answered")
	}
	stuck.Store(true)
	refused := make(chan error, 4096)
	for i := range cap(refused) {
		flood.Go(func() { refused <- ask("fleet", fmt.Sprintf(`sum(g{i="flood-%d"})`, i)) })
	}
	require.Equal(t, fault.KindRefused, fault.KindOf(<-refused))
	require.NoError(t, ask("fleet", `sum(g{i="1"})`), "an established text")
	require.NoError(t, ask("old", `sum(g{i="2"})`), "a new text of an established dashboard")
	require.NoError(t, ask("", `max(g{i="3"})`), "an incident query")
	require.NoError(t, ask("new", `sum(g{i=~"1|2"})`), "a quiet new shape")
}
