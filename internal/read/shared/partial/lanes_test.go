package partial_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

func randomRows(r *rand.Rand, n int) []lane.Row {
	odd := []float64{partial.Absent(), partial.Absent(), partial.Absent(), math.NaN(), math.Inf(1), math.Inf(-1), 0, math.Copysign(0, -1), 1e100, -1e100}
	oneIn := []int{2, 30, 1000}[r.IntN(3)]
	rows := make([]lane.Row, n)
	for i := range rows {
		for l := range lane.Count {
			rows[i][l] = r.NormFloat64()
			if r.IntN(oneIn) == 0 {
				rows[i][l] = odd[r.IntN(len(odd))]
			}
		}
	}
	return rows
}

// finishedBits lists a table's points, with all NaNs alike.
func finishedBits(t *testing.T, table *partial.Table) map[string]uint64 {
	res, err := table.Finish()
	require.NoError(t, err)
	points := map[string]uint64{}
	for _, s := range res.Matrix {
		for _, p := range s.Floats {
			if math.IsNaN(p.F) {
				p.F = math.NaN()
			}
			points[s.Metric.String()+strconv.FormatInt(p.T, 10)] = math.Float64bits(p.F)
		}
	}
	return points
}

// A series that is added one step at a time never meets the vector code, which needs four.
func TestRowsAddUpAsTheirValuesDoOneByOne(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		op := []leaf.Op{leaf.Sum, leaf.Count, leaf.Min, leaf.Max, leaf.Avg, leaf.Stddev}[seed%6]
		l := leaf.New(leaf.Leaf{Op: op, Series: "_", Reach: 1, Grouping: []string{"g"}})
		g := leaf.Grid{Step: 1000, N: 1 + r.IntN(20)}
		byRows, byBins, byValues := partial.New(l, g), partial.New(l, g), partial.New(l, g)
		const groupCount = 3
		for i := range groupCount {
			for _, table := range []*partial.Table{byRows, byBins, byValues} {
				table.Group(labels.FromStrings("g", strconv.Itoa(i)))
			}
		}
		var (
			bins partial.Bins
			rows partial.Rows
		)
		bins.Reset(l, g, groupCount)
		for range 4 {
			var groups [lane.Count]int32
			for i := range groups {
				groups[i] = r.Int32N(groupCount)
			}
			rows.Reset(g, lane.Mask(r.Uint32()), randomRows(r, g.N), "")
			byRows.AddRows(&groups, nil, &rows)
			bins.AddRows(&groups, rows.Mask, rows.V)
			for i := range rows.Mask.All {
				for step := range g.N {
					byValues.Add(int(groups[i]), labels.EmptyLabels(), &partial.Steps{Grid: leaf.Instant(g.At(step)), V: rows.V[step][i : i+1]})
				}
			}
		}
		for bin, group := range bins.Groups {
			byBins.AddBin(int(group), &bins, bin, "")
		}
		want := finishedBits(t, byValues)
		require.Equal(t, want, finishedBits(t, byRows), "seed %d", seed)
		require.Equal(t, want, finishedBits(t, byBins), "seed %d", seed)
	}
}
