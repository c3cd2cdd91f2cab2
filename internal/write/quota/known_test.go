package quota

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// Series that are further behind than others of their job look like those that ended earlier in one backlog.
func TestKnownARunawayHidesBehindAnotherLateSender(t *testing.T) {
	sh, now, series := storetest.New(t), time.Now(), of("app", "m")
	for minute := range int64(3) { // both go on sending
		at := now.Add(-time.Hour).UnixMilli() + minute*60_000
		sh.AppendAll(series(0), []int64{at}, []float64{1})
		for i := 1; i <= 100; i++ {
			sh.AppendAll(series(i), []int64{at - 10*60_000}, []float64{1})
		}
	}
	c, l := NewCensus(now), New(limit)
	c.AddShard(sh.Shard)
	l.Update(c)
	var broken error
	if n, _ := l.Size(); n/store.Weight(series(0)) < 101 {
		broken = fmt.Errorf("%d of 101 series count", n/store.Weight(series(0)))
	}
	knownbug.Open(t, "lagging-runaway-passes-limit", broken)
}
