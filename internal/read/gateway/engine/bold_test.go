package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// randomTower returns an aggregation over operations that it can be pushed under. Some make series collide.
func randomTower(r *rand.Rand) string {
	text := oracle.Pick(r, "g", "rate(c_total[1m])", "(c_total > 50)", `{__name__=~"g|g2"}`, "irate(c_total[1m] offset 47s)", "max_over_time(g[2m:20s])")
	for range 1 + r.IntN(3) {
		text = fmt.Sprintf(oracle.Pick(r,
			`label_replace(%s, "class", "${1}xx", "code", "(.)..")`, `label_replace(%s, "pod", "$1", "pod", "p(.)")`,
			`label_replace(%s, "pod", "$1", "job", "(j1)")`, `label_replace(%s, "class", "all", "", "")`, `label_join(%s, "class", "-", "job", "code")`,
			`(%s and on (pod) g > 9)`, `(%s unless on (job) max by (job) (g2) > 12)`, `(%s and on () vector(1))`, `(%s unless on (class) g)`,
			`(%s * on (pod) group_left (node) group by (pod, node) (meta))`, `(%s * on (pod) group_left (node) meta)`,
		), text)
	}
	return oracle.Pick(r, "sum", "min", "max", "count", "group") + oracle.Pick(r, " ", " by (job) ", " by (class) ", " by (node, code) ") + "(" + text + ")"
}

// randomSubquery returns a window function over a subquery of single series.
func randomSubquery(r *rand.Rand) string {
	inner := oracle.Pick(r, "g", "rate(c_total[1m])", "(g > 9)", "(-irate(c_total[1m]))", "timestamp(g)", "rate(g[1m])", "predict_linear(g[2m], 9)",
		"predict_linear(g[2m], 100 - time() % 100)",
		"last_over_time(g[20s])", "(g offset 10s)", `{__name__=~"g|g2"}`)
	window := oracle.Pick(r, "[3m:]", "[2m:45s]", "[10s:7s]", "[20s:1m]", "[90s:30s] offset 47s", "[1m:15s] offset -20s", "[2s:1ms]")
	return oracle.Pick(r, "", "sum by (job) ", "max ") + "(" + fmt.Sprintf(oracle.Pick(r,
		"max_over_time(%s)", "avg_over_time(%s)", "count_over_time(%s)", "last_over_time(%s)", "quantile_over_time(0.7, %s)",
		"quantile_over_time(7, %s)", "changes(%s)", "delta(%s)", "irate(%s)", "rate(%s)", "min_over_time(%s) > 3",
	), inner+window) + ")"
}

func TestWhatIsLeftToTheShardsGivesPrometheusAnswer(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(t, small), rand.New(rand.NewPCG(seed, 1))
			w.now.Store(noon)
			for _, s := range corpus.RandomSeries(r, noon-15*minute, noon) {
				w.write(s.Metric, s.Floats...)
			}
			g, pushed, nested := w.gateway(engine.Config{}), 0, 0
			for i := range 80 {
				req := engine.Request{Query: randomTower(r), Start: noon - 5*minute, End: noon, Step: oracle.Pick(r, 0, 15*second, 50*second)}
				if i%2 == 0 {
					req.Query = randomSubquery(r)
				}
				if strings.Contains(req.Query, ":1ms") {
					req.Start, req.Step = noon-12*second, second
				}
				switch res := g.check(req); {
				case res == nil:
				case i%2 == 0 && strings.Contains(res.Trace.Leaves[0].Expr, ":"):
					nested++
				case i%2 == 1 && strings.Contains(res.Trace.Leaves[0].Expr, " by ("):
					pushed++
				}
			}
			require.Greater(t, min(pushed, nested), 8)
		})
	}
}

