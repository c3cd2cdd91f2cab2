package engine_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func (g *gateway) onlyFloats(t *testing.T, req engine.Request) []promql.FPoint {
	t.Helper()
	res, err := g.Query(t.Context(), req)
	require.NoError(t, err, req.Query)
	require.Len(t, res.Value, 1, req.Query)
	return res.Value.(promql.Matrix)[0].Floats
}

func TestASumOverAJoinIsRoundedOnce(t *testing.T) {
	for _, query := range []string{
		`sum by (node) (rate(c_total[1m]) * on (pod) group_left (node) info)`,
		`sum(rate(c_total[1m]) and on (pod) info)`,
		`sum by (node) (label_replace(rate(c_total[1m]), "node", "n", "pod", ".*"))`,
		`quantile(1, sum by (node) (rate(c_total[1m]) * on (pod) group_left (node) info))`, // in Prometheus' engine
	} {
		w, r := newWorld(t, small), rand.New(rand.NewPCG(1, 2))
		w.now.Store(noon)
		for pod := range 10 {
			w.load(noon-20*minute, fmt.Sprintf(`info{pod="%d",node="n"} 1x80`, pod))
			for code := range 4 {
				var points []promql.FPoint
				for at, v := noon-20*minute, 0.0; at <= noon; at, v = at+15*second, v+r.Float64() {
					points = append(points, promql.FPoint{T: at, F: v})
				}
				w.write(labels.FromStrings("__name__", "c_total", "pod", fmt.Sprint(pod), "code", fmt.Sprint(code)), points...)
			}
		}
		patching, joining := w.gateway(engine.Config{}), w.gateway(engine.Config{})
		patching.PatchAll()
		joining.JoinOnShards()
		req := engine.Request{Query: query, Start: noon - 15*minute, End: noon, Step: 15 * second}
		patching.warm(req)
		for req.End = noon - 2*minute; req.End <= noon+30*second; req.End += 30 * second {
			plain := req
			plain.Query = `sum(rate(c_total[1m]))`
			want := joining.onlyFloats(t, plain)
			for _, req.Exact = range []bool{false, true} {
				require.Equal(t, want, patching.onlyFloats(t, req), query)
				require.Equal(t, want, joining.onlyFloats(t, req), query)
			}
		}
		require.Positive(t, patching.total("engine_patches"), query)
	}
}

func TestHugeValuesThatCancelLeaveTheSumOfTheOthers(t *testing.T) {
	for _, most := range []float64{1e9, math.MaxInt64, math.MaxFloat32, math.MaxFloat64} {
		w, r := newWorld(t, small), rand.New(rand.NewPCG(1, 2))
		w.now.Store(noon)
		values, exact := []float64{most, most, most, -most, -most, -most}, new(big.Rat)
		for range 94 {
			values = append(values, float64(r.IntN(400))/10)
		}
		r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
		for i, v := range values {
			exact.Add(exact, new(big.Rat).SetFloat64(v))
			w.write(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(i%10), "i", fmt.Sprint(i)), promql.FPoint{T: noon - 4*minute, F: v})
		}
		for pod := range 10 {
			w.load(noon-4*minute, fmt.Sprintf(`info{pod="%d",node="n"} 1`, pod))
		}
		sum, _ := exact.Float64()
		mean, _ := exact.Quo(exact, big.NewRat(int64(len(values)), 1)).Float64()
		for query, want := range map[string]float64{
			`sum(m)`:                         sum,
			`avg(m)`:                         mean,
			`quantile(1, sum(m))`:            sum, // in Prometheus' engine
			`quantile(1, avg(m))`:            mean,
			`topk(1, sum by (instance) (m))`: sum,
			`sum by (node) (m * on (pod) group_left (node) info)`: sum,
		} {
			req := engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second}
			w.warmEverywhere(req)
			for _, req.Exact = range []bool{true, false} {
				for _, p := range w.gateway(engine.Config{}).onlyFloats(t, req) {
					require.Equal(t, want, p.F, "%s with %v", query, most)
				}
			}
		}
	}
}

