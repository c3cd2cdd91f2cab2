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

func TestKnownTheRollbackOfATenantsMainMetricLosesSeries(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		good, bad := samplesOf("m", 0, 80), samplesOf("m", 1000, 500)
		require.Zero(t, w.keep(time.Minute, good))
		w.write(markers(good))
		require.Equal(t, 300, w.keep(2*time.Minute, bad))
		w.write(markers(bad))
		require.Zero(t, w.active())
		knownbug.Open(w.t, "rollback-meets-three-quotas", errorOfLosses(w.write(samplesOf("m", 2000, 80))))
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
