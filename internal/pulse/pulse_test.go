package pulse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
)

func TestChoresFallDueTogether(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		const short, long = 250 * time.Millisecond, time.Second
		now := time.Unix(0, rapid.Int64Range(0, 4e18).Draw(t, "now"))
		phase := time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "phase"))
		wait := until(now, phase, long)
		require.True(t, long/8 < wait && wait <= long+long/8, wait)
		require.Zero(t, (wait-until(now, phase, short))%short)
		early := now.Add(wait - time.Millisecond)
		require.Equal(t, long+time.Millisecond, until(early, phase, long))
	})
}
