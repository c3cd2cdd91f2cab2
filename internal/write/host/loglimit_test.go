package host

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestTheLogsLimitFollowsTheSeriesAndFallsOnlyWithTheLog(t *testing.T) {
	const most = 24 << 30
	var l logLimit
	for _, step := range []struct{ series, size, want int64 }{
		{0, 0, minLogBytes},
		{0, 5 << 30, minLogBytes}, // a log that runs away does not raise it
		{12e6, 0, 12e6 * logBytesPerSeries},
		{1e9, 0, most},
		{0, 3 << 30, 2 << 30},
		{0, 1 << 20, minLogBytes},
	} {
		l.follow(step.series, step.size, most)
		require.Equal(t, step.want, l.Load(), "%+v", step)
	}
}

func TestTheLogIsLongerOnlyIfItsSamplesTakeLessMemory(t *testing.T) {
	const memory = 64 << 10
	for name, c := range map[string]struct {
		value       func() float64
		least, most int64
	}{
		"constants":     {func() float64 { return 1 }, 4 * memory, 8 * memory},
		"random floats": {rand.New(rand.NewPCG(1, 2)).Float64, memory, 2 * memory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3, 1, func(cfg *Config) { cfg.MaxUnflushedBytes, cfg.CheckpointEvery = memory, 1000*time.Hour })
			r.heal()
			var b batch.Builder
			var refs []batch.Ref
			for _, le := range []string{"1", "2", "3", "4"} {
				refs = append(refs, b.Define(labels.FromStrings("__name__", "m", "le", le)))
			}
			now := time.Now().UnixMilli()
			for i := range int64(500) { // too few to bring a checkpoint
				for _, ref := range refs {
					b.Float(ref, now+i, c.value())
				}
			}
			r.commit(batch.Entry{Data: b.Append(nil)})
			h := r.host(0)
			r.eventually("the samples are in memory", func() bool { return h.Held(0).Usage().Unflushed >= 500 })
			h.followRoom()
			require.GreaterOrEqual(t, h.limit.Load(), c.least)
			require.LessOrEqual(t, h.limit.Load(), c.most)
		})
	}
}
