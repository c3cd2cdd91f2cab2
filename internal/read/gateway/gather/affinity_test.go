package gather

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// The summaries of one expression share their work on a replica, so their reads should meet there whatever else a query asks.
func TestChoicesWithOneSeedMeetOnOneReplica(t *testing.T) {
	peers := []*peer{{hash: 11}, {hash: 2222}, {hash: 333333}, {hash: 44444444}}
	chosen := func(choices ...choice) *peer {
		nodes := candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1, 2, 3}})
		assign(choices, nodes)
		return nodes[choices[0].node].peer
	}
	used := map[*peer]bool{}
	for seed := uint64(1); seed < 50; seed++ {
		alone := chosen(choice{sticky: true, seed: seed, options: []int{0, 1}})
		require.Same(t, alone, chosen(choice{sticky: true, seed: seed, options: []int{1, 0}}, choice{sticky: true, seed: seed * 77, options: []int{2, 3}}))
		require.Same(t, alone, chosen(choice{sticky: true, seed: seed, options: []int{0, 1}}, choice{options: []int{0, 2}}, choice{options: []int{0, 3}}))
		alone.asked.Store(20)
		require.Same(t, alone, chosen(choice{sticky: true, seed: seed, options: []int{0, 1}}), "during a dashboard's load")
		alone.asked.Store(40)
		require.NotSame(t, alone, chosen(choice{sticky: true, seed: seed, options: []int{0, 1}}))
		alone.asked.Store(0)
		used[alone] = true
	}
	require.Len(t, used, 2)
}

func TestOtherReadsFavourTheCoolerHolder(t *testing.T) {
	peers := []*peer{{hash: cluster.NodeHash("a")}, {hash: cluster.NodeHash("b")}}
	firstGets := func(cpu0, cpu1 int64, wide bool) (share float64) {
		peers[0].cpu.Store(cpu0)
		peers[1].cpu.Store(cpu1)
		for seed := range uint64(2000) {
			choices := []choice{{wide: wide, seed: seed * 0x2545f4914f6cdd1d, options: []int{0, 1}}}
			assign(choices, candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1, 2, 3}}))
			share += float64(1-choices[0].node) / 2000
		}
		return share
	}
	for _, wide := range []bool{false, true} {
		require.InDelta(t, 0.5, firstGets(1e6, 1e6, wide), 0.05)
		require.InDelta(t, 0.5, firstGets(1000, 1500, wide), 0.05, "both are idle")
		require.InDelta(t, 1.0/17, firstGets(2e6, 1e6, wide), 0.02)
	}
}
