package partial

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

var draws = map[string]func(r *rand.Rand) float64{
	"pareto":      func(r *rand.Rand) float64 { return math.Pow(r.Float64(), -5) },
	"lognormal":   func(r *rand.Rand) float64 { return math.Exp(r.NormFloat64()) },
	"vast":        func(r *rand.Rand) float64 { return math.Exp(r.NormFloat64() * 40) },
	"cauchy":      func(r *rand.Rand) float64 { return r.NormFloat64() / r.NormFloat64() },
	"negative":    func(r *rand.Rand) float64 { return -r.ExpFloat64() },
	"start times": func(r *rand.Rand) float64 { return 1.79e9 + float64(r.IntN(600_000)) },
	"cell edges": func(r *rand.Rand) float64 {
		return valueOf(keyOf(1) + (r.Int64N(9000)-4000)*cellSize + r.Int64N(3) - 1)
	},
	"clusters": func(r *rand.Rand) float64 { return oracle.Pick(r, 1, 99.95+r.Float64()/100, 1e9, 1e4*r.ExpFloat64()) },
	"odd": func(r *rand.Rand) float64 {
		return oracle.Pick(r, 0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), r.NormFloat64(), r.NormFloat64(), r.NormFloat64())
	},
}

func drawn(r *rand.Rand, n int, draw func(*rand.Rand) float64) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = draw(r)
	}
	return values
}

func sketchOf(t *testing.T, r *rand.Rand, values []float64) *Table {
	return scatter(t, r, sketching(leafOf(leaf.Quantile), 0), leaf.Instant(0), instants(values))
}

func quantileOf(src *Table, q float64) (v, bound float64, err error) {
	table := New(sketching(src.leaf, q), src.grid)
	table.Merge(src)
	res, err := table.Finish()
	if err != nil {
		return 0, 0, err
	}
	return res.Matrix[0].Floats[0].F, res.ErrorBound, nil
}

// rankError is how far v is from being the q-quantile, as a share of the values.
func rankError(q, v float64, sorted []float64) float64 {
	below := sort.Search(len(sorted), func(i int) bool { return cmp.Compare(sorted[i], v) >= 0 })
	through := sort.Search(len(sorted), func(i int) bool { return cmp.Compare(sorted[i], v) > 0 })
	n := float64(len(sorted))
	return max(float64(below)/n-q, q-float64(through)/n, 0)
}

func TestQuantileSketchKeepsItsBoundInValueAndInRank(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seeds(t, 3, func(t *testing.T, r *rand.Rand) {
				values := drawn(r, 10*maxExactValues, draw)
				if r.IntN(3) == 0 { // Each shard then has its own range of values.
					slices.Sort(values)
				}
				table := sketchOf(t, r, values)
				slices.Sort(values)
				finite := slices.DeleteFunc(slices.Clone(values), func(x float64) bool { return math.IsNaN(x - x) })
				sketched, refused := 0, 0
				for i := range 201 {
					q := float64(i) / 200
					got, bound, err := quantileOf(table, q)
					if errors.Is(err, ErrBound) {
						refused++
						continue
					}
					want := SortedQuantile(q, values)
					require.True(t, oracle.Tolerance{Relative: bound}.Same(got, want), "q=%v: got %v within %v, want %v", q, got, bound, want)
					if bound == 0 {
						continue
					}
					sketched++
					require.Equal(t, QuantileBound, bound)
					require.True(t, q > 0 && q < 1, "the ends are exact")
					require.LessOrEqual(t, rankError(q, got, values), QuantileBound, "q=%v", q)
					require.True(t, finite[0] <= got && got <= finite[len(finite)-1], "q=%v: %v is outside the inputs", q, got)
				}
				require.Positive(t, sketched)
				require.LessOrEqual(t, refused, 1, "at most one quantile lies across zero")
			})
		})
	}
}

func TestQuantileOfFewDistinctValuesIsExactAndSmall(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, distinct := range []int{1, 2, 300, maxExactValues} {
		values := drawn(r, 100_000, func(r *rand.Rand) float64 { return 99.95 + float64(r.IntN(distinct))/7 })
		table := sketchOf(t, r, values)
		table.Pack()
		require.Less(t, len(table.Append(nil)), 50+12*distinct)
		slices.Sort(values)
		for _, q := range []float64{0, 0.123, 0.5, 0.99, 1} {
			got, bound, err := quantileOf(table, q)
			require.NoError(t, err)
			require.Zero(t, bound)
			require.Equal(t, SortedQuantile(q, values), got)
		}
	}
}

