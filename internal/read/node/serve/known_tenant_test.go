package serve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

func TestKnownOneTenantCanTakeAllOfANodesMemoryForQueries(t *testing.T) {
	const memory, reads = 1 << 20, 16
	n := newNode(t, 0, Config{Memory: memory})
	hold := func(owner tenant.ID) error {
		q := n.newQuery(t.Context())
		require.NoError(t, q.begin(sched.Fresh, owner))
		defer q.worker.End()
		t.Cleanup(q.held.release)
		err := q.held.grow(memory / reads)
		if err != nil {
			q.held.shrink(0)
		}
		return err
	}
	require.NoError(t, hold("busy"))
	for range reads {
		_ = hold("busy") // It takes what it can get.
	}
	knownbug.Open(t, "tenant-crowds-out-queries", hold("quiet"))
}
