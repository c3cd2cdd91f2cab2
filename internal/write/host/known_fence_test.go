package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
)

// The write's sender is still waiting, but the gateway cannot tell it from one that has given up.
func TestKnownAWriteThatADeletionOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	healthy := r.gateway(time.Minute)
	held := route.New(route.Config{Source: r.control, Timeout: time.Minute, Pool: &heldAt{Pool: r.pool, method: batch.WriteMethod, do: func() {
		time.Sleep(1500 * time.Millisecond) // A write may pass a deletion of its first second.
		assert.NoError(t, healthy.deleteJob("a"))
	}}})
	defer held.Close()
	err := (&gateway{Writer: held}).writeOnce("a", 1)
	if err != nil {
		require.ErrorContains(t, err, "took a deletion")
	}
	knownbug.Open(t, "write-refused-beside-deletion", err)
}
