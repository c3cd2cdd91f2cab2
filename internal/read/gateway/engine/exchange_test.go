package engine_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/exchange"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/suite"
)

// member adds a gateway's port to the map.
func (w *world) member(id cluster.ID) *rpc.Server {
	server, err := rpc.Listen("127.0.0.1:0", nil)
	must(w.tb, err)
	w.tb.Cleanup(func() { _ = server.Close() })
	w.addMember(id, cluster.Member{ID: id, Role: cluster.Gateway, Address: server.Addr(), State: cluster.Up})
	return server
}

// addMember copies the map, which the nodes are reading.
func (w *world) addMember(id cluster.ID, member cluster.Member) {
	m := *w.Map()
	m.Members = maps.Clone(m.Members)
	m.Members[id] = member
	w.grown.Store(&m)
}

// gateways returns one gateway for each build, which know of each other and never give up on a reply.
func (w *world) gateways(builds ...string) (all []*gateway) {
	for i, build := range builds {
		id := cluster.ID(fmt.Sprint("g", i))
		g := w.gateway(engine.Config{Exchange: exchange.Config{Self: id, Build: build, Timeout: time.Minute}})
		g.Register(w.member(id))
		g.ExchangeAll()
		all = append(all, g)
	}
	return all
}

// settle waits until no copy is on its way home.
func settle(all []*gateway) {
	for _, g := range all {
		for g.Leaving() {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

func hourOfData(t *testing.T) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-60*minute, `g{i="a"} 0+1x400`)
	w.load(noon-60*minute, `g{i="b"} 5+2x100 _x50 7+1x250`)
	w.load(noon-60*minute, `h {{count:1 sum:1 buckets:[1]}}+{{count:2 sum:3 buckets:[2]}}x400`)
	return w
}

func TestGatewaysActAsOneCache(t *testing.T) {
	w := hourOfData(t)
	all, hits := w.gateways("", "", "", ""), 0
	texts := []string{`sum(g)`, `g`, `rate(h[1m])`, `max(g) / 2`, `rate(g[1m])`, `topk(1, g)`}
	for _, text := range texts {
		for _, g := range all {
			g.check(lastHour(text, w.now.Add(15_000)))
			settle(all)
		}
	}
	for _, g := range all {
		hits += g.count("cache_requests", "hit")
	}
	require.Equal(t, len(texts)*(len(all)-1), hits, "only the first gateway to see a text misses")
}

func TestAnotherGatewaysEntryHidesNoLateSample(t *testing.T) {
	for seed := range uint64(5) {
		w, rng := hourOfData(t), rand.New(rand.NewPCG(seed, 0))
		all, cached := w.gateways("", "", "", "", "", ""), 0
		for i := range 40 {
			now := w.now.Add(15_000 * rng.Int64N(3))
			if rng.IntN(2) == 0 {
				w.write(labels.FromStrings("__name__", "g", "i", fmt.Sprint(i)), promql.FPoint{T: now - rng.Int64N(20*minute), F: 1000})
			}
			t.Log("seed", seed)
			res := all[rng.IntN(len(all))].check(lastHour(fmt.Sprintf(`sum(g) + %d`, i/8), now))
			cached += min(res.Trace.Leaves[0].CachedSteps, 1)
			settle(all)
		}
		require.Greater(t, cached, 25, "seed %d", seed)
	}
}

func TestAWideRefreshIsEvaluatedAtItsHome(t *testing.T) {
	f := newLateFleet(t, small, 40, 12*minute)
	all, rng := f.gateways("", "", ""), rand.New(rand.NewPCG(1, 0))
	for _, g := range all {
		g.PatchAll()
		g.DelegateAll()
	}
	texts := []string{latePanels()[1][1], latePanels()[2][1], `sum(rate(requests_total[1m])) + sum(sort(errors_total))`, `quantile(0.5, errors_total)`}
	for round := range 24 {
		f.advance(5*second + rng.Int64N(20*second))
		f.write(f.pods[round].series("requests_total", "0"), promql.FPoint{T: f.now.Load() - rng.Int64N(6*minute) - 1, F: 5})
		f.upkeep()
		for _, text := range texts {
			req := (&panel{query: text, span: 8 * minute, step: 15 * second}).request(f.now.Load())
			if round == 12 {
				all[0].warm(req)
			}
			res := all[round%len(all)].check(req)
			require.True(t, round < 12 || (res.Trace.Path == engine.PathSummary && res.Trace.PlanVersion == f.Plan().Version), "%+v", res.Trace)
			settle(all)
		}
	}
	answered, patched := 0, 0
	for _, g := range all {
		answered, patched = answered+g.labelled("exchange_delegations", "answered"), patched+g.total("engine_patches")
	}
	require.Greater(t, answered, 12*len(texts))
	require.Positive(t, patched)
}

// endsOnce is a context that has ended as soon as a condition holds.
type endsOnce struct {
	context.Context
	holds func() bool
}

func (c endsOnce) Err() error {
	if c.holds() {
		return context.Canceled
	}
	return nil
}

func TestAClientMayHangUpAsItsHomeAnswers(t *testing.T) {
	w := hourOfData(t)
	g := w.gateways("", "")[0]
	g.DelegateAll()
	answered := func() int { return g.labelled("exchange_delegations", "answered") }
	for i := range 20 {
		text := fmt.Sprint(`sum(g) + `, i)
		g.check(lastHour(text, noon))
		before := answered()
		_, err := g.Query(endsOnce{t.Context(), func() bool { return answered() > before }}, lastHour(text, noon))
		require.NoError(t, err)
	}
	require.Positive(t, answered())
}

func TestAHomeThatDoesNotAnswerFailsNoQuery(t *testing.T) {
	suite.Large(t)
	for name, answer := range map[string]rpc.Handler{
		"late":     func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() },
		"failed":   func(context.Context, []byte) ([]byte, error) { return nil, context.Canceled },
		"none":     func(context.Context, []byte) ([]byte, error) { return nil, nil },
		"answered": func(context.Context, []byte) ([]byte, error) { return []byte{1, 2, 3}, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := hourOfData(t)
			w.member("other").Handle(rpc.Method{Name: "cache.answer"}, answer)
			g := w.gateway(engine.Config{Exchange: exchange.Config{Self: "self"}})
			g.DelegateAll()
			g.check(engine.Request{Query: `g`, End: noon}) // So it is known to be too small to fetch.
			for i := range 20 {
				g.check(lastHour(fmt.Sprint(`sum(g) + `, i/2), w.now.Add(15*second)))
			}
			require.Positive(t, g.labelled("exchange_delegations", name))
		})
	}
}

