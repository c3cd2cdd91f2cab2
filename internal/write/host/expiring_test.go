package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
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

func TestANodeTellsOfASampleThatExpiredBetweenTwoLooks(t *testing.T) {
	t.Parallel()
	r, now := newRig(t, 1, 1, nil), time.Now().UnixMilli()
	floor := now - time.Hour.Milliseconds()
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Founded, m.Floor = now, now, floor })
	r.heal()
	h := r.nodes[0].host.Load()
	h.expiry.lookedAt = h.now() + time.Hour
	expiringAt := func(floor int64) bool {
		h.step(func(n *replica.Node) { n.Submit(0, (&batch.Upkeep{Floor: floor}).Append(nil), nil) })
		r.send(batch.Frame{{Data: sampleEntry("live", now)}}) // which is applied after it
		return h.Expiring()
	}
	require.Empty(t, r.send(batch.Frame{{Data: sampleEntry("history", floor+1000)}})[0].Result.Rejects)
	require.False(t, expiringAt(floor+1000))
	require.True(t, expiringAt(floor+1001))
}
