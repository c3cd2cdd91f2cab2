package gather

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The summaries of one expression share their work on a replica, so their reads should meet there whatever else a query asks.
func TestChoicesWithOneSeedMeetOnOneReplica(t *testing.T) {
	peers := []*peer{{hash: 11}, {hash: 2222}, {hash: 333333}, {hash: 44444444}}
	chosen := func(choices ...choice) *peer {
		nodes := candidatesOf(choices, peers)
		assign(choices, nodes)
		return nodes[choices[0].node].peer
	}
	used := map[*peer]bool{}
	for seed := uint64(1); seed < 50; seed++ {
		alone := chosen(choice{loyal: true, seed: seed, options: []int{0, 1}})
		require.Same(t, alone, chosen(choice{loyal: true, seed: seed, options: []int{1, 0}}, choice{loyal: true, seed: seed * 77, options: []int{2, 3}}))
		require.Same(t, alone, chosen(choice{loyal: true, seed: seed, options: []int{0, 1}}, choice{options: []int{0, 2}}, choice{options: []int{0, 3}}))
		alone.asked.Store(20)
		require.Same(t, alone, chosen(choice{loyal: true, seed: seed, options: []int{0, 1}}), "during a dashboard's load")
		alone.asked.Store(40)
		require.NotSame(t, alone, chosen(choice{loyal: true, seed: seed, options: []int{0, 1}}))
		alone.asked.Store(0)
		used[alone] = true
	}
	require.Len(t, used, 2)
}
