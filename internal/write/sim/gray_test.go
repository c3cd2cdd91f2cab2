package sim

// Here one node holds up most of the time that writes take, but is quick now and then.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// waitingSender sends one write at a time for a while, and calls before with the number of each. It returns the share of the time
// that went to writes of over a quarter of a second.
func (s scene) waitingSender(d time.Duration, before func(write int)) (heldUp float64) {
	var slow time.Duration
	start := s.now
	for write := 0; s.now < start+d && s.err == nil; write++ {
		before(write)
		began, c := s.now, s.offer(0)
		s.await("the write ends", func() bool { return c.status != 0 })
		if s.now-began > 250*ms {
			slow += s.now - began
		}
	}
	return float64(slow) / float64(s.now-start)
}

// grayVerdict gives the node that before slows two minutes to be left out, and judges a third.
func grayVerdict(t *testing.T, before func(s scene, write int)) error {
	w := newWorld(1, 4, 3, 1, bugs{})
	s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
	s.requireHealthy()
	slowly := func(write int) { before(s, write) }
	s.waitingSender(2*time.Minute, slowly)
	heldUp := s.waitingSender(time.Minute, slowly)
	if s.err != nil {
		t.Fatal(s.err)
	}
	if !s.view(0).Has(s.c.id) || heldUp < 0.5 {
		return nil
	}
	return fmt.Errorf("after three minutes the node is in the view, and slow writes take %.0f%% of a sender's time", 100*heldUp)
}

func TestKnownADiskThatStallsInBurstsIsNeverLeftOut(t *testing.T) {
	knownbug.Open(t, "bursty-disk-is-never-dropped", grayVerdict(t, func(s scene, write int) {
		if write%13 == 0 {
			s.hangDisk(s.c, 700*ms)
		}
	}))
}

// A sender that waits for its replies lets the link drain, so some round trips are quick.
func TestKnownANodeBehindAThinLinkIsNeverLeftOut(t *testing.T) {
	knownbug.Open(t, "thin-link-is-never-dropped", grayVerdict(t, func(s scene, _ int) { s.throttle(s.c, true, 1400*ms) }))
}

func TestTheSameDelaysWithNoQuickMomentLeaveANodeOut(t *testing.T) {
	require.NoError(t, grayVerdict(t, func(s scene, _ int) { s.hangDisk(s.c, 700*ms) }))
	require.NoError(t, grayVerdict(t, func(s scene, write int) {
		if write == 0 {
			s.recede(s.c, 1400*ms, 0, 0)
		}
	}))
}
