package scan_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

const (
	epoch  = int64(1_800_000_000_000)
	minute = int64(60_000)
)

// fleet is some series, spread over shards.
type fleet struct {
	series []promql.Series
	shards []*storetest.Shard
}

func newFleet(t *testing.T, shards int) *fleet {
	f, s := &fleet{}, storetest.NewStore(t)
	for id := range shards {
		f.shards = append(f.shards, storetest.Open(t, s, cluster.ShardID(id)))
	}
	return f
}

func (f *fleet) add(shard int, s promql.Series) {
	f.series = append(f.series, s)
	oracle.Write(f.shards[shard], s)
}

func randomFleet(t *testing.T, r *rand.Rand, n int, span int64, mix oracle.Mix) *fleet {
	f := newFleet(t, 1+r.IntN(4))
	for i := range n {
		lset := labels.FromStrings("__name__", "m", "id", strconv.Itoa(i), "job", oracle.Pick(r, "a", "b", "c"), "zone", oracle.Pick(r, "x", "y", ""))
		f.add(r.IntN(len(f.shards)), oracle.Random(r, lset.WithoutEmpty(), epoch, epoch+span, mix))
	}
	if r.IntN(4) == 0 {
		f.shards[0].Flush()
	}
	return f
}

// answer scans each shard and merges the results, some of them packed or encoded.
func (f *fleet) answer(t *testing.T, r *rand.Rand, l *leaf.Leaf, g leaf.Grid) (oracle.Answer, error) {
	total := partial.New(l, g)
	for _, i := range r.Perm(len(f.shards)) {
		part := partial.New(l, g)
		if _, err := scan.Into(t.Context(), part, f.shards[i].Shard, l, g); err != nil {
			return oracle.Answer{}, err
		}
		if r.IntN(2) == 0 {
			part.Pack()
		}
		if r.IntN(2) == 0 {
			total.Merge(part)
		} else if err := total.MergeEncoded(part.Append(nil)); err != nil {
			t.Fatal(err)
		}
		if r.IntN(4) == 0 {
			total.Pack()
		}
	}
	res, err := total.Finish()
	expr, parseErr := parser.NewParser(parser.Options{}).ParseExpr(l.String())
	if parseErr != nil {
		t.Fatal(parseErr)
	}
	return oracle.Answer{Matrix: res.Matrix, Notes: oracle.Texts(partial.Locate(res.Notes, expr), l.String())}, err
}

// check compares with Prometheus' engine, after passing both answers through each of loosen.
func (f *fleet) check(t *testing.T, r *rand.Rand, l *leaf.Leaf, g leaf.Grid, tol oracle.Tolerance, loosen ...func(*oracle.Answer)) oracle.Answer {
	t.Helper()
	got, err := f.answer(t, r, l, g)
	want, wantErr := oracle.Query(f.series, l.String(), g, l.Reach)
	if fmt.Sprint(err) != fmt.Sprint(wantErr) {
		t.Fatalf("%s on %+v: got error %v, want %v", l, g, err, wantErr)
	}
	for _, f := range loosen {
		f(&got)
		f(&want)
	}
	if diff := oracle.Diff(got, want, tol); err == nil && diff != nil {
		t.Fatalf("%s on %+v: %v", l, g, diff)
	}
	return got
}