func TestQuantileSketchStaysSmall(t *testing.T) {
	r, l := rand.New(rand.NewPCG(1, 1)), sketching(leafOf(leaf.Quantile), 0.5)
	for _, name := range []string{"lognormal", "start times", "clusters"} {
		values := drawn(r, 200_000, draws[name])
		for _, order := range []func([]float64){func([]float64) {}, slices.Sort[[]float64], slices.Reverse[[]float64]} {
			order(values)
			table := tableOf(l, leaf.Instant(0), instants(values))
			require.Less(t, table.Bytes(), 128<<10, name)
			table.Pack()
			require.Less(t, table.Bytes(), 8<<10, name)
		}
	}
}

func TestQuantileSketchRefusesWhatItCannotBound(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	values := drawn(r, 4*maxExactValues, func(r *rand.Rand) float64 { return math.Exp(10 * r.Float64()) })
	for _, x := range values {
		values = append(values, -1.001*x)
	}
	table := tableOf(sketching(leafOf(leaf.Quantile), 0.5), leaf.Instant(0), instants(values))
	table.Pack()
	_, err := table.Finish()
	require.ErrorIs(t, err, ErrBound, "a median across zero")

	for name, scale := range map[string]float64{"subnormal": 1e-318, "largest": math.MaxFloat64} {
		values := drawn(r, 4*maxExactValues, func(r *rand.Rand) float64 { return scale * r.Float64() })
		table := sketchOf(t, r, values)
		slices.Sort(values)
		for _, q := range []float64{0.001, 0.5, 0.999} {
			if got, bound, err := quantileOf(table, q); !errors.Is(err, ErrBound) {
				require.InDelta(t, 1, got/SortedQuantile(q, values), bound, name)
			}
		}
	}
}

func TestTallyGivesTheExactQuantileOrKnowsThatItMissed(t *testing.T) {
	for name, draw := range draws {
		r, missed := rand.New(rand.NewPCG(1, 2)), 0
		for range 200 {
			values, q := drawn(r, 1+r.IntN(300), draw), oracle.Pick(r, 0, 1, 0.5, r.Float64(), r.Float64())
			known := 1 + r.IntN(len(values))
			known = oracle.Pick(r, known, len(values))
			band := BandAround(q, r.Float64()/20, slices.Clone(values[:known]))
			var all Tally
			for part := range slices.Chunk(values, 1+r.IntN(100)) {
				var one Tally
				one.Add(band, append(slices.Clone(part), Absent()))
				all.Merge(&one)
			}
			got, ok := all.Quantile(band, q)
			if !ok {
				require.Less(t, known, len(values), "%s: a band misses the quantile that it was made for", name)
				missed++
				continue
			}
			require.True(t, oracle.Tolerance{}.Same(got, Quantile(q, values)), "%s, q=%v: got %v", name, q, got)
		}
		require.Positive(t, missed, name)
	}
}

func BenchmarkSketch(b *testing.B) {
	l := sketching(leafOf(leaf.Quantile), 0.5)
	for _, name := range []string{"lognormal", "start times"} {
		inputs := instants(drawn(rand.New(rand.NewPCG(1, 1)), 20_000, draws[name]))
		b.Run(name, func(b *testing.B) {
			var table *Table
			for b.Loop() {
				table = tableOf(l, leaf.Instant(0), inputs)
				table.Pack()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(inputs)), "ns/value")
			b.ReportMetric(float64(table.Bytes()), "B/step")
		})
	}
}

// BenchmarkSift is a node's work for the values of a census and of a tally, where each series is in another group than the last.
func BenchmarkSift(b *testing.B) {
	r, g, l := rand.New(rand.NewPCG(1, 1)), leaf.Grid{Step: 10, N: 240}, quantileByZone(0.5)
	steps := make([]Steps, 101)
	for i := range steps {
		steps[i] = Steps{Grid: g, V: drawn(r, g.N, (*rand.Rand).Float64)}
	}
	for name, s := range map[string]*Sieve{"census": {round: censusRound}, "tally": {round: tallyRound}} {
		band, groups := []float64{0.49, 0.51}, make([]labels.Labels, 200)
		s.bands = map[uint64][]float64{}
		if s.round == censusRound {
			band = []float64{0.35, 0.65}
		}
		for i := range groups {
			groups[i] = labels.FromStrings("zone", strconv.Itoa(i))
			s.bands[groups[i].Hash()] = slices.Repeat(band, g.N)
		}
		b.Run(name, func(b *testing.B) {
			const series = 40_000
			for b.Loop() {
				table := New(l, g).Sift(s)
				for i := range series {
					table.Add(table.Group(groups[i%len(groups)]), labels.EmptyLabels(), &steps[i%len(steps)])
				}
				table.Sifted()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*series*g.N), "ns/value")
		})
	}
}
