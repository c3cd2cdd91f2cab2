package serve

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

func TestATenantThatFillsANodesMemoryLeavesRoomForOthers(t *testing.T) {
	const memory = 1 << 20
	for _, size := range []int64{memory / 16, memory / 256} { // Small reads may go further.
		n := newNode(t, 0, Config{Memory: memory})
		var running []*query
		hold := func(owner tenant.ID, bytes int64) bool {
			q := n.newQuery(t.Context())
			require.NoError(t, q.begin(sched.Fresh, owner))
			defer q.worker.End()
			if err := q.held.grow(bytes); err != nil {
				require.ErrorIs(t, err, errNodeFull)
				q.held.release()
				return false
			}
			running = append(running, q)
			return true
		}
		fill := func(owner tenant.ID) (bytes int64) {
			for hold(owner, size) {
				bytes += size
			}
			return bytes
		}
		require.GreaterOrEqual(t, fill("busy"), int64(memory))
		require.True(t, hold("quiet", memory/16))
		for _, owner := range []tenant.ID{"quiet", "c", "d"} {
			fill(owner)
		}
		require.True(t, hold("last", memory/256))
		require.LessOrEqual(t, n.memory.running.Used(), int64(memory*11/8))
		for _, q := range running {
			q.held.release()
		}
		require.Empty(t, n.memory.holdings)
	}
}

func TestALargeReadWaitsWhileTheProcessIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const bytes = 1 << 30
		budget := memory.New(bytes)
		n := newNode(t, 100, Config{Memory: 4 << 20, Budget: budget, Cores: sched.New(1)})
		large, small := readOf(rateBy(leaf.None)), readOf(rateBy(leaf.Sum))
		budget.Collected(bytes)
		n.requireAnswer(t, small, n.ask(t, sched.Fresh, small)[0], allShards()...)

		began := time.Now()
		require.Equal(t, fault.KindRefused, fault.KindOf(n.ask(t, sched.Fresh, large)[0].Err))
		require.Equal(t, roomWait, time.Since(began))

		time.AfterFunc(time.Second, func() { budget.Collected(0) })
		n.requireAnswer(t, large, n.ask(t, sched.Fresh, large)[0], allShards()...)
		require.Equal(t, roomWait+time.Second, time.Since(began))
		require.Zero(t, n.memory.placed.Used())
	})
}
