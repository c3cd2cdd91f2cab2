package engine_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// deltaQuery is a query, and one with the same answer that Prometheus' engine can give.
type deltaQuery struct{ ours, stock string }

// overDeltas puts rate, irate or increase of a metric, with a window in seconds, at each X of a form.
func overDeltas(form, function, metric string, window int, modifier string) deltaQuery {
	divisor := 1
	if function != "increase" {
		divisor = window
	}
	plain := strings.NewReplacer("anchored", "", "smoothed", "").Replace(modifier)
	ours := fmt.Sprintf(`%s({__name__=~%q}[%ds] %s)`, function, metric, window, modifier)
	stock := fmt.Sprintf(`(%s({__name__=~%q, __temporality__=""}[%ds] %s) or sum_over_time({__name__=~%[2]q, __temporality__="delta"}[%[3]ds] %[5]s) / %[6]d)`,
		function, metric, window, modifier, plain, divisor)
	if !strings.Contains(metric, "|") {
		ours = strings.Replace(ours, "=~", "=", 1)
	}
	return deltaQuery{strings.ReplaceAll(form, "X", ours), strings.ReplaceAll(form, "X", stock)}
}

// writeMixed gives 36 series of each metric a sample for most minutes in [from, to). Instance 0 sends totals, 1 deltas, and 2 both.
func (w *world) writeMixed(rng *rand.Rand, from, to int64) {
	for i := range 36 {
		b := labels.NewBuilder(labels.FromStrings("job", "api", "instance", fmt.Sprint(i%3), "code", fmt.Sprint(i/3)))
		holdsDeltas := i%3 == 1 || i%6 == 2
		if holdsDeltas {
			b.Set(delta.Label, delta.Value)
		}
		var floats []promql.FPoint
		var histograms []promql.HPoint
		for t := from; t < to; t += 60_000 {
			n := float64(t / 1000)
			h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 1}}}
			if holdsDeltas {
				n = float64(rng.IntN(9))
				h.CounterResetHint = histogram.GaugeType
				h.Schema = rng.Int32N(3)
				h.PositiveSpans[0].Offset = rng.Int32N(5)
			}
			h.Count, h.Sum, h.PositiveBuckets = n, n, []float64{n}
			if n > 0 {
				floats = append(floats, promql.FPoint{T: t, F: n})
				histograms = append(histograms, promql.HPoint{T: t, H: h})
			}
		}
		w.write(b.Set("__name__", "c_total").Labels(), floats...)
		if i < 6 && from%60_000 == 0 {
			w.writeBoth(b.Set("__name__", "h").Labels(), nil, histograms)
		}
	}
}

