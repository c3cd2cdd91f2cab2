package scan_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

const anHour = 60 * minute

func metricM() []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
}

// longTargets live for up to 70 hours.
func longTargets(r *rand.Rand) (targets []*target) {
	for i := range 8 {
		g := newTarget(r, i)
		g.interval = oracle.Pick(r, minute, minute, 2*minute)
		g.uptime = oracle.Pick(r, 0, 0, 20)
		g.next = epoch + r.Int64N(2)*r.Int64N(20*anHour)
		g.until = g.next + r.Int64N(70*anHour)
		for k := range g.series {
			s := &g.series[k]
			s.until = g.until
			if s.from != 0 {
				s.from = epoch + r.Int64N(30*anHour)
				s.until = s.from + r.Int64N(30*anHour)
			}
		}
		targets = append(targets, g)
	}
	return targets
}

func longLeaf(r *rand.Rand) *leaf.Leaf {
	return leafOf(leaf.Leaf{Reach: oracle.Pick(r, 3*anHour, 12*anHour+1, 24*anHour, 40*anHour), Series: oracle.Pick(r,
		"rate(_[W])", "increase(_[W])", "increase(_[W])", "delta(_[W])", "count_over_time(_[W])", "first_over_time(_[W])",
		"min_over_time(_[W])", "max_over_time(_[W])", "sum_over_time(_[W])", "avg_over_time(_[W])")})
}

// loadedSeries reads every sample by way of Load, which uses no totals.
func loadedSeries(t *testing.T, sh *store.Shard) (all []promql.Series) {
	series, err := sh.Select(nil, metricM(), 0, math.MaxInt64)
	require.NoError(t, err)
	for _, s := range series {
		var got store.Samples
		require.NoError(t, sh.Load(s, 0, math.MaxInt64, &got))
		out := promql.Series{Metric: sh.Labels(s)}
		for i, at := range got.T {
			if len(got.H) > 0 && got.H[i] != nil {
				out.Histograms = append(out.Histograms, promql.HPoint{T: at, H: got.H[i].Copy()})
			} else {
				out.Floats = append(out.Floats, promql.FPoint{T: at, F: got.V[i]})
			}
		}
		all = append(all, out)
	}
	return all
}

// compareWithInner checks a runner that keeps the middle of its window against one that reads each series alone.
func compareWithInner(t *testing.T, sh *store.Shard, l *leaf.Leaf, inner *store.Inner, at int64) {
	program, err := kernel.Compile(l)
	require.NoError(t, err)
	series, err := sh.Selection(metricM(), at-l.Reach+1, at).ForOneRead(nil).Next(nil, math.MaxInt)
	require.NoError(t, err)
	kept, alone := program.Runner(), program.Runner()
	defer kept.Release()
	defer alone.Release()
	kept.Inner = inner
	kept.KeepsEdge = at%4 != 0
	require.NoError(t, kept.EvalEach(sh, series, leaf.Instant(at), func(i int, got *partial.Steps) {
		want, err := alone.Eval(sh, series[i], got.Grid)
		require.NoError(t, err)
		if bitsOf(want, got.Grid)[0] != bitsOf(got, got.Grid)[0] {
			require.True(t, addsUp(l), "%s of %s: got %v, want %v", l, sh.Labels(series[i]), got.V, want.V)
			require.InEpsilon(t, want.V[0], got.V[0], 1e-12, "%s of %s", l, sh.Labels(series[i]))
		}
	}))
}

// addsUp reports whether the last bits of a result depend on the order of a sum.
func addsUp(l *leaf.Leaf) bool {
	return strings.HasPrefix(l.Series, "sum") || strings.HasPrefix(l.Series, "avg")
}

// changeFiles does to a shard whatever gives it other files.
func changeFiles(t *testing.T, r *rand.Rand, sh *storetest.Shard, bucket *storetest.Bucket, now int64) {
	switch roll := r.IntN(300); {
	case roll < 8:
		sh.Flush()
		require.NoError(t, sh.Compact())
	case roll == 8:
		from := epoch + r.Int64N(now-epoch+1)
		ids := labels.MustNewMatcher(labels.MatchRegexp, "id", strconv.Itoa(r.IntN(8))+"/[0-2]")
		sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{{ids}}, MinT: from, MaxT: from + r.Int64N(3*anHour)}).Append(nil))
	case roll < 11 && bucket != nil:
		sh.Offload(bucket, now-3*anHour)
	}
}

// The targets have resets, stale markers, NaN, missed scrapes, late samples, churn and histograms.
func TestLongWindowsAgreeWithPrometheus(t *testing.T) {
	seeds(t, uint64(suite.Size(4, 16)), func(t *testing.T, r *rand.Rand) {
		sh, targets := storetest.New(t), longTargets(r)
		bucket := oracle.Pick(r, nil, new(storetest.Bucket))
		counter := leafOf(leaf.Leaf{Series: "increase(_[W])", Reach: 5 * anHour})
		sliding := map[*leaf.Leaf]*store.Inner{counter: {}, longLeaf(r): {}, longLeaf(r): {}}
		firstFile := epoch + r.Int64N(2)*20*anHour // A long one has totals from the start.
		for now := epoch; now < epoch+50*anHour; now += 10 * minute {
			sh.Write(func(b *batch.Builder) {
				for _, g := range targets {
					for g.next < now {
						g.scrape(r, b)
					}
					g.send(r, b)
				}
			})
			sh.Sweep(0)
			if now < firstFile {
				continue
			}
			changeFiles(t, r, sh, bucket, now)
			first, second := now-r.Int64N(10*minute), now-r.Int64N(5*minute)
			for l, inner := range sliding {
				compareWithInner(t, sh.Shard, l, inner, first)
				compareWithInner(t, sh.Shard, l, inner, second)
			}
			if r.IntN(30) != 0 {
				continue
			}
			f := &fleet{series: loadedSeries(t, sh.Shard), shards: []*storetest.Shard{sh}}
			for range 10 {
				l, g := longLeaf(r), leaf.Grid{Step: oracle.Pick(r, minute, 45*minute), N: oracle.Pick(r, 1, 1, 2, 7)}
				g.Start = now - int64(g.N-1)*g.Step - r.Int64N(2)*r.Int64N(now-epoch+1) + r.Int64N(5000)
				var tolerance oracle.Tolerance
				if addsUp(l) {
					tolerance.Relative = 1e-12
				}
				f.check(t, r, l, g, tolerance, func(a *oracle.Answer) { a.Notes = nil })
			}
		}
	})
}

