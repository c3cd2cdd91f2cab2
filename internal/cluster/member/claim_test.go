package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
)

func TestClaimsToADeadWitnessBackOff(t *testing.T) {
	for live, most := range map[bool]int{true: 52, false: 11} {
		claims := 0
		for elapsed, wait := time.Duration(0), time.Duration(0); elapsed < time.Minute; elapsed += wait {
			claims, wait = claims+1, nextClaimPause(wait, live)
		}
		require.LessOrEqual(t, claims, most, "in a minute")
	}
}

func TestTheBackOffEndsWhenTheMapHasTheWitnessUp(t *testing.T) {
	with := func(state cluster.State) *feed.State {
		return &feed.State{Map: &cluster.Map{Members: map[cluster.ID]cluster.Member{"w": {ID: "w", State: state}}}}
	}
	a := &Agent{ctx: t.Context(), tried: with(cluster.Down)}
	down, done := a.tried.Map.Members["w"], make(chan struct{})
	go func() {
		a.awaitReturn(down, time.Hour)
		close(done)
	}()
	a.mu.Lock()
	a.tried = with(cluster.Up)
	a.mu.Unlock()
	a.progress.fire()
	<-done
}
