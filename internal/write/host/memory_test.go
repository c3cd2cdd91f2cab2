package host

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store"
)

// refusedIn sends an entry until it commits, and returns how many of its samples are refused.
func (r *rig) refusedIn(entry []byte) int {
	var out batch.Outcome
	r.eventually("a write commits", func() bool {
		out = r.send(batch.Frame{{Data: entry}})[0]
		return out.Status == batch.Committed
	})
	return len(out.Result.Rejects)
}

// Each node is the full one in turn, so two of them are backups whichever leads.
func TestANodeAtItsCeilingGetsNoNewSeriesFromAnyPrimary(t *testing.T) {
	t.Parallel()
	const memory = 1 << 30
	var full atomic.Value
	full.Store(cluster.ID(""))
	r := newRig(t, 3, 1, func(cfg *Config) {
		id := cfg.ID
		cfg.MaxSeries = memory / cluster.MemoryPerSeries
		cfg.Memory = memory
		cfg.Heap = func() (int64, bool) {
			if full.Load() == id {
				return memory, true
			}
			return 0, true
		}
	})
	r.control.edit(func(m *cluster.Map) { m.Reached = level.Grown })
	r.heal()
	known := scrapeOf("web", 0, 10, time.Now())
	require.Zero(t, r.refusedIn(known))
	next := 10
	refusesOneMore := func() bool {
		next++
		return r.refusedIn(scrapeOf("web", next, next+1, time.Now())) == 1
	}
	for _, n := range r.nodes {
		full.Store(n.id)
		r.eventually("a new series is refused", refusesOneMore)
		require.Zero(t, r.refusedIn(known))
		full.Store(cluster.ID(""))
		r.eventually("a new series gets in", func() bool { return !refusesOneMore() })
	}
}

func TestAFullNodeRetiresNoMoreUntilTheLastWaveIsInFiles(t *testing.T) {
	h := &Host{cfg: Config{Memory: 4 << 30}}
	h.series.meter = new(memoryMeter)
	require.Equal(t, math.MaxInt, h.wave(), "the node has room")

	h.series.cullEvery.Store(int64(store.PackedEvery))
	wave := int64(h.wave())
	require.InEpsilon(t, h.cfg.Memory/wavePart, wave*retireeBytes, 0.01)
	h.series.meter.retired.Store(wave * retireeBytes)
	require.Zero(t, h.wave())
	h.series.meter.retired.Store(wave * retireeBytes / 2)
	require.EqualValues(t, wave, h.wave())
}
