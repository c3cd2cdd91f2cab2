package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMemberKeepsTheClustersTimeWhateverItsClockShows(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	wrong := f.members[0]
	isRight := func() bool { return time.Until(wrong.Now()).Abs() < time.Minute }
	f.kill(wrong)
	wrong.skew.Store(int64(7 * time.Hour))
	f.start(wrong)
	f.until("a member that starts with a wrong clock to learn the time", isRight)

	f.kill(f.controllers...)
	for _, skew := range []time.Duration{-13 * time.Minute, 0, 50 * time.Hour} {
		wrong.skew.Store(int64(skew))
		require.True(t, isRight(), "after a step to %v with no controller", skew)
	}
}
