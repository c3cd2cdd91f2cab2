package widen

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATallyNoticesAnotherValueTimeOrSeries(t *testing.T) {
	tally := func(series uint64, times []int64, values ...float64) *Tally {
		tally := &Tally{Until: 1000}
		tally.Add(series, times, values)
		return tally
	}
	sources := tally(1, []int64{10, 20}, 1, 2)
	require.False(t, tally(1, []int64{10, 20}, 1, 2).Differs(sources))
	require.False(t, tally(1, []int64{10, 15, 20}, 1, 7, 2).Differs(sources), "a late write")
	require.True(t, tally(1, []int64{10, 20}, 2, 1).Differs(sources))
	require.True(t, tally(1, []int64{10, 15}, 1, 2).Differs(sources), "a late write makes up for a skipped sample")
	require.True(t, tally(2, []int64{10, 20}, 1, 2).Differs(sources))
}
