package scan_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// scrapeTimes returns half an hour of times 4 s apart, some late and with a few gaps.
func scrapeTimes(r *rand.Rand) (times []int64) {
	for at := epoch + r.Int64N(2*minute); at < epoch+30*minute; at += 4000 * (1 + r.Int64N(100)/99*r.Int64N(30)) {
		times = append(times, at+r.Int64N(2)*r.Int64N(40))
	}
	return times
}

// bucket returns a counter at the given times. Some differ from their neighbours in one sample.
func bucket(r *rand.Rand, times []int64) (points []promql.FPoint) {
	count, growth, unit := r.IntN(2)*r.IntN(1000), oracle.Pick(r, 1, 2, 50), oracle.Pick(r, 1.0, 1, 100)
	for _, t := range times {
		count += r.IntN(growth) * (r.IntN(4) / 3)
		if r.IntN(600) == 0 {
			count = r.IntN(3) - 1
		}
		points = append(points, promql.FPoint{T: t, F: float64(count) / unit})
	}
	switch i := r.IntN(len(points)); r.IntN(10) {
	case 0:
		points[i].T += 1 + r.Int64N(3000)
	case 1:
		points[i].F = math.Float64frombits(value.StaleNaN)
	case 2:
		points = slices.Delete(points, i, i+1)
	}
	return points
}

// Series that have the same times share decoded times, windows and factors, and a header may vouch for their values.
func TestSeriesOfOneScrapeAreBitForBit(t *testing.T) {
	seeds(t, seedCount(4), func(t *testing.T, r *rand.Rand) {
		f := newFleet(t, 1)
		for source := range 3 {
			times := scrapeTimes(r)
			for le := range 6 {
				lset := labels.FromStrings("__name__", "m", "instance", strconv.Itoa(source), "le", strconv.Itoa(le))
				f.series = append(f.series, promql.Series{Metric: lset, Floats: bucket(r, times)})
			}
		}
		// The parts go to a file each, at times out of order, and the last stays in memory.
		parts := oracle.Pick(r, []int64{0, 1, 2, 3}, []int64{0, 1, 2, 3}, []int64{0, 2, 3, 1})
		for _, part := range parts {
			f.shards[0].Flush()
			for _, s := range f.series {
				s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return (p.T-epoch)/(9*minute) != part })
				oracle.Write(f.shards[0], s)
			}
		}
		grids := []leaf.Grid{{Start: epoch, Step: 15_000, N: 130}, {Start: epoch + r.Int64N(20*minute), Step: 7000, N: 60}}
		for range 24 {
			series := oracle.Pick(r, "rate(_[W])", "rate(_[W])", "increase(_[W])", "delta(_[W])", "irate(_[W])", "_", "count_over_time(_[W])")
			l := leafOf(leaf.Leaf{Series: series, Reach: oracle.Pick(r, 9000, minute, minute, 5*minute)})
			f.check(t, r, l, oracle.Pick(r, grids...), oracle.Tolerance{})
		}
	})
}

func TestLargeTablesMergeAsSmallOnesDo(t *testing.T) {
	seeds(t, seedCount(2), func(t *testing.T, r *rand.Rand) {
		f, mix := newFleet(t, 3), oracle.Mix{Odd: true, Histograms: r.IntN(3) == 0}
		for i := range 120 {
			lset := labels.FromStrings("__name__", "m", "id", strconv.Itoa(i), "job", strconv.Itoa(i%40))
			f.add(r.IntN(3), oracle.Random(r, lset, epoch, epoch+60*minute, mix))
		}
		g := leaf.Grid{Start: epoch, Step: 2250, N: 1600}
		for _, op := range []leaf.Op{leaf.None, leaf.Sum, leaf.Avg, leaf.Max, leaf.TopK} {
			spec := leaf.Leaf{Op: op, Series: oracle.Pick(r, "_", "rate(_[W])"), Reach: 5 * minute}
			if op != leaf.None {
				spec.Grouping, spec.Param = []string{"job"}, 1
			}
			l := leafOf(spec)
			var tables []*partial.Table
			for _, sh := range f.shards {
				tables = append(tables, partial.New(l, g))
				_, err := scan.Into(t.Context(), tables[len(tables)-1], sh.Shard, l, g)
				require.NoError(t, err)
			}
			want, size := partial.New(l, g), 0
			for _, table := range tables {
				want.Merge(table)
				size += table.Bytes()
			}
			require.Greater(t, size, 512<<10, "too small to be shared out")
			var answers [2]oracle.Answer
			for i, encoded := range [][]byte{want.Append(nil), partial.EncodeMerged(tables)} {
				decoded := partial.New(l, g)
				require.NoError(t, decoded.MergeEncoded(encoded))
				res, err := decoded.Finish()
				require.NoError(t, err)
				answers[i] = oracle.Answer{Matrix: res.Matrix, Notes: oracle.Texts(res.Notes, l.String())}
			}
			require.NoError(t, oracle.Diff(answers[1], answers[0], oracle.Tolerance{}), "%s", l)
		}
	})
}
