package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestAGatewayRemembersItsLatestSenderForAnHour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		w := routetest.New(1).Writer(t, route.Config{})
		require.NoError(t, write(w, time.Now().Add(-day).UnixMilli(), ids{1}))
		for minute := range 130 {
			require.NoError(t, write(w, time.Now().UnixMilli(), ids{2}))
			switch lag := w.SendersLag().Round(time.Minute); {
			case minute < 60:
				require.Equal(t, day, lag)
			case minute > 122:
				require.Zero(t, lag)
			}
			time.Sleep(time.Minute)
		}
	})
}