// seeds runs f for seeds from 0 on. A failure names its seed.
func seeds(t *testing.T, n uint64, f func(t *testing.T, r *rand.Rand)) {
	for seed := range n {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// leafOf completes l, in whose Series W stands for the window.
func leafOf(l leaf.Leaf) *leaf.Leaf {
	if l.Matchers == nil {
		l.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
	}
	keepsName := []string{"_", "last_over_time(_[W])", "first_over_time(_[W])", "_ > 5", "5 >= _", "_ != 0", "_ == 1", "_ <= 3", "500 < _"}
	l.DropName = !slices.Contains(keepsName, l.Series)
	l.Series = strings.Replace(l.Series, "W", model.Duration(l.Reach*1e6).String(), 1)
	return leaf.New(l)
}

func randomGrid(r *rand.Rand, span int64) leaf.Grid {
	start := epoch + r.Int64N(span)/1000*1000 + oracle.Pick[int64](r, 0, 0, 1, -1, 337)
	if r.IntN(4) == 0 {
		return leaf.Instant(start)
	}
	step := oracle.Pick(r, 1000, 15_000, minute, 7_001, span/5)
	return leaf.Grid{Start: start - span/4, Step: step, N: 2 + r.IntN(int(min(80, span/step)))}
}

func randomMix(r *rand.Rand) oracle.Mix {
	return oracle.Mix{Odd: r.IntN(2) == 0, Histograms: r.IntN(3) == 0, Custom: r.IntN(2) == 0}
}

func TestKernelsMatchPrometheus(t *testing.T) {
	bitForBit := []string{
		"_", "timestamp(_)", "irate(_[W])", "idelta(_[W])", "delta(_[W])", "resets(_[W])", "changes(_[W])",
		"last_over_time(_[W])", "first_over_time(_[W])", "present_over_time(_[W])", "count_over_time(_[W])",
		"min_over_time(_[W])", "max_over_time(_[W])", "quantile_over_time(0.9, _[W])", "quantile_over_time(0, _[W])",
		"quantile_over_time(1.5, _[W])", "-_", "_ + 2", "2 - _", "_ - 2", "_ * 8", "-1 * _", "_ / 4", "4 / _", "_ / 0", "_ % 7", "7 % _",
		"_ ^ 2", "1.1 ^ _", "_ atan2 3", "_ > 5", "5 >= _", "_ != 0", "_ == 1", "_ <= 3", "500 < _", "_ >= bool 1", "1 > bool _",
		"abs(_)", "ceil(_)", "floor(_)", "sqrt(_)", "exp(_)", "ln(_)", "log2(_)", "log10(_)", "round(_)", "round(_, 0.5)", "sgn(_)",
		"sin(_)", "clamp(_, 0, 9)", "clamp(_, 9, 0)", "clamp_min(_, 1)", "clamp_max(_, NaN)", "(irate(_[W]) * 8) > 0",
		"histogram_count(_)", "histogram_stddev(_ * 2)", "timestamp(-_)",
		"rate(_[W])", "increase(_[W])", "1 - rate(_[W])",
		"stddev_over_time(_[W])", "stdvar_over_time(_[W])", "deriv(_[W])", "predict_linear(_[W], 600)", "predict_linear(_[W], -7)",
	}
	summed := []string{"sum_over_time(_[W])", "avg_over_time(_[W])"}
	seeds(t, seedCount(24), func(t *testing.T, r *rand.Rand) {
		span := oracle.Pick(r, 10*minute, 60*minute, 600*minute)
		f := randomFleet(t, r, 5, span, randomMix(r))
		for i, series := range slices.Concat(bitForBit, summed, summed, summed) {
			var tol oracle.Tolerance
			if i >= len(bitForBit) {
				tol = oracle.Tolerance{Relative: 1e-10, Absolute: 1e-9}
			}
			reach := oracle.Pick(r, minute, 5*minute, 20_500, span/10, span/2)
			f.check(t, r, leafOf(leaf.Leaf{Series: series, Reach: reach}), randomGrid(r, span), tol)
		}
	})
}

// A rate that is off in its last bit would change what floor or == make of it.
func TestRatesOfCountersAreBitForBit(t *testing.T) {
	seeds(t, seedCount(8), func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 1)
		for i := range 6 {
			s := promql.Series{Metric: labels.FromStrings("__name__", "m", "id", strconv.Itoa(i))}
			interval, v := oracle.Pick[int64](r, 4000, 10_000, 15_000), 0.0
			for at := epoch + r.Int64N(60)*1000; at < epoch+10*minute; at += interval + oracle.Pick[int64](r, 0, 0, 0, 1000, 3) {
				v += r.Float64() * 10
				if r.IntN(30) == 0 {
					v = r.Float64()
				}
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: v})
			}
			f.add(0, s)
		}
		for _, series := range []string{"rate(_[W])", "increase(_[W])"} {
			l := leafOf(leaf.Leaf{Series: series, Reach: oracle.Pick(r, 30_000, minute, 5*minute)})
			f.check(t, r, l, leaf.Grid{Start: epoch, Step: 1000, N: 700}, oracle.Tolerance{})
		}
	})
}

func randomAggregation(r *rand.Rand, op leaf.Op) leaf.Leaf {
	l := leaf.Leaf{
		Op: op, Series: oracle.Pick(r, "_", "_", "rate(_[W])", "_ > 5"), Reach: oracle.Pick(r, minute, 5*minute),
		Grouping: oracle.Pick(r, nil, []string{"job"}, []string{"zone", "job", "__name__"}),
	}
	switch op {
	case leaf.Distinct:
		l.Of = oracle.Pick(r, []string{"zone"}, []string{"id"}, []string{"zone", "job"})
		return l
	case leaf.Quantile:
		l.Param = oracle.Pick(r, 0, 0.5, 0.9, 0.99, 1, -1, 2, math.NaN())
	case leaf.TopK, leaf.BottomK:
		l.Param = oracle.Pick(r, 1, 1, 2.5, 3, 100, 0)
	}
	if r.IntN(4) == 0 {
		l.Grouping, l.Without = []string{"id"}, true
	}
	return l
}

