package feed

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan/adopt"
)

// history returns states that each follow the one before by a random change, and the maps that they should hold.
func history(t testing.TB, seed uint64, n int) ([]*State, []*cluster.Map) {
	t.Logf("seed %d", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	next := &cluster.Map{Cluster: "c", Layout: placement.Layout{Shards: 4, Spread: 2}, Members: map[cluster.ID]cluster.Member{}, Shards: make([]cluster.Shard, 4)}
	states, want := []*State{Empty()}, []*cluster.Map{nil}
	for i := range n {
		id, u := cluster.ID(fmt.Sprint(rng.IntN(5))), Update{}
		switch rng.IntN(5) {
		case 0:
			next.Members[id] = cluster.Member{ID: id, PID: i}
		case 1:
			delete(next.Members, id)
			next.Departed = []cluster.ID{id}
		case 2:
			u.Plan = adopt.Update{Deltas: [][]byte{states[i].Plan().Next(0).Encode()}}
		default:
			s := &next.Shards[rng.IntN(4)]
			s.View = cluster.View{Epoch: s.View.Epoch + 1, Primary: id, InSync: []cluster.ID{id}, Tokens: []uint64{rng.Uint64()}}
		}
		next.Version, next.Tag, next.Floor = next.Version+1, rng.Uint64(), int64(i)
		u.Maps = [][]byte{EncodeMap(cluster.Diff(want[i], next))}
		s, err := states[i].Apply(u.Encode())
		if err != nil {
			t.Fatal(err)
		}
		states, want, next = append(states, s), append(want, next), next.Clone()
	}
	return states, want
}

func TestAnyHolderCatchesUpWithAnyOther(t *testing.T) {
	states, want := history(t, 1, maxDeltas+50)
	for from := 0; from < len(states); from += 23 {
		for to := 0; to < len(states); to += 31 {
			// The update may have been made for an earlier moment of the holder.
			got, err := states[from].Apply(states[to].Since(states[from/2].Stamp()).Encode())
			newest := max(from, to)
			if err != nil || !reflect.DeepEqual(got.Map, want[newest]) || !got.Stamp().Equal(states[newest].Stamp()) {
				t.Fatalf("from %d to %d: %v", from, to, err)
			}
		}
	}
	for i, s := range states {
		if !reflect.DeepEqual(s.Map, want[i]) {
			t.Fatalf("published map %d was changed", i)
		}
	}
}

func TestMapsWithAnotherPastAreMergedNotMixed(t *testing.T) {
	ours, _ := history(t, 1, 30)
	theirs, _ := history(t, 2, 32)
	a, b := ours[30], theirs[32]
	if _, err := a.Apply(b.Since(theirs[30].Stamp()).Encode()); err == nil {
		t.Error("deltas of another history were applied")
	}
	if b.Map.Follows(a.Map) {
		t.Fatal("these histories should each have a view that the other lacks")
	}
	merged := cluster.Merge(a.Map, b.Map)
	merged.Version++
	if !merged.Follows(a.Map) || !merged.Follows(b.Map) {
		t.Errorf("the merged map takes something back: %+v", merged)
	}
}

func TestDeltasThatAreKnownAreNotDecodedAgain(t *testing.T) {
	states, _ := history(t, 1, 30)
	known := states[30].Since(states[10].Stamp()).Maps
	allocations := testing.AllocsPerRun(1, func() {
		if got, err := states[30].WithMaps(known); got != states[30] || err != nil {
			t.Errorf("known deltas changed the state: %v", err)
		}
	})
	if allocations > 0 {
		t.Errorf("%d known deltas took %v allocations", len(known), allocations)
	}
}

func FuzzApply(f *testing.F) {
	states, _ := history(f, 3, 8)
	f.Add(states[8].Whole().Encode())
	f.Add(states[8].Since(states[4].Stamp()).Encode())
	f.Fuzz(func(t *testing.T, update []byte) {
		for _, old := range []*State{states[0], states[4]} {
			s, err := old.Apply(update)
			if err != nil || s.Map == nil {
				continue
			}
			s.Map.Follows(old.Map)
			if len(s.Map.Shards) != s.Map.Layout.Shards || s.Map.Version < old.Map.Stamp().Version {
				t.Errorf("accepted %+v", s.Map)
			}
		}
	})
}
