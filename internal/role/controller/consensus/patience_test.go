package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingSlownessBuysALeaderPatience(t *testing.T) {
	d := &timedDisk{written: make(chan struct{}, 1)}
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, stalledAfter, d.patience())
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, 2*maxElectionTimeout, d.patience())
}
