package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// surroundings are what a gateway of ten shards finds when it checks.
type surroundings struct {
	unreadable, silent int
	others             []controlapi.Reach
	writeErr           error
	delay              time.Duration
}

func (s *surroundings) readiness() *readiness {
	m := &cluster.Map{Shards: make([]cluster.Shard, 10)}
	return &readiness{
		currentMap: func() *cluster.Map { return m },
		writable:   func(context.Context) error { return s.writeErr },
		unreadable: func(context.Context) ([]cluster.ShardID, error) {
			time.Sleep(s.delay)
			return make([]cluster.ShardID, s.unreadable), nil
		},
		askGateways: func(context.Context) ([]controlapi.Reach, int) { return s.others, s.silent },
	}
}

func TestAGatewayStepsAsideOnlyForABetterOne(t *testing.T) {
	lacking := func(shards int) []controlapi.Reach { return []controlapi.Reach{{InService: true, Unreadable: shards}} }
	for name, tc := range map[string]struct {
		found               surroundings
		becomesReady, stays bool
	}{
		"all is well":                {surroundings{}, true, true},
		"writes fail":                {surroundings{writeErr: errors.New("no primary")}, false, true},
		"it is the only gateway":     {surroundings{unreadable: 2}, false, true},
		"another lacks the same":     {surroundings{unreadable: 2, others: lacking(2)}, true, true},
		"every shard is down":        {surroundings{unreadable: 10, others: lacking(10)}, false, true},
		"another reads more":         {surroundings{unreadable: 2, others: lacking(1)}, false, false},
		"the other is stopping":      {surroundings{unreadable: 2, others: []controlapi.Reach{{}}}, false, true},
		"the larger side of a split": {surroundings{unreadable: 4, silent: 1}, false, true},
		"the smaller side":           {surroundings{unreadable: 6, silent: 1}, false, false},
	} {
		require.Equal(t, tc.becomesReady, tc.found.readiness().ready(t.Context()) == nil, name)

		bubble.Test(t, func(t *testing.T) {
			var s surroundings
			r := s.readiness()
			require.NoError(t, r.ready(t.Context()))
			s = tc.found
			require.Equal(t, tc.stays, r.ready(t.Context()) == nil, name)
		})
	}
}

func TestASlowCheckDoesNotFailALoadBalancersProbe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var s surroundings
		r := s.readiness()
		require.NoError(t, r.ready(t.Context()))

		s = surroundings{unreadable: 10, silent: 1, delay: 3 * time.Second}
		probe, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, r.ready(probe), "the last verdict stands")
		time.Sleep(s.delay)
		require.ErrorContains(t, r.ready(t.Context()), "cut off", "the check has gone on")
		time.Sleep(s.delay)
	})
}

func TestASmallFleetIsAskedAtEveryProbe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var s surroundings
		r := s.readiness()
		require.NoError(t, r.ready(t.Context()))
		s = surroundings{unreadable: 10, silent: 1}
		require.Error(t, r.ready(t.Context()))
	})
}

func TestALargeFleetIsNotAskedAtEveryProbe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var s surroundings
		r := s.readiness()
		m := r.currentMap()
		m.Members = map[cluster.ID]cluster.Member{}
		for i := range 10 * membersPerSecond {
			m.Members[cluster.ID(fmt.Sprint(i))] = cluster.Member{}
		}
		for _, outdate := range []func(){func() { time.Sleep(2 * time.Second) }, func() { m.Version++ }} {
			s = surroundings{}
			require.NoError(t, r.ready(t.Context()))
			s = surroundings{unreadable: 10, silent: 1}
			time.Sleep(9 * time.Second)
			require.NoError(t, r.ready(t.Context()))
			outdate()
			require.Error(t, r.ready(t.Context()))
		}
	})
}
