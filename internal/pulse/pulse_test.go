package pulse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChoresFallDueTogether(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const short, long = 250 * time.Millisecond, time.Second
		now, pid := time.Unix(0, rapid.Int64Range(0, 4e18).Draw(t, "now")), rapid.IntRange(1, 1<<22).Draw(t, "pid")
		wait := until(now, pid, long)
		require.True(t, long/8 < wait && wait <= long+long/8, wait)
		require.Zero(t, (wait-until(now, pid, short))%short)
		early := now.Add(wait - time.Millisecond)
		require.Equal(t, long+time.Millisecond, until(early, pid, long))
	})
}
