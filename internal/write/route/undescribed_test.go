package route_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// described is a body that also describes a family.
type described struct {
	ids
	family string
}

func (b described) Metadata(uint32) (batch.Metadata, error) {
	return batch.Metadata{Name: b.family}, nil
}

func TestSamplesDoNotWaitForTheShardOfTheirDescription(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(12)
		w, m := c.Writer(t, route.Config{}), c.Map()
		primaryOf := func(id cluster.ShardID) string { return string(m.Shards[id].View.Primary) }
		family := "f"
		for primaryOf(m.HomeOf(family)) == primaryOf(m.ShardOf(lset(1))) {
			family += "f"
		}
		send := func(withSample bool) error {
			req, err := w.Begin(t.Context(), 1000)
			require.NoError(t, err)
			defer req.Release()
			req.Describe(w.Hasher().Sum([]byte(family)), 0)
			if withSample {
				req.Series(w.Hasher().Sum([]byte("series")), 0)
				req.Float(time.Now().UnixMilli(), 1)
			}
			require.NoError(t, req.Resolve(described{ids{1}, family}))
			_, err = req.Commit()
			return err
		}
		var isBack atomic.Bool
		c.Before = func(ctx context.Context, node string) error {
			if isBack.Load() {
				return nil
			}
			return pause(primaryOf(m.HomeOf(family)))(ctx, node)
		}
		require.NoError(t, send(true))
		require.Len(t, c.Samples(), 1)
		require.Error(t, send(false), "only a failure makes its sender repeat it")

		isBack.Store(true)
		require.NoError(t, send(true))
		require.Len(t, c.Metadata(), 1)
	})
}

// describeDuringOutage acknowledges one write for each of some families while their shard's primary is paused. It returns the function
// that wakes it.
func describeDuringOutage(t *testing.T, c *routetest.Cluster, w *route.Writer, families int) (wake func()) {
	m := c.Map()
	primaryOf := func(id cluster.ShardID) string { return string(m.Shards[id].View.Primary) }
	family := "f"
	for primaryOf(m.HomeOf(family)) == primaryOf(m.ShardOf(lset(1))) {
		family += "f"
	}
	away := primaryOf(m.HomeOf(family))
	var isBack atomic.Bool
	c.Before = func(ctx context.Context, node string) error {
		if isBack.Load() {
			return nil
		}
		return pause(away)(ctx, node)
	}
	for i := 0; families > 0; i++ {
		family := fmt.Sprint("job", i)
		if primaryOf(m.HomeOf(family)) != away {
			continue
		}
		families--
		req, err := w.Begin(t.Context(), 1000)
		require.NoError(t, err)
		req.Describe(w.Hasher().Sum([]byte(family)), 0)
		req.Series(w.Hasher().Sum([]byte("series")), 0)
		req.Float(time.Now().UnixMilli(), 1)
		require.NoError(t, req.Resolve(described{ids{1}, family}))
		_, err = req.Commit()
		require.NoError(t, err)
		req.Release()
	}
	require.Empty(t, c.Metadata())
	return func() {
		isBack.Store(true)
		time.Sleep(time.Minute)
	}
}

func TestAnAcknowledgedDescriptionIsStoredOnceItsShardIsBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(12)
		w := c.Writer(t, route.Config{})
		wake := describeDuringOutage(t, c, w, 7)
		time.Sleep(10 * time.Minute)
		wake()
		require.Len(t, c.Metadata(), 7)
		time.Sleep(time.Minute)
		require.Len(t, c.Metadata(), 7, "none is sent again")
	})
}

func TestKnownAGatewayThatStopsLosesTheDescriptionsThatItOwes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(12)
		w := c.Writer(t, route.Config{})
		wake := describeDuringOutage(t, c, w, 1)
		require.NoError(t, w.Close())
		c.Writer(t, route.Config{})
		wake()
		var broken error
		if len(c.Metadata()) == 0 {
			broken = errors.New("an acknowledged description is not stored")
		}
		knownbug.Open(t, "owed-description-is-lost", broken)
	})
}

func TestADescriptionIsSentAgainAfterAnAcceptedLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(3)
		w := c.Writer(t, route.Config{})
		sentAfterOneMore := func() int {
			req, err := w.Begin(t.Context(), 1000)
			require.NoError(t, err)
			defer req.Release()
			req.Describe(w.Hasher().Sum([]byte("f")), 0)
			require.NoError(t, req.Resolve(described{ids{1}, "f"}))
			_, err = req.Commit()
			require.NoError(t, err)
			synctest.Wait()
			return len(c.Metadata())
		}
		require.Equal(t, 1, sentAfterOneMore())
		require.Equal(t, 1, sentAfterOneMore())
		c.Map().Shards[c.Map().HomeOf("f")].View.LastFresh++
		require.Equal(t, 2, sentAfterOneMore())
	})
}
