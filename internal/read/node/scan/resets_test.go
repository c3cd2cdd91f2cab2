package scan_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

const (
	resetRows, rowsPerFile = 960, 120
	rowEvery               = 5000
)

// returningCounter has a value for each row in which it is exported, and otherwise -1. After its absence it begins again.
func returningCounter(leaves, returns int) (values []float64) {
	for row := range resetRows {
		switch {
		case row < leaves:
			values = append(values, float64(10*row))
		case row < returns:
			values = append(values, -1)
		default:
			values = append(values, float64(30+row-returns))
		}
	}
	return values
}

// A late sample shares a tile with its siblings' later rows, so the tile's header has a value from before the range for its lane.
func TestResetsAreFoundWhereverLateSamplesLie(t *testing.T) {
	seeds(t, 12, func(t *testing.T, r *rand.Rand) {
		type sample struct{ series, row int }
		f, arrivals := newFleet(t, 1), map[int][]sample{}
		var values [][]float64
		for i := range 24 {
			leaves, returns, late := resetRows, resetRows, -1
			if i%3 == 2 { // The other two of an instance's series are steady.
				leaves = resetRows/2 - r.IntN(2)*r.IntN(rowsPerFile)
				returns = resetRows - 1 - r.IntN(resetRows/2)
				late = r.IntN(20)
			}
			values = append(values, returningCounter(leaves, returns))
			s := promql.Series{Metric: labels.FromStrings("__name__", "m", "job", "api", "instance", strconv.Itoa(i/3), "code", strconv.Itoa(i%3))}
			for row, v := range values[i] {
				if v < 0 {
					continue
				}
				s.Floats = append(s.Floats, promql.FPoint{T: epoch + int64(row)*rowEvery, F: v})
				arrives := row
				if row == late {
					arrives += r.IntN(resetRows - row)
				}
				arrivals[arrives] = append(arrivals[arrives], sample{i, row})
			}
			f.series = append(f.series, s)
		}
		sh := f.shards[0]
		for row := range resetRows {
			sh.Write(func(b *batch.Builder) {
				for _, s := range arrivals[row] {
					b.Float(b.Define(f.series[s.series].Metric), epoch+int64(s.row)*rowEvery, values[s.series][s.row])
				}
			})
			if (row+1)%rowsPerFile == 0 {
				sh.Flush()
				require.NoError(t, sh.Compact())
			}
		}
		end := epoch + resetRows*rowEvery
		for _, series := range []string{"increase(_[W])", "resets(_[W])"} {
			l := leafOf(leaf.Leaf{Series: series, Reach: oracle.Pick(r, 45*minute, 60*minute, 70*minute)})
			f.check(t, r, l, leaf.Instant(end), oracle.Tolerance{Relative: 1e-12})
			f.check(t, r, l, leaf.Grid{Start: end - 2*rowEvery, Step: rowEvery, N: 3}, oracle.Tolerance{Relative: 1e-12})
		}
	})
}
