package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestNoWitnessAgreesWithANodeThatHasMissedAWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, func(*Config) {})
	r.heal()
	paused := r.host(2)
	r.eventually("a witness agrees", func() bool {
		own := paused.Permits()
		return own.Of(0).Quorum == 2 && own.Agree(r.host(0).Permits(), 0)
	})

	func() {
		paused.mu.Lock() // so that it takes no frame and no map
		defer paused.mu.Unlock()
		r.write()
		own := paused.Permits()
		for i := range 2 {
			require.False(t, own.Of(0).Quorum > 0 && own.Agree(r.host(i).Permits(), 0))
		}
	}()

	r.kill(2)
	require.Equal(t, cluster.Permit{}, paused.Permits().Of(0))
}
