package assign

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

const (
	bytesPerSeries = 1000
	ample          = 1 << 40
)

func (w *world) sizeOf(s int) cluster.Size {
	return cluster.Size{Bytes: w.r.Loads[s] * bytesPerSeries, Memory: w.r.Loads[s]}
}

func (w *world) limitOf(id cluster.ID) cluster.Size {
	limit := cluster.Size{Bytes: ample, Memory: ample}
	if bytes, set := w.disks[id]; set {
		limit.Bytes = bytes
	}
	if w.maxSeries > 0 {
		limit.Memory = w.maxSeries
	}
	return limit
}

// reportCapacities has each node that is up report the shards that it is in sync for.
func (w *world) reportCapacities() {
	for id := range w.m.Members {
		if limit := w.limitOf(id); w.m.Live(id) {
			w.r.Capacities[id] = cluster.Capacity{Shards: map[cluster.ShardID]cluster.Size{}, MaxMemory: limit.Memory, FreeBytes: limit.Bytes}
		}
	}
	for s := range w.m.Shards {
		for _, id := range w.m.Shards[s].View.InSync {
			if c := w.r.Capacities[id]; w.m.Live(id) {
				c.Shards[cluster.ShardID(s)] = w.sizeOf(s)
				c.FreeBytes -= w.sizeOf(s).Bytes
				w.r.Capacities[id] = c
			}
		}
	}
}

func users(s *cluster.Shard) []cluster.ID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Holders(), s.Target, s.View.InSync))))
}

// checkCapacity is the slow twin of the invariant. A node that a round has given a copy must have room for all that the map names it for.
func (w *world) checkCapacity(old *cluster.Map) {
	allowed := map[cluster.ID]int64{}
	for s := range w.m.Shards {
		was, is := &old.Shards[s], &w.m.Shards[s]
		for _, id := range slices.Concat(is.Target, is.Readers) {
			if slices.Contains(users(was), id) {
				continue
			}
			percent := int64(cluster.SafePercent)
			if w.liveCopies(s) < 2 {
				percent = cluster.RescuePercent
			}
			allowed[id] = max(allowed[id], percent)
		}
	}
	if len(allowed) == 0 {
		return
	}
	used := w.used()
	for id, percent := range allowed {
		limit := w.limitOf(id)
		require.LessOrEqual(w.t, used[id].Bytes*100, limit.Bytes*percent, "the disk of %s", id)
		require.LessOrEqual(w.t, used[id].Memory*100, limit.Memory*percent, "the series of %s", id)
	}
}

func (w *world) used() map[cluster.ID]cluster.Size {
	used := map[cluster.ID]cluster.Size{}
	for s := range w.m.Shards {
		for _, id := range users(&w.m.Shards[s]) {
			used[id] = used[id].Plus(w.sizeOf(s))
		}
	}
	return used
}

func (w *world) liveCopies(s int) int {
	return len(slices.DeleteFunc(slices.Clone(w.m.Shards[s].View.InSync), func(id cluster.ID) bool { return !w.m.Live(id) }))
}

// shardsWith counts the shards that have so many live copies.
func (w *world) shardsWith(copies int) (count int) {
	for s := range w.m.Shards {
		if w.liveCopies(s) == copies {
			count++
		}
	}
	return count
}

// filledWorld has 64 equal shards, which take a share of each node's disk.
func filledWorld(t *testing.T, nodes, zones int, percent int64) *world {
	w := newWorld(t, 1, small, nodes, zones)
	for s := range w.r.Loads {
		w.r.Loads[s] = 10_000
	}
	w.settle()
	for id, size := range w.used() {
		w.disks[id] = size.Bytes * 100 / percent
	}
	w.settle()
	w.copies = 0
	return w
}

