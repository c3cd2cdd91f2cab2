package scan_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/suite"
)

func TestALongSeriesOfFloatsIsChargedAsItIsRead(t *testing.T) {
	suite.Large(t)
	t.Run("in memory", func(t *testing.T) { readLongSeries(t, false) })
	t.Run("in a file", func(t *testing.T) { readLongSeries(t, true) })
}

func readLongSeries(t *testing.T, filed bool) {
	const samples, gap, limit = 600_000, 20, 10 << 20
	f := newFleet(t, 1)
	s := promql.Series{Metric: labels.FromStrings("__name__", "m")}
	for i := range int64(samples) {
		p := promql.FPoint{T: epoch + i*gap, F: float64(i % 7)}
		s.Floats = append(s.Floats, p)
		f.shards[0].Append(s.Metric, p.T, p.F)
	}
	if filed {
		f.shards[0].Flush()
	}
	f.series = []promql.Series{s}
	errFull := errors.New("no room")
	read := func(l *leaf.Leaf, g leaf.Grid) error {
		var held int64
		charge := func(more int64) error {
			if held += more; held > limit {
				return errFull
			}
			return nil
		}
		var picked store.Picked
		require.NoError(t, scan.Selection(f.shards[0].Shard, l, g).Pick(&picked, 1))
		_, err := new(scan.Scanner).Add(t.Context(), partial.New(l, g), f.shards[0].Shard, &picked, l, g, charge)
		return err
	}
	for _, series := range []string{"changes(_[W])", "deriv(_[W])", "quantile_over_time(0.5, _[W])"} {
		whole := leafOf(leaf.Leaf{Series: series, Reach: samples * gap})
		require.ErrorIs(t, read(whole, leaf.Instant(epoch+samples*gap)), errFull, series)

		short, graph := leafOf(leaf.Leaf{Series: series, Reach: 5 * minute}), leaf.Grid{Start: epoch + 7000, Step: 7 * minute, N: 29}
		require.NoError(t, read(short, graph), series)
		f.check(t, rand.New(rand.NewPCG(1, 2)), short, graph, oracle.Tolerance{})
	}
}
