package limit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// errorOfLosses returns nil for 0.
func errorOfLosses(lost int) error {
	if lost == 0 {
		return nil
	}
	return fmt.Errorf("%d new series get 400", lost)
}

// Until the old series fail to come back, a rollback looks like one more failed scrape.
func TestKnownTheRollbackOfAFlappingRunawayWaitsForTwoMinutes(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.flap(samplesOf("m", 1000, 2000), 4)
		rollback := samplesOf("m", 0, 80)
		lost := w.write(rollback)
		require.Zero(t, w.keep(floodedFor, rollback))
		knownbug.Open(w.t, "rollback-after-flapping", errorOfLosses(lost))
	})
}

func TestKnownABriefDipToTheQuotaCanGoUnseen(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		steady, flapping := samplesOf("steady", 0, 90), samplesOf("m", 0, 20)
		require.Zero(t, w.keep(10*time.Minute, steady, flapping))
		var counts int
		w.change(func() { counts = w.counts })
		for isCounted := false; !isCounted; time.Sleep(time.Second) {
			w.change(func() { isCounted = w.counts > counts })
		}
		w.write(markers(flapping))
		require.Equal(t, 90, w.active())
		require.Zero(t, w.keep(6*time.Minute, flapping, steady))
		knownbug.Open(w.t, "brief-dip-goes-unseen", errorOfLosses(w.write(samplesOf("m", 20, 10))))
	})
}

// Nothing is saved until an upgrade from 0.5.0 is finalized.
func TestKnownAHomeWithNoStandingBlamesALargeSteadyMetric(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.withRunaway()
		time.Sleep(2 * time.Second)
		w.change(func() { w.saved = nil })
		w.replaceHome()
		knownbug.Open(w.t, "restart-blames-the-largest", errorOfLosses(w.write(samplesOf("steady", 80, 5))))
	})
}

// No sample has come for three intervals, so all series pass for ended. The first requests afterwards have those that were refused.
func TestKnownAnOutageLetsARunawayPassItsCeiling(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		stored, refused := samplesOf("m", 0, 200), samplesOf("m", 200, 800)
		require.Equal(t, len(refused), w.keep(time.Minute, stored, refused))
		w.change(func() { w.down = true })
		time.Sleep(4 * scrapeEvery)
		w.change(func() { w.down = false })
		time.Sleep(watchEvery + time.Second)
		w.keep(time.Minute, refused, stored)
		require.LessOrEqual(t, w.active(), 400)
		var broken error
		if n := w.active(); n > 225 {
			broken = fmt.Errorf("a tenant with a quota of 100 has %d series", n)
		}
		knownbug.Open(w.t, "outage-lifts-ceiling", broken)
	})
}

// Until the ended series come, the new ones could be a rollback, which must lose nothing.
func TestKnownEndedSeriesThatComeBackAfterNewOnesPassTheCeiling(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		stored, added := samplesOf("m", 0, 200), samplesOf("m", 200, 200)
		require.Zero(t, w.write(stored))
		w.write(markers(stored))
		w.write(added, stored)
		var broken error
		if n := w.active(); n > 225 {
			broken = fmt.Errorf("a tenant with a quota of 100 has %d series", n)
		}
		knownbug.Open(w.t, "returns-pass-ceiling", broken)
	})
}
