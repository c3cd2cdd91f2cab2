package host

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pulse"
)

func TestReplicasAgreeAfterDeletionsBesideNewSeriesAndCrashes(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	ctx, stop := context.WithCancel(t.Context())
	var (
		clients         sync.WaitGroup
		born, deletions atomic.Int64
	)
	defer clients.Wait()
	defer stop()
	for range 4 {
		g := r.gateway(time.Minute)
		clients.Go(func() {
			for pulse.Sleep(ctx, time.Millisecond) {
				_ = g.write(fmt.Sprint(born.Add(1)), 1) // the replicas must agree on one that failed too
			}
		})
	}
	operator := r.gateway(time.Minute)
	clients.Go(func() {
		for pulse.Sleep(ctx, 50*time.Millisecond) {
			if operator.deleteAll() == nil {
				deletions.Add(1)
			}
		}
	})
	awaitDeletions := func() {
		enough := deletions.Load() + 3
		r.eventually("more deletions succeed", func() bool { return deletions.Load() >= enough })
	}
	for i := range r.nodes {
		awaitDeletions()
		r.kill(i)
		awaitDeletions()
		r.start(i)
		r.heal()
	}
	awaitDeletions()
	stop()
	clients.Wait()
	require.NoError(t, operator.write("last", 1))
	r.heal()
	r.eventually("the replicas have applied the same logs", func() bool {
		for _, id := range r.shards() {
			if pos := r.held(0, id).Position(); r.held(1, id).Position() != pos || r.held(2, id).Position() != pos {
				return false
			}
		}
		return true
	})
	want := r.contents(0, r.shards()...)
	require.Contains(t, want, `{__name__="m", job="last"}`)
	r.requireOnAll(want)
}