func TestAggregationsMatchPrometheus(t *testing.T) {
	seeds(t, seedCount(24), func(t *testing.T, r *rand.Rand) {
		mix := randomMix(r)
		f := randomFleet(t, r, 2+r.IntN(18), 20*minute, mix)
		for range 3 {
			for op := leaf.Sum; op <= leaf.Distinct; op++ {
				var loosen []func(*oracle.Answer)
				if op == leaf.TopK || op == leaf.BottomK {
					loosen = append(loosen, forgetWhoTied)
				}
				if mix.Histograms && mix.Custom {
					loosen = append(loosen, forgetOrderDependentNotes)
				}
				f.check(t, r, leafOf(randomAggregation(r, op)), randomGrid(r, 20*minute), oracle.Tolerance{Relative: 1e-10, Absolute: 1e-9}, loosen...)
			}
		}
	})
}

// forgetWhoTied keeps each step's values in order, since Prometheus breaks ties as its heap falls.
func forgetWhoTied(a *oracle.Answer) {
	var all promql.Series
	for _, s := range a.Matrix {
		all.Floats = append(all.Floats, s.Floats...)
	}
	slices.SortFunc(all.Floats, func(a, b promql.FPoint) int {
		return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.F, b.F))
	})
	a.Matrix = promql.Matrix{all}
}

// forgetOrderDependentNotes is for groups with more than one fault. Prometheus reports only the
// first that it meets, so of these only the fact of a warning is kept.
func forgetOrderDependentNotes(a *oracle.Answer) {
	warned := false
	a.Notes = slices.DeleteFunc(a.Notes, func(text string) bool {
		mixed := strings.Contains(text, " a mix of ")
		warned = warned || mixed
		return mixed || strings.Contains(text, "reconciled during aggregation")
	})
	a.Notes = append(a.Notes, fmt.Sprint("warned of a mix: ", warned))
}

func floats(values []float64, lset ...string) promql.Series {
	s := promql.Series{Metric: labels.FromStrings(lset...)}
	for i, v := range values {
		s.Floats = append(s.Floats, promql.FPoint{T: epoch + int64(i)*15_000, F: v})
	}
	return s
}

func TestExtremeValuesSurviveMerging(t *testing.T) {
	const big = math.MaxFloat64 / 1.5
	for name, values := range map[string][]float64{
		"cancellation":    {2, 1e100, 8, -1e100},
		"overflow":        {big, big, big, 1},
		"overflow by inf": {big, big, math.Inf(-1)},
		"both infinities": {math.Inf(1), 3, math.Inf(-1)},
		"small spread":    {1e9 + 1, 1e9 + 2, 1e9 + 4},
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, 4, func(t *testing.T, r *rand.Rand) {
				f, tol := newFleet(t, 3), oracle.Tolerance{Relative: 1e-6}
				for i, v := range values {
					f.add(r.IntN(3), floats([]float64{v}, "__name__", "m", "id", strconv.Itoa(i)))
				}
				f.add(0, floats(values, "__name__", "n"))
				for _, op := range []leaf.Op{leaf.Avg, leaf.Sum, leaf.Stdvar} {
					// With overflow, Prometheus' own sum and variance depend on the order of series.
					if op == leaf.Avg || values[0] != big {
						f.check(t, r, leafOf(leaf.Leaf{Op: op, Series: "_", Reach: minute}), leaf.Instant(epoch), tol)
					}
				}
				n := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "n")}
				for _, series := range []string{"sum_over_time(_[W])", "avg_over_time(_[W])", "stdvar_over_time(_[W])"} {
					f.check(t, r, leafOf(leaf.Leaf{Matchers: n, Series: series, Reach: minute}), leaf.Grid{Start: epoch, Step: 15_000, N: 9}, tol)
					f.check(t, r, leafOf(leaf.Leaf{Matchers: n, Series: series, Reach: 600 * minute}), leaf.Instant(epoch+minute), tol)
				}
			})
		})
	}
}

func TestNoValidResultIsNotMergedAsNoData(t *testing.T) {
	seeds(t, 8, func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 2)
		f.add(0, floats([]float64{1}, "__name__", "m", "id", "float"))
		f.add(0, promql.Series{
			Metric:     labels.FromStrings("__name__", "m", "id", "histogram"),
			Histograms: []promql.HPoint{{T: epoch, H: &histogram.FloatHistogram{Count: 2, ZeroCount: 2}}},
		})
		f.add(1, floats([]float64{4}, "__name__", "m", "id", "other"))
		got := f.check(t, r, leafOf(leaf.Leaf{Op: leaf.Sum, Series: "_", Reach: minute}), leaf.Instant(epoch), oracle.Tolerance{})
		if len(got.Matrix) != 0 || len(got.Notes) != 1 {
			t.Fatalf("got %+v, want no series and one warning", got)
		}
	})
}

