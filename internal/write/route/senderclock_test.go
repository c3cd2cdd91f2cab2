package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestTheSendersClockFollowsTheFreshestRecentWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := routetest.New(3).Writer(t, route.Config{})
		require.Zero(t, w.SendersNow())
		writeAged := func(age time.Duration, id int) {
			require.NoError(t, write(w, time.Now().Add(-age).UnixMilli(), span(id, id+1)))
		}
		writeAged(5*time.Second, 0)
		writeAged(time.Hour, 1)
		require.WithinDuration(t, time.Now().Add(-5*time.Second), w.SendersNow(), time.Second)
		require.InDelta(t, 3600, w.SendersLag().Seconds(), 1)

		time.Sleep(20 * time.Minute)
		require.WithinDuration(t, time.Now().Add(-5*time.Second), w.SendersNow(), time.Second, "it runs on with no writes")
		for range 11 {
			time.Sleep(time.Minute)
			writeAged(time.Hour, 1)
		}
		require.WithinDuration(t, time.Now().Add(-time.Hour), w.SendersNow(), time.Second)
	})
}
