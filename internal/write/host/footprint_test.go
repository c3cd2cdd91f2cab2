package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
)

func TestANodeReportsItsLimitAndItsShardsInBytes(t *testing.T) {
	t.Parallel()
	const bytes, series = 1 << 30, 5000
	r := newRig(t, 1, 1, func(cfg *Config) {
		cfg.MaxSeries = bytes / cluster.MemoryPerSeries
		cfg.Memory = bytes
		cfg.Budget = memory.New(bytes)
	})
	r.heal()
	require.Zero(t, r.refusedIn(scrapeOf("web", 0, series, time.Now())))
	h := r.nodes[0].host.Load()
	var c cluster.Capacity
	r.eventually("the report has the series", func() bool {
		c = h.Capacity()
		return c.Shards[0].Series == series && c.MaxMemory > 0
	})
	measured := h.Held(0).SeriesMemory()
	require.InEpsilon(t, measured.Bytes+measured.TextBytes, c.Shards[0].Memory, 0.05)
	require.InEpsilon(t, measured.Bytes, c.Shards[0].Checkpoint, 0.05)
	require.InEpsilon(t, bytes/5*2, c.MaxMemory, 0.01)
	require.Less(t, c.MaxMemoryWith(bytes/4), c.MaxMemory)
}
