package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// A movingFleet's metrics move while its published map stays as it was, so gateways learn only from redirects.
type movingFleet struct {
	*lateFleet
	rng   *rand.Rand
	mover storetest.Mover

	mu     sync.Mutex
	moveIn int // calls of a gateway, or 0
}

func newMovingFleet(t *testing.T, seed uint64) *movingFleet {
	f := &movingFleet{lateFleet: newLateFleet(t, placement.Layout{Shards: 8, Spread: 4}, 24, 12*minute), rng: rand.New(rand.NewPCG(seed, 0))}
	f.mover = storetest.Mover{Shard: func(id cluster.ShardID) *storetest.Shard { return f.shards[id] }, Directory: f.m.Directory()}
	return f
}

// move keeps the number of shards, so that lists of positions keep their lengths, and every other move has the same shards.
func (f *movingFleet) move(metric string) {
	sources := f.mover.Directory.Route(cluster.Whole(metric)).Shards
	free := slices.DeleteFunc(f.m.ShardsFor(nil), func(id cluster.ShardID) bool { return slices.Contains(sources, id) })
	f.rng.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	f.mover.Widen(metric, oracle.Pick(f.rng, placement.Shape{Bands: 1, Rows: 4}, placement.Shape{Bands: 2, Rows: 2}), free)
	f.grids = f.mover.Directory.Grids()
}

func (f *movingFleet) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	f.mu.Lock()
	f.moveIn--
	if f.moveIn == 0 {
		f.move("requests_total")
	}
	f.mu.Unlock()
	return f.lateFleet.Start(addr, m, req, offered, done)
}

func movingPanels() []panel {
	var all []panel
	for _, text := range []string{
		`sum by (pod) (rate(requests_total{job=~"service-[1-5]"}[1m]))`,
		`sum by (job) (rate(requests_total[1m]))`,
		`max by (job) (errors_total / requests_total{code="0"})`,
		`count by (__name__) ({job="service-3"})`,
		`sum({__name__=~"requests_total|errors_total", pod="pod-2"})`,
	} {
		all = append(all, panel{query: text, span: 8 * minute, step: 15 * second})
	}
	return all
}

func TestCachesAndSharedRoundsStayRightWhileMetricsMove(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newMovingFleet(t, seed)
			cached, patched, hot := f.gateway(engine.Config{}), f.gateway(engine.Config{}), f.gateway(engine.Config{HotReads: 1})
			patched.PatchAll()
			hot.warm(movingPanels()[1].request(f.now.Load()))
			checkSome := func() {
				for _, g := range []*gateway{cached, patched, hot} {
					for _, p := range movingPanels() {
						if f.rng.IntN(3) > 0 { // The others miss a move or two.
							g.check(p.request(f.now.Load()))
						}
					}
				}
			}
			f.mover.Before = func(c widen.Call) {
				if switching := c.Entry.Step == widen.Release || c.Entry.Step == widen.Open; switching && f.rng.IntN(4) == 0 {
					checkSome()
				}
			}
			for round := range 12 {
				for range f.rng.IntN(3) {
					// A cached step that this sample changes must not outlive the move.
					p := oracle.Pick(f.rng, f.pods...)
					f.write(p.series("requests_total", "0"), promql.FPoint{T: p.next - 4*minute - 1 - f.rng.Int64N(10*second), F: float64(round)})
					f.move(oracle.Pick(f.rng, "requests_total", "requests_total", "errors_total"))
				}
				f.advance(15 * second)
				f.upkeep()
				checkSome()
			}
			require.Positive(t, cached.total("gather_redirects"))
			require.Positive(t, cached.count("cache_requests", "hit"))
			require.Positive(t, hot.total("gather_shared_reads"))
		})
	}
}

func TestAQueryIsRightWhereverAMoveInterruptsIt(t *testing.T) {
	suite.Large(t)
	f := newMovingFleet(t, 1)
	panels := append(movingPanels(), panel{query: `sum(predict_linear(requests_total[2m], scalar(count(errors_total))))`, span: 2 * minute, step: 15 * second})
	for _, p := range panels {
		for call := 1; call < 8; call += 2 {
			g := f.gateway(engine.Config{Pool: f})
			g.SliceAt(8)
			f.moveIn = call
			g.check(p.request(f.now.Load()))
			f.moveIn = 0
			f.advance(15 * second)
			g.check(p.request(f.now.Load()))
		}
	}
	g := f.gateway(engine.Config{Pool: f})
	f.moveIn = 1
	series, err := g.Series(t.Context(), engine.Lookup{End: f.now.Load()})
	require.NoError(t, err)
	require.Len(t, series, len(f.data))
}
