package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestSeriesOfASenderThatIsBehindCountUntilTheyStopComing(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	write := func(src source, from, to int, behind time.Duration) {
		for i := from; i < to; i++ {
			last := now.Add(-behind).UnixMilli()
			sh.AppendAll(src(i), []int64{last - 60_000, last}, []float64{1, 1})
		}
	}
	write(of("app", "timely"), 0, 1, 0)
	write(of("app", "behind"), 0, 10, 20*time.Minute)
	write(of("app", "behind"), 10, 110, 25*time.Minute) // they ended earlier in the same backlog
	write(of("app", "history"), 0, 1000, 4*time.Hour)
	counted := func(at time.Time) int64 {
		c, l := NewCensus(at), New(limit)
		c.AddShard(sh.Shard)
		l.Update(c)
		n, _ := l.Size()
		return n / store.Weight(of("app", "timely")(0))
	}
	require.EqualValues(t, 11, counted(now))
	require.Zero(t, counted(time.Now().Add(4*time.Minute)))
	sh.ForgetArrivals()
	require.EqualValues(t, 1, counted(now))
}