func TestSeriesThatLoseTheirNamesCollideOnlyWhereTheyMeet(t *testing.T) {
	seeds(t, 8, func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 2)
		f.add(0, floats([]float64{1, 2, partial.Absent(), partial.Absent(), 9}, "__name__", "a", "job", "j"))
		f.add(r.IntN(2), floats([]float64{partial.Absent(), partial.Absent(), 3, 4, 5}, "__name__", "b", "job", "j"))
		l := leafOf(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "j")}, Series: "-_", Reach: minute})
		if got := f.check(t, r, l, leaf.Grid{Start: epoch, Step: 15_000, N: 4}, oracle.Tolerance{}); len(got.Matrix) != 1 {
			t.Fatalf("got %v, want one joined series", got.Matrix)
		}
		meeting := leaf.Grid{Start: epoch, Step: 15_000, N: 5}
		f.check(t, r, l, meeting, oracle.Tolerance{})
		if _, err := f.answer(t, r, l, meeting); !errors.Is(err, partial.ErrSameLabelset) {
			t.Fatalf("got %v, want a collision", err)
		}
	})
}

func TestScanReportsItsCostAndStopsWhenCancelled(t *testing.T) {
	f := newFleet(t, 1)
	f.add(0, floats([]float64{1, 2, 3}, "__name__", "m", "id", "1"))
	f.add(0, floats([]float64{1, 2}, "__name__", "m", "id", "2"))
	l, g := leafOf(leaf.Leaf{Series: "rate(_[W])", Reach: minute}), leaf.Instant(epoch+30_000)
	ctx, cancel := context.WithCancel(t.Context())
	if cost, err := scan.Into(ctx, partial.New(l, g), f.shards[0].Shard, l, g); err != nil || cost != (scan.Cost{Series: 2, Samples: 5}) {
		t.Fatalf("got %+v, %v", cost, err)
	}
	cancel()
	if _, err := scan.Into(ctx, partial.New(l, g), f.shards[0].Shard, l, g); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v after cancelling", err)
	}
}

var moreSeeds = flag.Uint64("seeds", 0, "run each random test with this many seeds")

func seedCount(usual uint64) uint64 { return cmp.Or(*moreSeeds, suite.Size((usual+3)/4, usual)) }

func TestMeanOfHistogramsSurvivesOverflow(t *testing.T) {
	seeds(t, 6, func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 2)
		for i, n := range []float64{3, 1e308, 1.5e308, 1.2e308} {
			h := &histogram.FloatHistogram{Count: n, Sum: n, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{n}}
			f.add(r.IntN(2), promql.Series{Metric: labels.FromStrings("__name__", "m", "id", strconv.Itoa(i)), Histograms: []promql.HPoint{{T: epoch, H: h}}})
		}
		f.check(t, r, leafOf(leaf.Leaf{Op: leaf.Avg, Series: "_", Reach: minute}), leaf.Instant(epoch), oracle.Tolerance{Relative: 1e-12})
	})
}

// Long windows with few steps come from the store's block headers, and steps far apart from one
// load each.
func TestLongWindowsAndDistantStepsMatchPrometheus(t *testing.T) {
	const span = 24 * 60 * minute
	seeds(t, seedCount(16), func(t *testing.T, r *rand.Rand) {
		f := randomFleet(t, r, 6, span, randomMix(r))
		f.shards[0].Flush()
		for _, function := range []string{
			"rate", "increase", "delta", "irate", "first_over_time", "last_over_time", "count_over_time", "sum_over_time",
			"avg_over_time", "min_over_time", "max_over_time",
		} {
			for _, reach := range []int64{span, span / 6, 20 * minute} {
				g := leaf.Grid{Start: epoch + r.Int64N(span), Step: span / 5, N: 1 + r.IntN(4)}
				var tol oracle.Tolerance
				if function == "sum_over_time" || function == "avg_over_time" {
					tol = oracle.Tolerance{Relative: 1e-10, Absolute: 1e-9}
				}
				f.check(t, r, leafOf(leaf.Leaf{Series: function + "(_[W])", Reach: reach}), g, tol)
			}
		}
	})
}

func TestRateDoubtsEachMetricThatIsNotNamedAsACounter(t *testing.T) {
	f := newFleet(t, 1)
	for _, name := range []string{"a", "b_total", "c", "d_bucket"} {
		f.add(0, floats([]float64{1, 2}, "__name__", name, "id", name, "job", "j"))
	}
	f.add(0, floats([]float64{1}, "__name__", "too_short", "job", "j"))
	l := leafOf(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "j")}, Series: "rate(_[W])", Reach: minute})
	if got := f.check(t, rand.New(rand.NewPCG(1, 1)), l, leaf.Instant(epoch+20_000), oracle.Tolerance{}); len(got.Notes) != 2 {
		t.Fatalf("got %q, want infos about a and c", got.Notes)
	}
}