func TestARebuildStopsShortOfFullDisksAndSaysWhatToAdd(t *testing.T) {
	for name, lost := range map[string][]cluster.ID{"a node": {"n0000"}, "a zone": {"n0000", "n0003"}} {
		t.Run(name, func(t *testing.T) {
			w := filledWorld(t, 6, 3, 77)
			for _, id := range lost {
				w.lose(id)
			}
			w.settle()
			need := Shortage(w.m, w.r)
			require.Positive(t, w.copies, "what fits is rebuilt")
			require.Positive(t, need.Copies)
			require.Equal(t, need.Copies, w.shardsWith(2))

			w.add(1)
			w.disks["n0006"] = need.DiskBytes
			w.settle()
			require.Equal(t, small.Shards, w.shardsWith(3))
			require.Zero(t, Shortage(w.m, w.r))
		})
	}
}

// The forecast errs on the safe side, since it does not count on moves for balance to make room.
func TestALossThatDoesNotFitWasForecast(t *testing.T) {
	for percent := int64(50); percent <= 90; percent += 4 {
		w := filledWorld(t, 6, 3, percent)
		h := Headroom(w.m, w.r)
		require.Zero(t, h.Now)
		require.InDelta(t, percent, h.Nodes["n0000"].Disk, 1)
		require.Equal(t, percent > 63, h.AfterLoss.Copies > 0, "at %d%%, where three nodes would each get a third more", percent)
		w.lose("n0000")
		w.settle()
		require.GreaterOrEqual(t, h.AfterLoss.Copies, w.shardsWith(2), "at %d%%", percent)
	}

	w := filledWorld(t, 3, 0, 90)
	require.Zero(t, Headroom(w.m, w.r).AfterLoss, "three nodes never rebuild")
}

func TestTheLastNodeOfAZoneIsNotGivenTheWholeCluster(t *testing.T) {
	t.Parallel()
	for name, maxSeries := range map[string]int64{"its series limit": 250_000, "the mean load": 1_200_000} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, placement.Layout{Shards: 256, Spread: 8}, 30, 3)
			w.r.Loads = slices.Repeat([]int64{4000}, 256)
			w.maxSeries = maxSeries
			w.settle()
			for i := 5; i < 30; i += 3 {
				w.lose(cluster.ID(fmt.Sprintf("n%04d", i)))
			}
			w.settle()
			require.Equal(t, 256, w.shardsWith(3))
			const mean, lot = 3 * 256 * 4000 / 21, 4000
			require.Less(t, w.used()["n0002"].Memory, min(maxSeries*cluster.SafePercent/100, 3*mean+lot))
			require.Equal(t, w.figures().sharedZones, Headroom(w.m, w.r).SharingZone)

			w.add(27)
			w.settle()
			require.Zero(t, w.figures().sharedZones, "the copies spread out again once the zone has room")
		})
	}
}

func TestShardsThatAreDownAreCopiedFirstAndAtOnce(t *testing.T) {
	w := filledWorld(t, 12, 0, 40)
	w.add(3) // so that the throttle is taken up by moves for balance
	w.round()
	s := slices.IndexFunc(w.m.Shards, func(sh cluster.Shard) bool { return sh.Target == nil })
	dead := slices.Clone(w.m.Shards[s].Replicas[:2])
	for _, id := range dead {
		w.setState(id, cluster.Down)
		w.r.Away[id] = true
	}
	w.round()
	require.Greater(t, w.shardsWith(1), 4)
	for s, sh := range w.m.Shards {
		if w.liveCopies(s) == 1 {
			require.NotEmpty(t, sh.Joining, "shard %d", s)
		} else {
			require.False(t, sh.Rebuilding, "shard %d still has two copies, and waits", s)
		}
	}
	w.settle()
	require.Zero(t, w.shardsWith(1))
}