func TestALongWindowFetchesOnlyItsEdgeFromTheBucket(t *testing.T) {
	sh, bucket := storetest.New(t), new(storetest.Bucket)
	for at := epoch; at < epoch+48*anHour; at += anHour {
		sh.Write(func(b *batch.Builder) {
			for i := range 4 { // Three are siblings, and one is alone.
				ref := b.Define(labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i/3), "id", strconv.Itoa(i)))
				for t := at; t < at+anHour; t += minute {
					b.Float(ref, t, float64((t-epoch)/minute%1000*int64(i)))
				}
			}
		})
	}
	f := &fleet{series: loadedSeries(t, sh.Shard), shards: []*storetest.Shard{sh}}
	sh.Offload(bucket, epoch+49*anHour)
	require.Positive(t, sh.Remote().Usage().Samples)
	r, end := suite.Rand(t), leaf.Instant(epoch+50*anHour)
	ignoreNotes := func(a *oracle.Answer) { a.Notes = nil }

	requests := bucket.Requests()
	for _, series := range []string{"increase(_[W])", "max_over_time(_[W])", "avg_over_time(_[W])"} {
		l := leafOf(leaf.Leaf{Series: series, Reach: 72 * anHour})
		f.check(t, r, l, end, oracle.Tolerance{}, ignoreNotes)
		cost, err := scan.Into(t.Context(), partial.New(l, end), sh.Shard, l, end)
		require.NoError(t, err)
		require.Equal(t, scan.Cost{Series: 4, Samples: 4}, cost)
	}
	require.Equal(t, requests, bucket.Requests())

	f.check(t, r, leafOf(leaf.Leaf{Series: "increase(_[W])", Reach: 30 * anHour}), end, oracle.Tolerance{}, ignoreNotes)
	require.Greater(t, bucket.Requests(), requests)
}

func TestManyResetsAreAddedUpOnlyAmongWholeNumbers(t *testing.T) {
	sh := storetest.New(t)
	for at := epoch; at < epoch+30*anHour; at += anHour {
		sh.Write(func(b *batch.Builder) {
			for i, unit := range append([]float64{0.1, 1 << 46}, slices.Repeat([]float64{1}, 200)...) {
				ref := b.Define(labels.FromStrings("__name__", "m", "id", strconv.Itoa(i)))
				if i > 2 && at >= epoch+20*anHour { // Their sums in the first file then no longer do.
					unit = 1 / float64(i)
				}
				for t := at; t < at+anHour; t += minute {
					n := (t - epoch) / minute
					b.Float(ref, t, float64(n%17*(n/17+3))*unit)
				}
			}
		})
		if at == epoch+19*anHour {
			sh.Flush()
		}
	}
	f := &fleet{series: loadedSeries(t, sh.Shard), shards: []*storetest.Shard{sh}}
	l, end := leafOf(leaf.Leaf{Series: "increase(_[W])", Reach: 40 * anHour}), leaf.Instant(epoch+30*anHour)
	f.check(t, suite.Rand(t), l, end, oracle.Tolerance{}, func(a *oracle.Answer) { a.Notes = nil })

	whole := *l
	whole.Matchers = append(metricM(), labels.MustNewMatcher(labels.MatchEqual, "id", "2"))
	l = leaf.New(whole)
	cost, err := scan.Into(t.Context(), partial.New(l, end), sh.Shard, l, end)
	require.NoError(t, err)
	require.EqualValues(t, 10*60, cost.Samples, "only those in memory")
}

func TestAKeptMiddleFollowsTheFiles(t *testing.T) {
	sh, inner := storetest.New(t), new(store.Inner)
	write := func(from, to int64, value float64) {
		sh.Write(func(b *batch.Builder) {
			for id := range 2 {
				ref := b.Define(labels.FromStrings("__name__", "m", "id", strconv.Itoa(id)))
				for at := from; at < to; at += minute {
					b.Float(ref, at, value)
				}
			}
		})
	}
	l := leafOf(leaf.Leaf{Series: "count_over_time(_[W])", Reach: 20 * anHour})
	write(epoch, epoch+10*anHour, 1)
	for _, change := range []func(){
		func() {},
		func() { write(epoch+20*anHour, epoch+21*anHour, 2) },
		func() {
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{metricM()}, MinT: epoch + 6*anHour, MaxT: epoch + 7*anHour}).Append(nil))
		},
		func() { write(epoch+15*anHour, epoch+16*anHour, 3) },
	} {
		change()
		compareWithInner(t, sh.Shard, l, inner, epoch+24*anHour+1)
		sh.Flush()
		compareWithInner(t, sh.Shard, l, inner, epoch+24*anHour+1)
		require.Positive(t, inner.Bytes())
	}
}
