package assign

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

const (
	nodeMemory = 10_000_000_000
	nodeLimit  = nodeMemory / 100 * cluster.SeriesPercent
)

// weighed is a world whose shards' series differ in size. Its nodes report as real ones do, in counts too.
type weighed struct {
	*world
	memory []int64 // by shard
	// texts has the bytes of some labels by the shards that use them. On each node the first of those to arrive brings them.
	texts   map[[2]int]int64
	bringer map[cluster.ID]map[[2]int]int
	isOld   bool // the nodes are of 0.6.0
}

func newWeighed(t *testing.T, nodes int) *weighed {
	w := newWorld(t, 1, small, nodes, 0)
	return &weighed{world: w, memory: make([]int64, len(w.m.Shards)), texts: map[[2]int]int64{}, bringer: map[cluster.ID]map[[2]int]int{}}
}

// fillTeam spreads a share of the limit over some of a node's shards.
func (w *weighed) fillTeam(id cluster.ID, shards int, percent, bytesEach int64) {
	left := shards
	for s := range w.m.Shards {
		if left > 0 && slices.Contains(w.m.Shards[s].Replicas, id) {
			w.memory[s] = nodeLimit / 100 * percent / int64(shards)
			w.r.Loads[s] = w.memory[s] / bytesEach
			left--
		}
	}
}

// reportOf has a limit that a checkpoint of over 11.7% of the memory lowers, as in package quota.
func (w *weighed) reportOf(id cluster.ID) (_ cluster.Capacity, percent int64) {
	c := cluster.Capacity{Shards: map[cluster.ShardID]cluster.Size{}, Memory: nodeMemory, MaxSeries: nodeMemory / cluster.MemoryPerSeries, FreeBytes: ample}
	var bytes, series, largest int64
	for s := range w.m.Shards {
		if w.m.Shards[s].View.Has(id) {
			size := cluster.Size{Series: w.r.Loads[s]}
			if !w.isOld {
				size.Memory, size.Checkpoint = w.memory[s], w.memory[s]
				size = w.withTexts(id, s, size)
			}
			c.Shards[cluster.ShardID(s)] = size
			bytes += w.memory[s] + size.Text
			series += w.r.Loads[s]
			largest = max(largest, w.memory[s])
		}
	}
	limit := min(nodeLimit, (nodeMemory/100*65-largest)/4*3)
	if series > 0 {
		c.MaxSeries = limit / (bytes / series)
	}
	if !w.isOld {
		c.MaxMemory = limit
		c.MaxCheckpoint = nodeMemory/100*65 - limit/3*4
	}
	return c.InBytes(), 100 * bytes / limit
}

func (w *weighed) withTexts(id cluster.ID, s int, size cluster.Size) cluster.Size {
	if w.bringer[id] == nil {
		w.bringer[id] = map[[2]int]int{}
	}
	for users, bytes := range w.texts {
		if !slices.Contains(users[:], s) {
			continue
		}
		if _, has := w.bringer[id][users]; !has {
			w.bringer[id][users] = s
		}
		if w.bringer[id][users] == s {
			size = size.WithText(size.Text + bytes)
		}
		size.AllText += bytes
	}
	return size
}

// shareTexts gives a node's team pairs of small shards, which together take a share of the limit for their labels. On that team
// the second of each pair has brought them.
func (w *weighed) shareTexts(id cluster.ID, pairs int, percent int64) {
	var shards []int
	for s := range w.m.Shards {
		if slices.Contains(w.m.Shards[s].Replicas, id) {
			shards = append(shards, s)
		}
	}
	w.fillTeam(id, len(shards), 8, 100)
	for i := range pairs {
		users := [2]int{shards[i], shards[len(shards)-1-i]}
		w.texts[users] = nodeLimit / 100 * percent / int64(pairs)
		for _, holder := range w.m.Shards[users[1]].Replicas {
			w.withTexts(holder, users[1], cluster.Size{})
		}
	}
}

// run lets every copy arrive a few rounds after it is promised, and fails if one overfills its node. It returns how many shards lack a copy.
func (w *weighed) run() (short int) {
	for round := range 200 {
		for _, id := range w.nodes() {
			var percent int64
			w.r.Capacities[id], percent = w.reportOf(id)
			require.LessOrEqual(w.t, percent, int64(cluster.SafePercent), id)
		}
		Next(w.m, w.r)
		for s := range w.m.Shards {
			if round%3 == 2 {
				w.progress(cluster.ShardID(s))
			}
		}
	}
	return len(w.m.Shards) - w.shardsWith(MaxCopies)
}