func TestBuildsKeepTheirEntriesApart(t *testing.T) {
	w := hourOfData(t)
	all := w.gateways("old", "new")
	for i := range 8 {
		for _, g := range all {
			require.Zero(t, g.check(lastHour(fmt.Sprint(`sum(g) + `, i), noon)).Trace.Leaves[0].CachedSteps)
			settle(all)
		}
	}
}

func TestAnotherGatewaysFaultFailsNoQuery(t *testing.T) {
	for name, answer := range map[string]rpc.Handler{
		"paused":  func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() },
		"failing": func(context.Context, []byte) ([]byte, error) { return nil, context.Canceled },
		"garbled": func(context.Context, []byte) ([]byte, error) { return []byte{1, 2, 3}, nil },
	} {
		w := hourOfData(t)
		var asked atomic.Int64 // by queries; a probe has no key
		w.member("other").Handle(rpc.Method{Name: "cache.fetch"}, func(ctx context.Context, req []byte) ([]byte, error) {
			if len(req) > 20 {
				asked.Add(1)
			}
			return answer(ctx, req)
		})
		g := w.gateway(engine.Config{Exchange: exchange.Config{Self: "self"}})
		g.ExchangeAll()
		for i := range 30 {
			g.check(lastHour(fmt.Sprint(`sum(g) + `, i), noon))
		}
		require.Eventually(t, func() bool { return asked.Load() > 0 }, time.Minute, time.Millisecond, name)
		if name != "garbled" {
			require.EqualValues(t, 1, asked.Load(), "only one query waits for a gateway that is %s", name)
		}
	}
}

func TestASmallPanelWaitsForNoOtherGateway(t *testing.T) {
	w := hourOfData(t)
	w.member("other")
	g := w.gateway(engine.Config{Exchange: exchange.Config{Self: "self"}})
	g.check(engine.Request{Query: `h{i=""}`, End: noon})
	for i := range 20 {
		g.check(lastHour(fmt.Sprint(`g{i="a"} + `, i), noon))
	}
	require.Zero(t, g.labelled("exchange_fetches", "failed")+g.labelled("exchange_copies", "failed"))
}
