package gather

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// Reads that are cancelled take their backlog with them, and a gateway that refuses everything would never hear of it.
func TestAReportOfABacklogDoesNotOutliveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, p, resp := New(Config{}), new(peer), new(shardapi.Response)
		resp.Pressure[sched.Fresh] = sched.Pressure{Backlog: time.Hour, Stretch: 100}
		g.hear(p, resp.Append(nil))
		require.Equal(t, 100*time.Second, p.delay(sched.Fresh, time.Second, g.now()))
		require.Zero(t, p.delay(sched.Established, time.Second, g.now()))
		time.Sleep(2 * time.Second)
		require.Zero(t, p.delay(sched.Fresh, time.Second, g.now()))
	})
}

func TestABacklogIsNewOnceItsNodeHasRecovered(t *testing.T) {
	p := new(peer)
	for _, second := range []time.Duration{10, 11, 15, 19} {
		p.noteBacklog(second * time.Second)
	}
	require.EqualValues(t, 10*time.Second, p.backlogSince.Load())
	p.noteBacklog(30 * time.Second)
	require.EqualValues(t, 30*time.Second, p.backlogSince.Load())
}
