package host

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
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
	const bytes = 1 << 30
	var full cluster.ID
	budgets := map[cluster.ID]*memory.Budget{}
	r := newRig(t, 3, 1, func(cfg *Config) {
		cfg.MaxSeries = bytes / cluster.MemoryPerSeries
		cfg.Memory = bytes
		cfg.Budget = memory.New(bytes)
		budgets[cfg.ID] = cfg.Budget
	})
	r.control.edit(func(m *cluster.Map) { m.Reached = level.Grown })
	r.heal()
	known := scrapeOf("web", 0, 10, time.Now())
	require.Zero(t, r.refusedIn(known))
	next := 10
	refusesOneMore := func() bool {
		for id, budget := range budgets {
			if id == full {
				budget.Collected(bytes)
			} else {
				budget.Collected(0)
			}
		}
		next++
		return r.refusedIn(scrapeOf("web", next, next+1, time.Now())) == 1
	}
	for _, n := range r.nodes {
		full = n.id
		r.eventually("a new series is refused", refusesOneMore)
		require.Zero(t, r.refusedIn(known))
		full = ""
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
