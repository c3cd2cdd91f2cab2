package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestALateSampleOfEachOfManySeriesBringsACheckpoint(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.MaxLogBytes, cfg.CheckpointEvery = 8<<20, 1000*time.Hour })
	r.heal()
	write := func(at int64) {
		var b batch.Builder
		for i := range 40_000 {
			b.Float(b.Define(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))), at, 1)
		}
		r.commit(batch.Entry{Data: b.Append(nil)})
	}
	h, now := r.host(0), time.Now().UnixMilli()
	write(now)
	require.Empty(t, h.scattered())
	before := h.Held(0).Position()
	write(now - 1000)
	r.eventually("it has checkpointed", func() bool { return h.Held(0).Durable().Index > before.Index && h.Held(0).Usage().Scattered == 0 })
}