func TestRatesOfDeltasAreTheirSumsOnEveryPath(t *testing.T) {
	const minute, begin = 60_000, 1_800_000_000_000
	queries := []deltaQuery{
		overDeltas("X", "rate", "c_total", 300, ""),
		overDeltas("X", "irate", "c_total", 300, ""),
		overDeltas("sum by (instance) (X * 8)", "irate", "c_total", 3600, ""),
		overDeltas("histogram_count(X)", "irate", "h", 300, ""),
		overDeltas("sum(X)", "increase", "c_total", 45, ""),
		overDeltas("sum by (code) (X * 8 > 0.3)", "rate", "c_total", 300, "offset 2m"),
		overDeltas("sum without (instance, __temporality__) (X)", "rate", "c_total", 600, ""),
		overDeltas("sum by (instance) (X)", "rate", "c_total", 12*3600, ""),
		overDeltas("max(max_over_time(X[10m:1m]))", "rate", "c_total", 180, ""),
		overDeltas("sum(sin(X))", "increase", "c_total|none", 300, ""),
		overDeltas("sum by (instance) (X)", "increase", "c_total", 150, "anchored offset 1m"),
		overDeltas("X", "rate", "c_total", 150, "smoothed"),
		overDeltas("sum(X)", "increase", "c_total", 300, "anchored @ end()"),
		overDeltas("histogram_quantile(0.9, sum(X))", "rate", "h", 300, ""),
		overDeltas("histogram_quantile(0.5, X)", "rate", "h", 300, ""),
		overDeltas("histogram_count(X)", "increase", "h", 300, ""),
		overDeltas("histogram_sum(X)", "increase", "h", 300, "anchored"),
	}
	rng := rand.New(rand.NewPCG(1, 2))
	w := newWorld(t, small)
	g := w.gateway(engine.Config{})
	now := int64(begin + 120*minute)
	w.load(begin, `c_total{__temporality__="delta", job="api", instance="gone"} 5 3 9 1`)
	for _, sh := range w.shards {
		sh.RetireAll()
	}
	w.writeMixed(rng, begin, now)
	w.now.Store(now)
	requests := func(query string) []engine.Request {
		return []engine.Request{{Query: query, Start: now - 40*minute, End: now, Step: minute}, {Query: query, Start: now, End: now}}
	}
	for _, q := range queries {
		g.warm(requests(q.ours)[0])
	}
	for round := range 9 {
		w.writeMixed(rng, now-20*minute+int64(round)+1, now-17*minute) // late
		w.writeMixed(rng, now, now+3*minute)
		now += 5 * minute
		for _, sh := range w.shards {
			if round%3 > 0 {
				sh.RetireAll()
			}
			if round%2 == 1 {
				sh.Flush()
			}
		}
		w.now.Store(now)
		w.upkeep()
		for k, q := range queries {
			for i, req := range requests(q.ours) {
				want := w.expect(requests(q.stock)[i])
				require.NoError(t, want.Err)
				got := g.checkAgainst(req, want)
				if k == 0 && i == 0 {
					require.Equal(t, engine.PathSummary, got.Trace.Path)
				}
				req.Exact = true
				g.checkAgainst(req, want)
				req.EveryReplica = true
				g.checkAgainst(req, want)
			}
		}
	}
}

func TestResetsOfDeltasAreThoseOfTheirRunningTotals(t *testing.T) {
	const minute, begin = 60_000, 1_800_000_000_000
	w := newWorld(t, small)
	w.writeMixed(rand.New(rand.NewPCG(3, 4)), begin, begin+30*minute)
	w.now.Store(begin + 30*minute)
	var totals []*promql.Series
	for _, s := range w.data {
		total := &promql.Series{Metric: s.Metric, Floats: slices.Clone(s.Floats), Histograms: slices.Clone(s.Histograms)}
		for i := 1; i < len(s.Floats) && delta.Is(s.Metric); i++ {
			total.Floats[i].F += total.Floats[i-1].F
		}
		for i := 1; i < len(s.Histograms) && delta.Is(s.Metric); i++ {
			n := total.Histograms[i-1].H.Count
			total.Histograms[i-1].H = &histogram.FloatHistogram{Count: n, ZeroCount: n}
			n += s.Histograms[i].H.Count
			total.Histograms[i].H = &histogram.FloatHistogram{Count: n, ZeroCount: n}
		}
		totals = append(totals, total)
	}
	g := w.gateway(engine.Config{})
	for _, query := range []string{"sum(resets(c_total[5m]))", "resets(c_total[5m])", "resets(h[5m])"} {
		req := engine.Request{Query: query, Start: begin, End: begin + 40*minute, Step: minute}
		require.NotNil(t, g.checkAgainst(req, execute(stock(parser.Options{}), oracle.Queryable(totals), req)))
	}
	// Any other function sees the samples as they are.
	for _, query := range []string{"c_total", "delta(c_total[5m])"} {
		require.NotNil(t, g.check(engine.Request{Query: query, Start: begin, End: begin + 40*minute, Step: minute}))
	}
}