func (w *weighed) outsiderOf(id cluster.ID) cluster.ID {
	i := slices.IndexFunc(w.m.Shards, func(s cluster.Shard) bool { return !slices.Contains(s.Replicas, id) })
	return w.m.Shards[i].Replicas[0]
}

func TestARebuildGoesByTheBytesOfAShardAndNotByItsSeries(t *testing.T) {
	for name, isOld := range map[string]bool{"now": false, "during an upgrade": true} {
		t.Run(name, func(t *testing.T) {
			w := newWeighed(t, 6)
			w.isOld = isOld
			w.r.Filling = true // so that nothing moves for balance
			lost := w.outsiderOf("n0000")
			w.fillTeam("n0000", 4, 60, 110)
			w.fillTeam(lost, 4, 80, 900)
			w.lose(lost)
			require.Equal(t, 1, w.run(), "each of three nodes has room for one of the four")
			need := Shortage(w.m, w.r)
			require.Equal(t, 1, need.Copies)
			require.InEpsilon(t, nodeMemory/5*100/advisedPercent, need.MemoryBytes, 0.01)
		})
	}
}

func TestAnEmptyNodeTakesWhatItsEqualHeld(t *testing.T) {
	for _, c := range []struct {
		shards  int
		percent int64
		isOld   bool
	}{{1, 60, false}, {2, 75, false}, {4, 84, false}, {4, 84, true}} {
		w := newWeighed(t, 3)
		w.isOld = c.isOld
		w.fillTeam("n0000", c.shards, c.percent, 100)
		w.add(1)
		w.lose("n0001")
		require.Zero(t, w.run(), "%+v", c)
	}
}

func TestACopyFitsTheLimitThatItsCheckpointLeaves(t *testing.T) {
	w := newWeighed(t, 6)
	w.r.Filling = true
	lost := w.outsiderOf("n0000")
	w.fillTeam("n0000", 4, 25, 100)
	w.fillTeam(lost, 1, 55, 100) // It lowers a limit by a fifth.
	w.lose(lost)
	require.Equal(t, 1, w.run())
}

func TestShardsAndMetricsThatMoveDoNotCountOnTheSameRoom(t *testing.T) {
	w := newWeighed(t, 6)
	w.r.Filling = true
	lost := w.outsiderOf("n0000")
	w.fillTeam("n0000", 4, 50, 100)
	w.fillTeam(lost, 3, 60, 100)
	w.run()
	target := cluster.ShardID(slices.IndexFunc(w.m.Shards, func(s cluster.Shard) bool { return slices.Contains(s.Replicas, "n0000") }))
	cell := cluster.Size{Memory: nodeLimit / 5}
	require.True(t, RoomOf(w.m, w.r.Capacities, nil).Allows(target, cell, cluster.SafePercent))

	w.r.Arriving = []cluster.Growth{{Targets: []cluster.ShardID{target}, Each: cell}}
	w.lose(lost)
	require.Equal(t, 3, w.run())

	w.r.Arriving = nil
	Next(w.m, w.r) // which promises the copies
	require.False(t, RoomOf(w.m, w.r.Capacities, nil).Allows(target, cell, cluster.SafePercent))
	require.Zero(t, w.run())
}

func TestACopyNeedsRoomForTheLabelsThatAnotherShardHasBrought(t *testing.T) {
	w := newWeighed(t, 6)
	w.r.Filling = true
	lost := w.outsiderOf("n0000")
	w.fillTeam("n0000", 4, 60, 100)
	w.shareTexts(lost, 4, 72)
	w.lose(lost)
	require.Positive(t, w.run())
}

func TestAnEmptyNodeTakesWhatItsEqualHeldWhicheverShardBringsTheLabels(t *testing.T) {
	for _, pairs := range []int{1, 4} {
		w := newWeighed(t, 3)
		w.shareTexts("n0000", pairs, 72)
		w.add(1)
		w.lose("n0001")
		w.run()
		require.Zero(t, w.run(), "%d pairs", pairs)
		require.Zero(t, Shortage(w.m, w.r))
	}
}
