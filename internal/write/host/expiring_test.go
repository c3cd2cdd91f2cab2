package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

func TestANodeTellsWhenTheFloorNearsItsSamples(t *testing.T) {
	t.Parallel()
	r, now := newRig(t, 1, 1, nil), time.Now().UnixMilli()
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Founded, m.Floor = now, now, now-time.Hour.Milliseconds() })
	r.heal()
	h := r.nodes[0].host.Load()
	expiringWith := func(name string, at int64) bool {
		require.Empty(t, r.send(batch.Frame{{Data: sampleEntry(name, at)}})[0].Result.Rejects)
		h.expiry.lookedAt = h.now() - minSweepEvery
		return h.Expiring()
	}
	require.False(t, expiringWith("live", now))
	require.True(t, expiringWith("history", now-time.Hour.Milliseconds()+1000))
}
