package dedup

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

func TestAFilledSampleYieldsOnlyToAValueAtItsTimeOrToABeat(t *testing.T) {
	everyMinute := func(n int) (s Stream) {
		for i := range int64(n) {
			s.T = append(s.T, i*60_000)
			s.V = append(s.V, 2)
		}
		return s
	}
	isShown := func(sent Stream, at int64) bool {
		runs := new(Chooser).Choose([][]Stream{{sent, {T: []int64{at}, V: []float64{1}, Role: Filled}}}, false)
		return slices.ContainsFunc(runs[0], func(r Run) bool { return r.Stream == 1 })
	}
	require.True(t, isShown(everyMinute(8), 451_000))
	require.False(t, isShown(everyMinute(9), 451_000), "a backlog has come")

	ended := everyMinute(3)
	require.False(t, isShown(ended, 120_000))
	ended.V[2] = math.Float64frombits(value.StaleNaN)
	require.True(t, isShown(ended, 120_000))
}
