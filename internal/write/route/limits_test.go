package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestDecodingStopsAtTheMemoryThatIsFree(t *testing.T) {
	const memory = 16 << 20
	w := routetest.New(3).Writer(t, route.Config{Memory: memory, Timeout: 100 * time.Millisecond})
	decode := func() (samples int, kind fault.Kind) {
		req, err := w.Begin(t.Context(), 1000)
		require.NoError(t, err)
		defer req.Release()
		for req.Series(route.Key{}, 0); !req.Full(); samples++ {
			req.Float(1, 1)
		}
		return samples, fault.KindOf(req.Resolve(ids{0}))
	}
	samples, kind := decode()
	require.Equal(t, fault.KindLimit, kind, "alone, it is too large")
	require.InDelta(t, 2*memory/64, samples, 10)

	other, err := w.Begin(t.Context(), memory/2)
	require.NoError(t, err)
	defer other.Release()
	samples, kind = decode()
	require.Equal(t, fault.KindRefused, kind, "beside another, it may fit later")
	require.LessOrEqual(t, samples, memory/2/64)
}

func TestGatewayWithASlowClockDropsNoSample(t *testing.T) {
	c, now := routetest.New(3), time.Now()
	c.Map().Clock = now.UnixMilli()
	w := c.Writer(t, route.Config{Now: func() time.Time { return now.Add(-72 * time.Hour) }})
	require.NoError(t, write(w, now.UnixMilli(), ids{1}))
	require.Equal(t, fault.KindRefused, fault.KindOf(write(w, now.Add(time.Hour).UnixMilli(), ids{1})))
}

func TestOneRightClockOfTheGatewaysAndTheNodesDropsNoSample(t *testing.T) {
	now := time.Now()
	off := func(by time.Duration) func() time.Time { return func() time.Time { return now.Add(by) } }
	const days = 72 * time.Hour
	for _, cfg := range []route.Config{{Now: off(-days), AgreedNow: off(0)}, {Now: off(0), AgreedNow: off(-days)}} {
		c := routetest.New(3)
		c.Map().Clock = now.Add(-days).UnixMilli() // as after downtime
		w := c.Writer(t, cfg)
		require.NoError(t, write(w, now.UnixMilli(), ids{1}))
		require.Equal(t, fault.KindInvalid, fault.KindOf(write(w, now.Add(time.Hour).UnixMilli(), ids{1})))
	}
	for _, cfg := range []route.Config{{Now: off(days), AgreedNow: off(0)}, {Now: off(0), AgreedNow: off(days)}} {
		c := routetest.New(3)
		c.Map().Clock, c.Map().Floor = now.Add(days).UnixMilli(), now.Add(days/2).UnixMilli()
		require.Equal(t, fault.KindRefused, fault.KindOf(write(c.Writer(t, cfg), now.UnixMilli(), ids{1})))
	}
}

func TestAFloorInTheFutureDropsNoSample(t *testing.T) {
	c, now := routetest.New(3), time.Now()
	c.Map().Clock, c.Map().Floor = now.Add(72*time.Hour).UnixMilli(), now.Add(48*time.Hour).UnixMilli()
	require.Equal(t, fault.KindRefused, fault.KindOf(write(c.Writer(t, route.Config{}), now.UnixMilli(), ids{1})))
}

func TestSmallWritesDoNotQueueBehindHugeOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const memory = 16 << 20
		w := routetest.New(3).Writer(t, route.Config{Memory: memory})
		hog, err := w.Begin(t.Context(), memory)
		require.NoError(t, err)
		for at := range int64(100) { // more in all than there is to borrow
			require.NoError(t, write(w, at, span(0, 1000)))
		}
		hog.Release()
		hog, err = w.Begin(t.Context(), memory)
		require.NoError(t, err, "all was given back")
		hog.Release()
	})
}

func TestAWriteBeyondTheSeriesLimitHoldsNoMemoryForLong(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.RefuseNew = true
		require.Zero(t, took(func() {
			require.Equal(t, fault.KindRefused, fault.KindOf(write(w, 1, span(0, 100))), "history can wait")
		}))
	})
}

func TestASeriesThatMayWaitOutranksOneThatIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.RefuseNew = true
		now := time.Now().UnixMilli()
		for _, times := range [][2]int64{{now, 1}, {1, now}} {
			req, err := w.Begin(t.Context(), 1000)
			require.NoError(t, err)
			for i, at := range times {
				req.Series(w.Hasher().Sum([]byte{byte(i)}), uint32(i))
				req.Float(at, 1)
			}
			require.NoError(t, req.Resolve(span(0, 2)))
			_, err = req.Commit()
			req.Release()
			require.Equal(t, fault.KindRefused, fault.KindOf(err), times)
		}
	})
}