func TestACounterFunctionOverASubqueryOfDeltasWarns(t *testing.T) {
	const minute, begin = 60_000, 1_800_000_000_000
	w := newWorld(t, small)
	w.writeMixed(rand.New(rand.NewPCG(5, 6)), begin, begin+30*minute)
	w.now.Store(begin + 30*minute)
	g := w.gateway(engine.Config{})
	asStock := func(query string) deltaQuery { return deltaQuery{query, query} }
	for q, warns := range map[deltaQuery]bool{
		asStock("rate(c_total[5m:1m])"):                    true,
		asStock("irate(c_total[5m:1m])"):                   true,
		asStock("increase(sum(c_total * 2)[5m:])"):         true,
		asStock("resets(max_over_time(c_total[2m])[5m:])"): true,
		asStock(`rate(sum(c_total{instance="0"})[5m:1m])`): false,

		overDeltas("irate(sum(X)[5m:1m])", "increase", "c_total", 300, ""):   false,
		overDeltas("max_over_time(sum(X)[5m:])", "rate", "c_total", 300, ""): false,
	} {
		query := q.ours
		req := engine.Request{Query: query, Start: begin + 10*minute, End: begin + 30*minute, Step: minute}
		want := w.expect(engine.Request{Query: q.stock, Start: req.Start, End: req.End, Step: req.Step})
		for round := range 3 { // exact, from a summary, and cached
			req.Exact = round == 0
			if round == 1 {
				g.warm(req)
			}
			got, err := g.Query(t.Context(), req)
			require.NoError(t, err)
			if warns {
				require.Len(t, got.Warnings, 1, query)
				require.Contains(t, got.Warnings[0], "subquery of deltas")
				got.Warnings = nil
			}
			require.NoError(t, differs(query, got, nil, want), query)
		}
	}
}

func TestAMetricWithNoDeltasIsLookedUpOnceAMinute(t *testing.T) {
	const minute, begin = 60_000, 1_800_000_000_000
	w := newWorld(t, small)
	w.load(begin, `c_total{job="a"} 0+15x160`)
	w.now.Store(begin + 30*minute)
	lookups := &lookupCounter{world: w}
	g := w.gateway(engine.Config{Pool: lookups})
	ask := func(req engine.Request) (looksUp, warns bool) {
		req.Query = cmp.Or(req.Query, "rate(sum(c_total)[5m:])")
		req.End = w.now.Load()
		before := lookups.count.Load()
		got, err := g.Query(t.Context(), req)
		require.NoError(t, err)
		return lookups.count.Load() > before, len(got.Warnings) > 0
	}
	check := func(what string, req engine.Request, looksUp, warns bool) {
		lookedUp, warned := ask(req)
		require.Equal(t, looksUp, lookedUp, "the look-up: %s", what)
		require.Equal(t, warns, warned, "the warning: %s", what)
	}
	deltas := labels.FromStrings("__name__", "c_total", delta.Label, delta.Value)
	w.write(deltas, promql.FPoint{T: begin - 600*minute, F: 1})
	w.shardOf(deltas).RetireAll()

	check("a loaded rule", engine.Request{IgnoresWarnings: true}, false, false)
	check("the first query", engine.Request{}, true, false)
	w.now.Add(minute - 1000)
	check("another of that metric", engine.Request{Query: `increase(c_total{job="a"}[3m:])`}, false, false)
	check("one that reaches older deltas", engine.Request{Query: "rate(sum(c_total)[12h:])"}, true, true)

	w.write(deltas, promql.FPoint{T: begin + 29*minute, F: 1})
	check("an exact query", engine.Request{Exact: true}, true, true)
	w.now.Add(1000)
	check("a minute after the first", engine.Request{}, true, true)
}

// lookupCounter counts the look-ups that a gateway sends.
type lookupCounter struct {
	*world
	count atomic.Int64
}

func (c *lookupCounter) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if m == shardapi.LookupMethod {
		c.count.Add(1)
	}
	return c.world.Start(addr, m, req, offered, done)
}

// Each of two writers counts 1 a second, and one reports a millisecond after the other.
func TestIrateOfSeveralWritersDeltasIsTheirTrueRate(t *testing.T) {
	const minute, begin = 60_000, 1_800_000_000_000
	w := newWorld(t, small)
	for at := int64(begin); at < begin+5*minute; at += minute {
		w.write(labels.FromStrings("__name__", "c_total", delta.Label, delta.Value), promql.FPoint{T: at + 1, F: 60}, promql.FPoint{T: at + 2, F: 60})
	}
	w.now.Store(begin + 5*minute)
	at := func(query string) engine.Request {
		return engine.Request{Query: query, Start: begin + 5*minute, End: begin + 5*minute}
	}
	require.NotNil(t, w.gateway(engine.Config{}).checkAgainst(at("sum(irate(c_total[5m]))"), w.expect(at("vector(2)"))))
}
