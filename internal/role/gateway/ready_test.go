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
	coldAt             string // the host of a node that is recovering
	recalls            int
}

func (s *surroundings) readiness() *readiness {
	m := &cluster.Map{Shards: make([]cluster.Shard, 10)}
	m.Members = map[cluster.ID]cluster.Member{"g": {Address: "here:1"}}
	return &readiness{
		self: "g", started: time.Now(),
		recall: func(context.Context) { s.recalls++ },
		currentMap: func() *cluster.Map {
			if s.coldAt == "" {
				return m
			}
			with := m.Clone()
			with.Members["n"] = cluster.Member{Address: s.coldAt + ":2", State: cluster.Up}
			with.Shards[0].Warm, with.Shards[0].Cold = []cluster.ID{"n"}, []cluster.ID{"n"}
			return with
		},
		writable: func(context.Context) error { return s.writeErr },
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

func TestAStartingGatewayLeavesItsMachineToRecoveringNodesWhileAnotherServes(t *testing.T) {
	serving := []controlapi.Reach{{InService: true}}
	for name, tc := range map[string]struct {
		found surroundings
		waits bool
	}{
		"a node beside it recovers":   {surroundings{coldAt: "here", others: serving}, true},
		"the node is elsewhere":       {surroundings{coldAt: "there", others: serving}, false},
		"no other gateway serves":     {surroundings{coldAt: "here", others: []controlapi.Reach{{}}}, false},
		"the other lacks some shards": {surroundings{coldAt: "here", others: []controlapi.Reach{{InService: true, Unreadable: 1}}}, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := tc.found.readiness()
			require.Equal(t, tc.waits, r.ready(t.Context()) != nil, name)
			time.Sleep(longestDeferral)
			require.NoError(t, r.ready(t.Context()), name)
			require.Equal(t, 1, tc.found.recalls, name)
		})
	}

	bubble.Test(t, func(t *testing.T) {
		s := surroundings{coldAt: "here", others: serving}
		r := s.readiness()
		require.Error(t, r.ready(t.Context()))
		s.coldAt = ""
		require.NoError(t, r.ready(t.Context()), "the node has recovered")
		s.coldAt = "here"
		require.NoError(t, r.ready(t.Context()), "one that is in service stays so")
	})
}
