package assign

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

// A summarySet has a bit for each of 64 expressions on a shard.
type summarySet uint64

const allSummaries = ^summarySet(0)

func summariesWhere(holds func(cluster.Affinity) bool) (set summarySet) {
	for i := range 64 {
		if holds(cluster.Affinity(uint64(i+1) * 0x2545f4914f6cdd1d)) {
			set |= 1 << i
		}
	}
	return set
}

// warmParts has the holders of a divided shard drop at once what they no longer keep, and warm the rest bit by bit.
func (w *world) warmParts(id cluster.ShardID) (pending bool) {
	s := &w.m.Shards[id]
	for key := range w.covered[id] {
		if !slices.Contains(s.Warm, key) || !serves(w.m, s, key) {
			delete(w.covered[id], key)
			delete(w.r.TakenOver[key], id)
		}
	}
	if s.Division == nil {
		delete(w.covered, id)
		return false
	}
	if w.covered[id] == nil {
		w.covered[id] = map[cluster.ID]summarySet{}
		for _, k := range s.Division.Keepers {
			if w.warm[replica{k.ID, id}] {
				w.covered[id][k.ID] = allSummaries
			}
		}
	}
	for _, n := range s.Warm {
		if !serves(w.m, s, n) {
			continue
		}
		kept := summariesWhere(func(a cluster.Affinity) bool { return s.Keeps(n, a) })
		w.covered[id][n] = kept & (w.covered[id][n] | summarySet(w.partsRNG.Uint64()))
		pending = pending || w.covered[id][n] != kept
		if w.r.TakenOver[n] == nil {
			w.r.TakenOver[n] = map[cluster.ShardID]uint64{}
		}
		delete(w.r.TakenOver[n], id)
		if s.Handover != nil && w.covered[id][n] == kept {
			w.r.TakenOver[n][id] = s.Handover.Number
		}
	}
	return pending
}

// answered returns the summaries that a gateway with one map can read from nodes that have another.
func (w *world) answered(id cluster.ShardID, gateway, nodes *cluster.Shard) (set summarySet) {
	for n, covered := range w.covered[id] {
		if serves(w.m, gateway, n) && slices.Contains(gateway.Warm, n) && slices.Contains(nodes.Warm, n) {
			set |= covered & summariesWhere(func(a cluster.Affinity) bool { return gateway.Keeps(n, a) && nodes.Keeps(n, a) })
		}
	}
	return set
}

// changeHotShard plays one event, of which each kind takes a holder away or brings one.
func changeHotShard(w *world, round func()) {
	holders := w.m.Shards[0].Holders()
	victim := holders[w.rng.IntN(len(holders))]
	switch w.rng.IntN(6) {
	case 0: // a restart
		w.setState(victim, cluster.Down)
		round()
		w.setState(victim, cluster.Up)
	case 1, 2: // an outage, from which the node returns or not
		w.setState(victim, cluster.Down)
		round()
		w.r.Away[victim] = true
		for range 30 {
			round()
		}
		if w.rng.IntN(2) == 0 {
			w.setState(victim, cluster.Up)
		} else {
			w.lose(victim)
			w.add(1)
		}
	case 3:
		w.m.Leaving = []cluster.ID{victim}
		w.add(1)
	case 4:
		w.readCPU[0] = 0
		w.m.Clock += (27 * time.Hour).Milliseconds()
	case 5:
		w.readCPU[0] = 4e6
	}
}

func TestEverySummaryIsCoveredWhileHoldersComeAndGo(t *testing.T) {
	for seed := range suite.Size[uint64](3, 12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, placement.Layout{Shards: 1, Spread: 1}, 24, []int{0, 3, 8}[seed%3])
			w.r.Loads[0] = 50_000
			w.settle()
			w.readCPU = []int64{4e6}
			handovers := 0
			step := func() bool {
				old := w.m.Shards[0]
				isBusy := w.round()
				s := &w.m.Shards[0]
				if old.Division != nil {
					require.Equal(t, allSummaries, w.answered(0, s, s), "was %+v\nis %+v", old, s)
					require.Equal(t, allSummaries, w.answered(0, &old, s), "the gateway is a map behind")
					require.Equal(t, allSummaries, w.answered(0, s, &old), "the nodes are a map behind")
				}
				if old.Handover != nil && old.Handover == s.Division {
					handovers++
				}
				return isBusy
			}
			for range 60 {
				for rounds := 0; step(); rounds++ {
					require.Less(t, rounds, 1000, "the shard does not settle")
				}
				s := &w.m.Shards[0]
				require.Nil(t, s.Handover)
				require.Equal(t, len(s.Readers) > 0, s.Division != nil)
				changeHotShard(w, func() { step() })
			}
			require.Greater(t, handovers, 20)
		})
	}
}
