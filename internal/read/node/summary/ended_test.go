package summary

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

func TestANewSummaryFoldsSeriesThatEndedLongAgoAtOnce(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), overTime("_", lookback, leaf.Sum)
	end := w.now() - 10*minute
	for i := range 20 {
		for at := end - 5*minute; at < end; at += interval {
			w.write(instance(i), at, 1)
		}
		w.write(instance(i), end, math.Float64frombits(value.StaleNaN))
	}
	id := w.add(l, plan.Window{Step: minute, Span: 20 * minute})
	w.settle()
	last := w.now() - leaf.Mod(w.now(), minute)
	g := leaf.Between(last-15*minute, last, minute)
	read := w.read(id, l, g)
	require.NoError(t, w.compare(read))
	require.Positive(t, read.table.Len())
	require.Zero(t, read.cost.Samples)

	w.write(instance(0), end+2*minute, 5)
	require.NoError(t, w.compare(w.read(id, l, g)), "one of them was only very late")
}
