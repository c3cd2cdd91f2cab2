package serve

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

func TestLongSummaryReadsQueueAndCountAsPressure(t *testing.T) {
	n, rd := newNode(t, 0, Config{Cores: sched.New(1)}), readOf(rateBy(leaf.Sum))
	rd.Summary = 1
	rd.Shards = rd.Shards[:1]
	work := func() { time.Sleep(longTurns * sched.Established.Turn()) }
	n.summary = func(context.Context, *partial.Table, *store.Shard, *shardapi.Attest) (scan.Cost, error) {
		work()
		return scan.Cost{}, nil
	}
	n.ask(t, sched.Established, rd)

	begun, release := make(chan struct{}, 3), make(chan struct{})
	work = func() {
		begun <- struct{}{}
		<-release
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	defer close(release)
	for range cap(begun) {
		own := rd
		own.Shards = asksOf(allShards()[:1])
		reads.Go(func() { n.ask(t, sched.Established, own) })
	}
	require.Eventually(t, func() bool { return n.cfg.Cores.PressureOf(sched.Established).Stretch == 3 && len(begun) > 0 }, time.Minute, time.Millisecond)
	require.Len(t, begun, 1)
}