// A zone is down, and an overloaded node of another misses its heartbeats.
func TestANodeThatIsSilentForAMomentHasNoShardCopied(t *testing.T) {
	w := filledWorld(t, 12, 0, 40)
	away, silent := w.m.Shards[0].Replicas[0], w.m.Shards[0].Replicas[1]
	moves := func() int {
		Next(w.m, w.r)
		return len(slices.DeleteFunc(slices.Clone(w.m.Shards), func(s cluster.Shard) bool { return !s.Rebuilding }))
	}
	w.r.Steady = true
	w.setState(away, cluster.Down)
	w.r.Away[away] = true
	w.round()
	w.setState(silent, cluster.Down)
	w.r.JustDown = map[cluster.ID]bool{silent: true}
	require.Zero(t, moves())

	w.r.JustDown = nil
	require.NotZero(t, moves())
	w.setState(silent, cluster.Up)
	require.Zero(t, moves(), "the shards are up again, and the other node may yet return")
}

func TestASecondCopyGetsRoomThatAThirdDoesNot(t *testing.T) {
	w := filledWorld(t, 6, 0, 84)
	w.lose(w.m.Shards[0].Replicas[0])
	w.settle()
	require.Zero(t, w.copies)
	w.lose(w.m.Shards[0].Replicas[1])
	w.settle()
	require.Equal(t, 6, w.copies, "two for each node of the other team")
}

func TestASecondCopyIsMadeThoughNoNodeIsLeftForAThird(t *testing.T) {
	w := filledWorld(t, 4, 0, 10)
	w.lose("n0000")
	w.lose("n0001")
	w.settle()
	require.Equal(t, small.Shards, w.shardsWith(2))
}

func TestAFullNodeGivesShardsAwayAndGetsNoneBack(t *testing.T) {
	w := filledWorld(t, 6, 0, 50)
	w.disks["n0000"] = w.used()["n0000"].Bytes
	w.settle()
	require.Equal(t, 2, w.copies)
	require.EqualValues(t, 93, Headroom(w.m, w.r).Nodes["n0000"].Disk)
}

func TestAFullNodeGivesAwayNoShardThatLacksACopy(t *testing.T) {
	w := filledWorld(t, 6, 0, 50)
	team := w.m.Shards[0].Replicas
	w.disks[team[0]] = w.used()[team[0]].Bytes
	w.lose(team[1])
	w.reportCapacities()
	survey(w.m, w.r).drainFull()
	for _, s := range w.m.Shards {
		if slices.Contains(s.Replicas, team[1]) {
			require.Nil(t, s.Target)
		}
	}
}

func TestAMoveToADiskThatFillsIsCalledOff(t *testing.T) {
	w := filledWorld(t, 3, 0, 50)
	w.add(1)
	w.round()
	require.NotZero(t, w.used()["n0003"])
	w.disks["n0003"] = 1
	w.reportCapacities()
	Next(w.m, w.r)
	require.Zero(t, w.used()["n0003"])
}

func TestNodesOnOneDiskShareItsFreeSpace(t *testing.T) {
	w := filledWorld(t, 3, 0, 50)
	w.add(4)
	for _, id := range w.nodes()[3:] {
		w.r.Capacities[id] = cluster.Capacity{MaxMemory: ample, FreeBytes: 3 * w.sizeOf(0).Bytes, Disk: "one"}
	}
	Next(w.m, w.r)
	var given cluster.Size
	for _, id := range w.nodes()[3:] {
		given = given.Plus(w.used()[id])
	}
	require.Equal(t, 2*w.sizeOf(0).Bytes, given.Bytes)
}

func TestNothingMovesBeforeItsSizeIsKnown(t *testing.T) {
	w := filledWorld(t, 6, 0, 10)
	w.lose("n0000")
	clear(w.r.Capacities) // as under a new leader
	Next(w.m, w.r)
	require.False(t, slices.ContainsFunc(w.m.Shards, func(s cluster.Shard) bool { return s.Target != nil }))
}