// One series is evaluated by itself, many together, and an instant with a long window from the headers of its blocks.
func TestHugeSamplesThatCancelAreAddedInOrder(t *testing.T) {
	for _, most := range []float64{math.MaxInt64, math.MaxFloat32, math.MaxFloat64} {
		w, r := newWorld(t, small), rand.New(rand.NewPCG(1, 2))
		w.now.Store(noon)
		points := make([]promql.FPoint, 1500)
		for i := range points {
			points[i] = promql.FPoint{T: noon - int64(len(points)-i)*15*second, F: float64(r.IntN(400)) / 10}
		}
		points[1380].F, points[1381].F, points[1450].F, points[1451].F = most, most, -most, -most
		for _, p := range points {
			for code := range 4 {
				w.write(labels.FromStrings("__name__", "m", "instance", "a", "code", fmt.Sprint(code)), p)
			}
		}
		g := w.gateway(engine.Config{})
		for _, c := range []struct {
			selector       string
			minutes, steps int64
		}{{`m{code="0"}`, 40, 20}, {`m`, 40, 20}, {`m`, 2880, 1}} {
			for _, function := range []string{"sum_over_time", "avg_over_time"} {
				query := fmt.Sprintf("max(%s(%s[%dm]))", function, c.selector, c.minutes)
				for _, got := range g.onlyFloats(t, engine.Request{Query: query, Start: noon - (c.steps-1)*15*second, End: noon, Step: 15 * second}) {
					alone := engine.Request{Query: query, Start: got.T, End: got.T, Step: 15 * second}
					want := g.onlyFloats(t, alone)[0].F
					if function == "sum_over_time" { // Prometheus rounds a mean twice.
						want = w.expect(alone).Value.(promql.Matrix)[0].Floats[0].F
					}
					require.Equal(t, want, got.F, "%s with %v", query, most)
				}
			}
		}
	}
}

// worldOfTwelves has, for each value of the label order, six series of m that add up to 12.
func worldOfTwelves(t *testing.T) *world {
	w := newWorld(t, small)
	w.now.Store(noon)
	terms := []float64{0x1p127, 0x1p64, 5, 7, -0x1p64, -0x1p127}
	for i := range terms {
		for order := range terms {
			series := labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i), "order", fmt.Sprint(order))
			w.write(series, promql.FPoint{T: noon - 4*minute, F: terms[(i+order)%len(terms)]})
		}
	}
	return w
}

// addsToTwelve fails unless every point of a query is 12.
func (w *world) addsToTwelve(t *testing.T, query string) error {
	res, err := w.gateway(engine.Config{}).Query(t.Context(), engine.Request{Query: query, Start: noon - 2*minute, End: noon, Step: 15 * second})
	require.NoError(t, err)
	require.NotEmpty(t, res.Value, query)
	for _, s := range res.Value.(promql.Matrix) {
		for _, p := range s.Floats {
			if p.F != 12 {
				return fmt.Errorf("%s gives %v", query, p.F)
			}
		}
	}
	return nil
}

func TestKnownASumOfASubqueryHasPrometheusRounding(t *testing.T) {
	knownbug.Open(t, "subquery-sum-rounds-in-any-order", worldOfTwelves(t).addsToTwelve(t, `topk(6, sum by (order) (last_over_time(m[1m:15s])))`))
}

func TestASumWhoseHugeValuesCancelCanBePinned(t *testing.T) {
	w := worldOfTwelves(t)
	req := engine.Request{Query: `sum by (order) (m)`, Start: noon - 3*minute, End: noon, Step: 15 * second}
	g := w.gateway(engine.Config{})
	f, err := g.Footprint(t.Context(), req)
	require.NoError(t, err)
	res, err := g.Query(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, "m", res.Trace.Leaves[0].Expr, "it reads the terms")
	require.Len(t, f.Shapes, 1)
	require.Equal(t, "m", f.Shapes[0].Leaf.Expr())
}
