package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestOnlyALastingSlownessBuysALeaderPatience(t *testing.T) {
	d := &timedDisk{written: make(chan struct{}, 1)}
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, stalledAfter, d.patience())
	d.note(time.Now().Add(-1800 * time.Millisecond))
	require.Equal(t, 2*maxElectionTimeout, d.patience())
}

func TestKnownALeaderWhoseDiskSlowsBeforeItHangsStaysForLong(t *testing.T) {
	d := &timedDisk{written: make(chan struct{}, 1)}
	for range 5 {
		d.note(time.Now().Add(-1800 * time.Millisecond))
	}
	var broken error
	if patience := d.patience(); patience > 5*time.Second {
		broken = fmt.Errorf("the leader waits %s for its hung disk", patience)
	}
	knownbug.Open(t, "stall-before-hang-stops-writes", broken)
}
