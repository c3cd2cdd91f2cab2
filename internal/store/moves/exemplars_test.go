package moves_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// movingWithExemplars has exemplars of the metric m, and of another on every shard. It returns their bytes.
func movingWithExemplars(t *testing.T, budget int64) (c *moving, st *store.Store, bytes int64) {
	c = newMoving(t)
	st, err := store.Open(t.TempDir(), store.Options{MaxExemplarBytes: budget})
	require.NoError(t, err)
	t.Cleanup(func() { _ = st.Close() })
	now := hoursAgo(1)
	var records exemplar.Records
	for i := range int64(200) {
		records = records.Append(exemplar.Exemplar{T: now - 200 + i, V: float64(i)}, 0)
	}
	for id := range c.shards {
		c.shards[id] = storetest.Open(t, st, cluster.ShardID(id))
		c.shards[id].Write(func(b *batch.Builder) { b.Exemplars(exemplar.Series{Labels: named("other"), Records: records}) })
	}
	for i := range 20 {
		lset := ofInstance("m", i)
		c.write(lset, func(b *batch.Builder) {
			b.Float(b.Define(lset), now, 1)
			b.Exemplars(exemplar.Series{Labels: lset, Records: records})
		})
	}
	return c, st, c.exemplarBytes()
}

func (c *moving) exemplarBytes() (bytes int64) {
	for _, sh := range c.shards {
		bytes += sh.ExemplarBytes()
	}
	return bytes
}

func TestAMoveEvictsNoExemplarThatFitsItsNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, _, budget := movingWithExemplars(t, 0)
		c, st, before := movingWithExemplars(t, budget)
		trimAll := func() {
			time.Sleep(time.Second) // The store keeps its shares for a moment.
			for _, sh := range c.shards {
				sh.Entry(st.ExemplarRoom().Append(batch.Sweep(math.MinInt64 / 4)))
			}
		}
		most := before
		c.between = func(call widen.Call) {
			if call.Entry.Step == widen.Decide {
				for _, sh := range c.shards {
					sh.Reopen()
				}
			}
			trimAll()
			most = max(most, c.exemplarBytes())
		}
		require.True(t, c.drive(c.plan("m")))
		trimAll()
		require.Equal(t, before, c.exemplarBytes())
		require.Greater(t, most, budget, "both copies were there at once")

		lset := ofInstance("m", 0)
		c.write(lset, func(b *batch.Builder) {
			b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records(nil).Append(exemplar.Exemplar{T: hoursAgo(0)}, 0)})
		})
		trimAll()
		require.LessOrEqual(t, c.exemplarBytes(), budget, "the moved metric counts again")
	})
}
