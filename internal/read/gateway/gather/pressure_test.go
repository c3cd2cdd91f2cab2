package gather

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// Reads that are cancelled take their backlog with them, and a gateway that refuses everything would never hear of it.
func TestAReportOfABacklogDoesNotOutliveIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, p, resp := New(Config{}), new(peer), new(shardapi.Response)
		resp.Pressure[sched.Fresh] = sched.Pressure{Backlog: time.Hour, Stretch: 100}
		g.hear(p, resp.Append(nil))
		require.Equal(t, 100*time.Second, p.delay(sched.Fresh, time.Second, g.now()))
		require.Zero(t, p.delay(sched.Established, time.Second, g.now()))
		time.Sleep(2 * time.Second)
		require.Zero(t, p.delay(sched.Fresh, time.Second, g.now()))
	})
}
