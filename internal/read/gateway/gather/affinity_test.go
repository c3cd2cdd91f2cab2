package gather

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// The summaries of one expression share their work on a replica, so their reads should meet there whatever else a query asks.
func TestChoicesWithOneSeedMeetOnOneReplica(t *testing.T) {
	peers := []*peer{{hash: 11}, {hash: 2222}, {hash: 333333}, {hash: 44444444}}
	chosen := func(choices ...choice) *peer {
		nodes := candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1, 2, 3}}, 0)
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
			assign(choices, candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1, 2, 3}}, 0))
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

func TestOtherReadsLeaveACrowdedMachineButNotADistantOne(t *testing.T) {
	shareAfter := func(distance, queue, silence time.Duration) (share float64) {
		peers := []*peer{{hash: cluster.NodeHash("a")}, {hash: cluster.NodeHash("b")}}
		for i := range time.Duration(300) {
			peers[0].lag.add(distance+i%3*queue, time.Second)
			peers[1].lag.add(time.Millisecond, time.Second)
		}
		for seed := range uint64(2000) {
			choices := []choice{{seed: seed * 0x2545f4914f6cdd1d, options: []int{0, 1}}}
			assign(choices, candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1}}, time.Second+silence))
			share += float64(1-choices[0].node) / 2000
		}
		return share
	}
	require.InDelta(t, 0.5, shareAfter(10*time.Millisecond, 0, 0), 0.05)
	require.InDelta(t, 1.0/9, shareAfter(time.Millisecond, usualLag, 0), 0.03)
	require.InDelta(t, 0.5, shareAfter(time.Millisecond, usualLag, time.Minute), 0.05, "it is tried again")
}

func TestStickyReadsLeaveACrowdedMachineOneByOne(t *testing.T) {
	shareAt := func(own, other time.Duration) (share float64) {
		peers := []*peer{{hash: cluster.NodeHash("a")}, {hash: cluster.NodeHash("b")}}
		peers[0].lag.mean.Store(int64(own))
		peers[1].lag.mean.Store(int64(other))
		for seed := range uint64(2000) {
			choices := []choice{{sticky: true, seed: seed * 0x2545f4914f6cdd1d, options: []int{0, 1}}}
			assign(choices, candidatesOf(choices, &routes{peers: peers, zones: []int{0, 1}}, 0))
			share += float64(1-choices[0].node) / 2000
		}
		return share
	}
	require.InDelta(t, 0.5, shareAt(usualLag, 0), 0.05)
	require.InDelta(t, 0.5, shareAt(8*usualLag, 4*usualLag), 0.05, "both are crowded")
	require.InDelta(t, 0.25, shareAt(2*usualLag, 0), 0.05)
	require.Zero(t, shareAt(4*usualLag, 0))
}

func TestAReplicaThatStandsByIsNotColdForLackingASummary(t *testing.T) {
	const seed = 77
	preferred, standby := &peer{hash: 1}, &peer{hash: 2}
	if cluster.Affinity(seed).Rank(preferred.hash) < cluster.Affinity(seed).Rank(standby.hash) {
		preferred, standby = standby, preferred
	}
	isColdAfter := func(lacking, answering *peer) bool {
		j := &job{shards: []cluster.ShardID{0}, state: []shardState{answered}, inUse: true, sticky: true, seed: seed}
		j.tried = map[attempt]outcome{{0, lacking}: {attest: shardapi.Attest{Status: shardapi.NotCovered}}}
		item{job: j}.noteCold(&cluster.Map{Shards: make([]cluster.Shard, 1)}, answering, 0)
		return lacking.coldUntil.Load() > 0
	}
	require.False(t, isColdAfter(standby, preferred))
	require.True(t, isColdAfter(preferred, standby))
}