func TestShardsReduceNativeHistogramsAndNothingElse(t *testing.T) {
	const native = `h{pod="a"} {{schema:1 count:3 sum:4 buckets:[1 0 2]}}+{{schema:1 count:5 sum:3 buckets:[1 0 4]}}x20`
	for more, onShards := range map[string]bool{
		`h{pod="b"} {{schema:0 count:1 sum:1 buckets:[1]}}+{{schema:0 count:2 sum:1 buckets:[2]}}x9 stale`: true,
		`h{pod="b"} 0+1x20`:           false,
		`h{pod="b",le="+Inf"} 0+1x20`: false,
	} {
		w := newWorld(t, small)
		w.now.Store(noon)
		w.load(noon-5*minute, native)
		w.load(noon-5*minute, more)
		for _, query := range []string{`histogram_quantile(0.9, rate(h[1m]))`, `max(histogram_fraction(0, 1.2, h)) * 100`} {
			res := w.gateway(engine.Config{}).check(engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second})
			require.Equal(t, onShards, strings.Contains(res.Trace.Leaves[0].Expr, "histogram_"), query)
		}
		res := w.gateway(engine.Config{}).check(engine.Request{Query: `sum(sum_over_time(h[1m:15s]))`, End: noon})
		require.Equal(t, "h", res.Trace.Leaves[0].Expr)
	}
}

func TestAParameterThatHoldsStillIsLeftToTheShards(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for _, line := range []string{`m{pod="a"} 1 7 3 9+2x20`, `m{pod="b"} 5-1x24`, `q 0.7x24`, `moving 0+0.03x24`, `changed _x14 0.5x3 0.25x6`} {
		w.load(noon-6*minute, line)
	}
	g := w.gateway(engine.Config{})
	for query, settles := range map[string]bool{
		`quantile_over_time(scalar(q), m[1m])`:                                                 true,
		`max(predict_linear(m[1m] offset 15s, -scalar(max(q)) * 3)) + rate(m[1m])`:             true,
		`quantile_over_time(scalar(q) * 2, m[1m]) + quantile_over_time((scalar(none)), m[2m])`: true,
		`quantile_over_time(scalar(quantile_over_time(scalar(q), q[1m])), m[1m])`:              true,
		`quantile_over_time(scalar(q)/3, m[1m]) + rate(m[1m])`:                                 false,
		`quantile_over_time(scalar(changed), m[1m]) or q`:                                      true,
		`scalar(sum(predict_linear(m[1m], scalar(changed))))`:                                  true,
		`quantile_over_time(scalar(changed), m[1m]) * scalar(q @ end())`:                       false,
		`max(predict_linear(m[1m], (-1) ^ 2 * 100 - (time() - 7) % 100))`:                      true,
		`predict_linear(m[1m], 30 / (time() % 60))`:                                            true,
		`avg_over_time(predict_linear(m[1m], time() % 99)[1m:20s] offset 7s)`:                  true,
		`predict_linear(m[1m] offset 15s, time() % 1000)`:                                      false,
		`quantile_over_time(scalar(moving), m[1m])`:                                            false,
		`max_over_time(quantile_over_time(scalar(q), m[1m])[1m:15s])`:                          false,
	} {
		req := engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second}
		raw := slices.ContainsFunc(g.check(req).Trace.Leaves, func(l engine.LeafTrace) bool { return l.Expr == "m[30s]" })
		require.Equal(t, settles, !raw, query)
		g.check(engine.Request{Query: query, End: noon})
	}
	req := engine.Request{Start: noon - 3*minute, End: noon, Step: 15 * second}
	for _, req.Query = range []string{`q`, `quantile_over_time(0.7, m[1m]) > 0`} {
		g.warm(req)
	}
	req.Query = `quantile_over_time(scalar(q), m[1m]) > 0`
	require.Equal(t, engine.PathSummary, g.check(req).Trace.Path)
}

func TestSummariesOfWhatIsLeftToTheShardsGivePrometheusAnswer(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, seen := newHistory(t, seed), map[string]int{}
			for i, p := range h.panels {
				p.query = randomTower(h.r)
				if i%2 == 0 {
					// summarize needs a subquery to have several steps at every time.
					p.query = strings.NewReplacer(":1ms", ":1s", "[10s:", "[30s:", "[20s:", "[2m:").Replace(randomSubquery(h.r))
				}
			}
			cached, uncached := h.gateway(engine.Config{}), h.gateway(engine.Config{NoCache: true})
			for range 12 {
				h.advance()
				pushed := h.replan()
				for _, p := range h.panels {
					h.compare(p, cached, uncached, pushed, seen)
				}
			}
			require.Positive(t, seen["summary"])
		})
	}
}