func TestALeavingNodeWaitsForItsZonesRestart(t *testing.T) {
	w := filledWorld(t, 6, 3, 10)
	w.m.Leaving = []cluster.ID{"n0000"}
	w.setState("n0003", cluster.Down)
	w.settle()
	require.Zero(t, w.figures().sharedZones)
	w.setState("n0003", cluster.Up)
	w.settle()
	require.NotContains(t, w.m.Members, cluster.ID("n0000"))
}

// Each round checks the invariant.
func TestRandomHistoriesOnTightDisks(t *testing.T) {
	t.Parallel()
	seeds := []uint64{533, 1067, 1634} // In these, a node is promised a copy of a shard whose last holder then dies.
	for seed := range suite.Size[uint64](6, 40) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(t, seed, small, 9, 3*int(seed%2))
		addNode := func() {
			w.add(1)
			w.disks[cluster.ID(fmt.Sprintf("n%04d", w.nextID-1))] = (20_000 + w.rng.Int64N(200_000)) * bytesPerSeries
		}
		for s := range w.r.Loads {
			w.r.Loads[s] = w.rng.Int64N(10_000)
		}
		used := w.used()
		for _, id := range w.nodes() {
			w.disks[id] = used[id].Bytes * 100 / (50 + w.rng.Int64N(50))
		}
		w.maxSeries = 180_000
		for range 30 {
			nodes := w.nodes()
			switch id := nodes[w.rng.IntN(len(nodes))]; w.rng.IntN(5) {
			case 0:
				addNode()
			case 1:
				w.lose(id)
			case 2:
				w.setState(id, cluster.Up)
			case 3:
				w.m.Leaving = append(slices.Clone(w.m.Leaving), id)
				addNode()
			case 4:
				w.r.Loads[w.rng.IntN(small.Shards)] = w.rng.Int64N(20_000)
			}
			for range w.rng.IntN(12) {
				w.round()
			}
		}
		for _, id := range w.nodes() {
			w.setState(id, cluster.Up)
		}
		w.settle()
		w.add(12)
		w.settle()
		require.Equal(t, small.Shards, w.shardsWith(3), "seed %d", seed)
		require.Empty(t, w.m.Leaving, "seed %d", seed)
	}
}

// BenchmarkLargeFleet times a round and a forecast for 999 nodes and 8,192 shards.
func BenchmarkLargeFleet(b *testing.B) {
	for _, c := range []struct {
		name        string
		lost        int // of one zone's 333
		diskPercent int64
	}{{"settled", 0, 50}, {"no room for a loss", 0, 90}, {"one node left of a zone", 332, 50}, {"no room for a lost zone", 333, 90}} {
		w := newWorld(b, 1, placement.Layout{Shards: 8192, Spread: 8}, 999, 3)
		w.r.Loads = slices.Repeat([]int64{3600}, 8192)
		w.maxSeries = 1_200_000
		for id, size := range w.used() {
			w.disks[id] = size.Bytes * 100 / c.diskPercent
		}
		for i := range c.lost {
			w.lose(cluster.ID(fmt.Sprintf("n%04d", 3*i)))
		}
		w.settle()
		b.Run(c.name+"/round", func(b *testing.B) {
			for b.Loop() {
				Next(w.m.Clone(), w.r)
			}
		})
		b.Run(c.name+"/forecast", func(b *testing.B) {
			for b.Loop() {
				Headroom(w.m, w.r)
			}
		})
	}
}

func TestADecommissionThatEndsInSharedZonesWasForecast(t *testing.T) {
	for percent := int64(30); percent <= 62; percent += 4 {
		w := filledWorld(t, 6, 3, percent)
		w.m.Leaving = []cluster.ID{"n0000"}
		forecast := ZoneShortage(w.m, w.r).Copies
		require.Equal(t, percent > 42, forecast > 0, "at %d%%, where its zone's other node gets twice that", percent)
		w.settle()
		require.Equal(t, forecast, w.figures().sharedZones, "at %d%%", percent)
	}
}
