package engine_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

var pairSeeds = flag.Uint64("pair-seeds", suite.Size[uint64](2, 8), "how many random histories of replicas to try")

// A pairWorld receives the requests of some replicas. Its oracle has what dedup.Choose shows of all that has arrived.
type pairWorld struct {
	*world
	storetest.Scrapes
	r       *rand.Rand
	cached  *gateway
	pending []storetest.Request // by arrival
	arrived []storetest.Sample
}

func newPairWorld(t *testing.T, r *rand.Rand, sc storetest.Scrapes, requests []storetest.Request) *pairWorld {
	w := &pairWorld{world: newWorld(t, placement.Layout{Shards: 2, Spread: 2}), Scrapes: sc, r: r, pending: requests}
	slices.SortStableFunc(w.pending, func(a, b storetest.Request) int { return cmp.Compare(a.Arrives, b.Arrives) })
	w.cached = w.gateway(engine.Config{})
	w.cached.PatchAll()
	w.now.Store(sc.Start)
	for _, req := range w.panels() {
		w.cached.warm(req)
	}
	return w
}

// panels cover all the scrapes, even when the last delayed request arrives.
func (w *pairWorld) panels() (all []engine.Request) {
	for _, query := range []string{
		`min by (order) (up)`,
		`sum by (order) (count_over_time(work_total[2m]))`,
		`sum by (order) (rate(work_total[4m]))`,
		`sum by (order, le) (wait_bucket)`,
		`sum by (order) (size)`,
	} {
		p := panel{query: query, span: 3 * int64(w.Count) * w.Interval, step: w.Interval}
		all = append(all, p.request(w.now.Load()))
	}
	return all
}

func (w *pairWorld) advance(by int64) {
	now := w.now.Add(by)
	for len(w.pending) > 0 && w.pending[0].Arrives <= now {
		request := w.pending[0]
		w.pending = w.pending[1:]
		w.arrived = append(w.arrived, request.Samples...)
		for _, sh := range w.shards {
			part := request
			part.Samples = slices.DeleteFunc(slices.Clone(request.Samples), func(s storetest.Sample) bool { return w.shardOf(s.Stream()) != sh })
			sh.Send(part)
		}
	}
	w.believe(storetest.Shown(w.arrived))
}

// believe gives the oracle the samples that each series shows.
func (w *pairWorld) believe(all map[string][]storetest.Sample) {
	clear(w.data)
	for name, shown := range all {
		series := &promql.Series{Metric: shown[0].Labels}
		for _, s := range shown {
			if s.Native {
				series.Histograms = append(series.Histograms, promql.HPoint{T: s.T, H: s.Histogram()})
			} else {
				series.Floats = append(series.Floats, promql.FPoint{T: s.T, F: s.V})
			}
		}
		w.data[name] = series
	}
}

// play delivers every request, and checks the panels after each stride of time.
func (w *pairWorld) play(stride int64) {
	for len(w.pending) > 0 {
		w.advance(1 + w.r.Int64N(2*stride))
		w.disturb(w.r)
		if w.r.IntN(4) > 0 {
			w.upkeep()
		}
		for _, req := range w.panels() {
			w.cached.check(req)
		}
	}
}

// reorder returns the same samples under the label order, in requests that come up to longest later. Some requests are
// retried, and some samples also come in a load, as from an import or a restore.
func reorder(r *rand.Rand, requests []storetest.Request, order int, longest int64) (all []storetest.Request) {
	jitter, behind := 1+longest>>r.IntN(8), oracle.Pick(r, "a", "b", "neither")
	load := storetest.Request{Arrives: oracle.Pick(r, requests...).Arrives + r.Int64N(longest), History: true}
	loadedFrom, loaded := load.Arrives-r.Int64N(2*longest), oracle.Pick(r, "a", "b")
	for _, request := range requests {
		request.Samples = slices.Clone(request.Samples)
		for i := range request.Samples {
			s := &request.Samples[i]
			s.Labels = labels.NewBuilder(s.Labels).Set("order", strconv.Itoa(order)).Labels()
			if s.Replica == loaded && loadedFrom <= s.T && s.T <= load.Arrives {
				load.Samples = append(load.Samples, *s)
			}
		}
		for range 1 + r.IntN(10)/9 {
			delay := r.Int64N(jitter)
			if request.Samples[0].Replica == behind {
				delay = longest - delay/2
			}
			all = append(all, storetest.Request{Arrives: request.Arrives + delay, Samples: request.Samples})
		}
	}
	return append(all, load)
}

func TestAThousandOrdersOfAPairsRequestsGiveEqualAnswers(t *testing.T) {
	const ordersInEach = 25
	worlds := suite.Size(2, 40)
	sc := storetest.Scrapes{Replicas: []string{"a", "b"}, Targets: 1, Start: noon, Interval: 15 * second, Count: 48, FaultOneIn: 15}
	requests := storetest.RandomReplicas(rand.New(rand.NewPCG(*firstSeed, 3)), sc)
	length := int64(sc.Count) * sc.Interval
	for seed := range uint64(worlds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			var all []storetest.Request
			for order := range ordersInEach {
				all = append(all, reorder(r, requests, order, length)...)
			}
			w := newPairWorld(t, r, sc, all)
			w.play(length / 4)
			w.requireReference(ordersInEach)
		})
	}
}

func requireEqualOrders(t testing.TB, answer promql.Matrix, orders int) {
	require.NotEmpty(t, answer)
	counts := map[string]int{}
	for _, s := range answer {
		s.Metric = labels.NewBuilder(s.Metric).Del("order").Labels()
		counts[s.String()]++
	}
	for series, count := range counts {
		require.Equal(t, orders, count, series)
	}
}

// With one target, no other series' late sample makes a summary or a cache look again.
func TestSummariesAndCachesFollowTheChoiceAmongReplicas(t *testing.T) {
	for seed := range *pairSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			sc := storetest.Scrapes{
				Replicas: oracle.Pick(r, []string{"a", "b"}, []string{"a", "b"}, []string{"", "b"}, []string{"a", "b", "c"}),
				Targets:  1, Start: noon, Interval: oracle.Pick(r, 2*second, 15*second, minute), Count: 60, FaultOneIn: oracle.Pick(r, 15, 60),
			}
			w := newPairWorld(t, r, sc, storetest.RandomReplicas(r, sc))
			w.play(sc.Interval)
			require.Positive(t, w.cached.count("cache_requests", "hit"))
		})
	}
}

// The pair scrapes every hour. Until it expires, a's sample hides b's, and the range begins long after it.
func TestACachedAnswerGainsTheStandbysSampleThatAnExpiredOneHid(t *testing.T) {
	lset := labels.FromStrings("__name__", "hourly", "instance", "0")
	pair := []storetest.Sample{{Labels: lset, Replica: "a", T: noon - 50*minute, V: 1}, {Labels: lset, Replica: "b", T: noon - 25*minute, V: 2}}
	sc := storetest.Scrapes{Start: noon, Interval: minute, Count: 1}
	w := newPairWorld(t, nil, sc, []storetest.Request{{Arrives: noon, Samples: pair}})
	w.advance(0)
	sh := w.shardOf(lset)
	sh.RetireAll()
	p := panel{query: `sum(hourly)`, span: 30 * minute, step: 15 * second}
	req := p.request(noon)
	w.cached.check(req)
	sh.Sweep(pair[0].T + 1)
	w.believe(storetest.Shown(pair[1:]))
	w.cached.check(req)
}

func TestAGatewayKnowsHowFarTheChoiceReaches(t *testing.T) {
	require.Equal(t, dedup.Reach, shardapi.FloorReach)
}
