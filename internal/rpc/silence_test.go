package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/sched"
)

func TestAPausedCallersReadsEnd(t *testing.T) {
	t.Parallel()
	s, _ := pair(t, nil, nil)
	calls := make(chan context.Context, 1)
	s.Handle(giant, func(ctx context.Context, _ []byte) ([]byte, error) {
		calls <- ctx
		return make([]byte, 4*pieceSize), nil
	})
	paused, err := net.Dial("tcp", s.Addr())
	require.NoError(t, err)
	defer paused.Close()
	_, err = paused.Write(frame{kind: kindCall, id: 1, method: giant.Name}.append(hello{levels: s.levels}.frame().append(nil)))
	require.NoError(t, err)
	select {
	case <-(<-calls).Done():
	case <-time.After(time.Minute):
		t.Fatal("the reply is still held")
	}
}

func TestALiveCallerMayLeaveAnOfferWaiting(t *testing.T) {
	t.Parallel()
	s, p := giantServer(t, noise(1<<20)), NewPool(nil)
	defer p.Close()
	o, done, _ := startGiant(p, s.Addr())
	time.Sleep((silentChecks + 3) * checkEvery)
	o.Fetch(sched.Rank{})
	require.NoError(t, (<-done).err)
}
