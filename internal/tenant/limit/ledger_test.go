package limit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func claimOf(quota int64, series uint64) Claim {
	return Claim{Quota: quota, New: true, Keys: []Key{{Lo: series}}}
}

func TestAnEndMakesRoomAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 1000, 0, 1000))
		require.Equal(t, Verdict{Refused: []Key{{Lo: 1000}}}, c.AskHome(t.Context(), claimOf(1000, 1000)))
		c.ended = 1000
		require.Zero(t, c.AskHome(t.Context(), claimOf(1000, 1000)))
		require.Zero(t, c.try(t, 1000, 1000, 1000, 0))
	})
}

func TestAnOldCountAdmitsWhatFitsAndMakesTheRestWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 9))
		c.down = true
		require.Zero(t, c.AskHome(t.Context(), claimOf(10, 9)))
		require.True(t, c.AskHome(t.Context(), claimOf(10, 10)).ForNow)
	})
}

func TestAFailedWriteCostsNoOtherSeriesItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.AskHome(t.Context(), claimOf(1, 7)))
		require.True(t, c.try(t, 1, 0, 1, 0).ForNow)
		require.Zero(t, c.write(t, 1, 0, 1))
	})
}

func TestABacklogWaitsOnlyIfItFittedInItsOwnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		for generation := range 3 {
			require.Zero(t, c.try(t, 10, 10*generation, 10, 1))
			require.Equal(t, Verdict{Refused: []Key{{Lo: 99}}}, c.try(t, 10, 99, 1, 1))
			c.ended += 10
		}
		require.True(t, c.try(t, 10, 30, 10, 1).ForNow)
	})
}
