package replica

// The protocol itself is tested in package sim.

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func at(epoch uint32, index uint64) cluster.Position {
	return cluster.Position{Epoch: epoch, Index: index}
}

// The slow twin lists every position.
func TestHistoryAgainstAList(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		h, list := History{}, []cluster.Position{{}}
		for range 200 {
			switch i := rng.IntN(len(list)); rng.IntN(20) {
			case 0:
				h.Cut(list[i].Index)
				list = list[:i+1]
			case 1:
				h.Trim(list[i].Index)
				list = list[i:]
			default:
				last := list[len(list)-1]
				list = append(list, at(last.Epoch+uint32(rng.IntN(7)/3), last.Index+1))
				h.Append(list[len(list)-1].Epoch)
			}
			require.Equal(t, list[len(list)-1], h.Last(), "seed %d", seed)
			probe := at(rng.Uint32N(h.last.Epoch+2), rng.Uint64N(h.last.Index+2))
			require.Equal(t, slices.Contains(list, probe), h.Contains(probe), "seed %d", seed)
			below := slices.DeleteFunc(slices.Clone(list), func(p cluster.Position) bool { return p.Epoch > probe.Epoch || p.Index > probe.Index })
			floor, ok := h.maybeFloor(probe)
			require.Equal(t, len(below) > 0, ok, "seed %d", seed)
			if ok {
				require.Equal(t, below[len(below)-1], floor, "seed %d", seed)
			}
		}
	}
}

func TestFoundJoinsTheLogToTheCheckpoint(t *testing.T) {
	type record struct {
		prev   cluster.Position
		epoch  uint32
		commit uint64
	}
	for name, c := range map[string]struct {
		checkpoint, last cluster.Position
		records          []record
		commit           uint64
		doubtful         bool
	}{
		"a replaced tail":      {at(0, 0), at(2, 2), []record{{at(0, 0), 1, 0}, {at(1, 1), 1, 1}, {at(1, 2), 1, 1}, {at(1, 1), 2, 1}}, 1, false},
		"a trimmed start":      {at(1, 6), at(1, 7), []record{{at(1, 5), 1, 4}, {at(1, 6), 1, 5}}, 6, false},
		"a copy, then nothing": {at(3, 2), at(3, 2), []record{{at(0, 0), 1, 0}, {at(1, 1), 1, 0}, {at(1, 2), 1, 0}}, 2, false},
		"a copy, then more":    {at(3, 9), at(3, 10), []record{{at(0, 0), 1, 1}, {at(3, 9), 3, 10}}, 10, false},
		"a hole":               {at(0, 0), at(1, 1), []record{{at(0, 0), 1, 0}, {at(1, 2), 1, 2}}, 0, true},
	} {
		f := Found{Checkpoint: c.checkpoint}
		for _, r := range c.records {
			f.Add(r.prev, r.epoch, r.commit)
		}
		f.Anchor()
		require.Equal(t, []any{c.last, c.commit, c.doubtful}, []any{f.Log.Last(), f.Commit, f.Doubtful}, name)
	}
}

func FuzzFrame(f *testing.F) {
	want := Frame{Cluster: "c", From: "a", To: "b", Boot: 1, ToBoot: 2, Stream: 3, Seq: 4, First: true, Want: 5, Drained: 6, Sent: 7, Echo: 8, Unfit: true, Leaving: true, Messages: []Message{
		{Kind: KindState, Shard: 9, Epoch: 2, N: 77, Flags: Trusted | Ready, Pos: at(1, 5)},
		{Kind: KindEntry, Shard: 1000, N: 4, Pos: at(2, 6), Data: []byte("entry")},
		{Kind: KindAck, Shard: 3, N: 6},
	}}
	var got Frame
	require.NoError(f, got.Decode(want.Append(nil)))
	require.Equal(f, want, got)
	f.Add(want.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var frame, again Frame
		if frame.Decode(b) == nil {
			require.NoError(t, again.Decode(frame.Append(nil)))
			require.Equal(t, frame, again)
		}
	})
}
