package route_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/route"
)

// newsTap has every write commit in one epoch, and keeps the news of epochs and moves.
type newsTap struct {
	*mover

	lock  sync.Mutex
	epoch uint32
	ahead uint32 // by which the outcomes' epoch passes that of their positions
	deaf  bool   // the news shards do not answer
	told  map[placement.Pod]bool
}

func (c *newsTap) set(epoch uint32, deaf bool) {
	time.Sleep(time.Second) // for the news that is still on its way to the second shard
	c.lock.Lock()
	defer c.lock.Unlock()
	c.epoch, c.deaf, c.told = epoch, deaf, map[placement.Pod]bool{}
}

func (c *newsTap) Start(node string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	c.lock.Lock()
	defer c.lock.Unlock()
	var frame batch.Frame
	if frame.Decode(req) == nil && len(frame) > 0 && batch.IsNews(frame[0].Data) {
		if c.deaf {
			return func() {}
		}
		var b batch.Batch
		assert.NoError(c.t, b.Decode(frame[0].Data))
		for _, p := range slices.DeleteFunc(b.News, func(p placement.Pod) bool { return p.IsAboutPod() || p.IsAboutMetrics() }) {
			c.told[p] = true
		}
	}
	epoch, ahead := c.epoch, c.ahead
	return c.mover.Start(node, m, req, offered, func(data []byte, err error) {
		var reply batch.Reply
		assert.NoError(c.t, reply.Decode(data))
		for i := range reply {
			reply[i].Position.Epoch = epoch
			reply[i].Epoch = epoch + ahead
		}
		done(reply.Append(nil), err)
	})
}

func TestAWriteWaitsForTheNewsOfANewEpochOrAMoveOnce(t *testing.T) {
	simulateMoves(t, func(t *testing.T, moving *mover, _ *route.Writer) {
		c := &newsTap{mover: moving}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		series := span(0, 20)
		c.set(1, false)
		require.NoError(t, write(w, 1, series))

		c.set(1, false)
		c.move(300*time.Millisecond, 5)
		require.NoError(t, write(w, 2, series))
		require.Equal(t, map[placement.Pod]bool{placement.NewsOfMove("m", 1): true, placement.NewsOfEpoch(cluster.ShardID(5), 1): true}, c.told)

		c.set(2, true)
		require.ErrorContains(t, write(w, 3, series), "in time")
		c.set(2, false)
		require.NoError(t, write(w, 3, series))
		require.Equal(t, map[placement.Pod]bool{placement.NewsOfEpoch(cluster.ShardID(5), 2): true}, c.told)

		c.set(2, false)
		require.NoError(t, write(w, 4, span(0, 40)))
		require.Empty(t, c.told)
	})
}

// A reader that has missed the first news learns the present epoch from peers.
func TestAnEpochIsToldOfUntilItHasBegun(t *testing.T) {
	simulateMoves(t, func(t *testing.T, moving *mover, _ *route.Writer) {
		c := &newsTap{mover: moving}
		w := route.New(route.Config{Source: c, Pool: c})
		defer w.Close()
		toldAfterWrite := func(epoch, ahead uint32) map[placement.Pod]bool {
			c.set(epoch, false)
			c.ahead = ahead
			require.NoError(t, write(w, 1, span(0, 20)))
			c.lock.Lock()
			defer c.lock.Unlock()
			return maps.Clone(c.told)
		}
		first := toldAfterWrite(1, 1)
		require.NotEmpty(t, first)
		require.Equal(t, first, toldAfterWrite(1, 1))
		require.Equal(t, first, toldAfterWrite(2, 0))
		require.Empty(t, toldAfterWrite(2, 0))
		require.NotEmpty(t, toldAfterWrite(9, 0))
		require.Equal(t, first, toldAfterWrite(2, 0), "the folders were put back")
	})
}
