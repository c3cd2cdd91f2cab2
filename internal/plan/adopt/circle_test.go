package adopt_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

// A member's disk is from before some nodes went down, and it used version 1 on the word of two of the witnesses that
// took their places. Every other node has missed that version, any two nodes may be silent, and no controller answers.
func TestOldDiskNeverGoesBackWhenWitnessesHaveChanged(t *testing.T) {
	const nodes = 7
	id := func(i int) cluster.ID { return cluster.ID(fmt.Sprint("n", i)) }
	mapWith := func(down int) *cluster.Map {
		m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
		for i := range nodes {
			m.Members[id(i)] = cluster.Member{ID: id(i), Role: cluster.Node, State: []cluster.State{cluster.Up, cluster.Down}[down>>i&1]}
		}
		return m
	}
	circle, old := adopt.Circle(mapWith(0), "self"), adopt.Witnesses(mapWith(0), "self")
	restart := func(holders []cluster.ID, silent ...cluster.ID) *adopt.Member {
		var m adopt.Member
		m.Surround(circle)
		m.Saved(plan.Empty(), old)
		p, asked := m.Claim()
		for _, w := range asked {
			switch {
			case slices.Contains(silent, w):
				m.Failed(w)
			case slices.Contains(holders, w):
				m.Answered(w, p, 1)
			default:
				m.Answered(w, p, 0)
			}
		}
		return &m
	}
	for down := range 1 << nodes {
		witnesses := adopt.Witnesses(mapWith(down), "self")
		for i := 0; len(witnesses) == 3 && i < 3*nodes*nodes; i++ {
			holders, a, b := slices.Delete(slices.Clone(witnesses), i%3, i%3+1), id(i/3%nodes), id(i/3/nodes)
			if restart(holders, a, b).Applied() != nil {
				t.Fatalf("went back to version 0 with version 1 on %v, and %s and %s silent", holders, a, b)
			}
		}
	}
	if restart(nil, "n3").Applied() == nil {
		t.Error("one silent node holds up a restart")
	}
}

// Whatever nodes are down, a version that a member uses is on record with enough of its circle for a process with an
// older disk and no controller to find it, although any one node is silent.
func TestAVersionInUseIsOnRecordWithTheCircle(t *testing.T) {
	first := plan.Empty()
	second, err := first.Apply(first.Next(0))
	if err != nil {
		t.Fatal(err)
	}
	for _, nodes := range []int{1, 2, 3, 4, 11} {
		for down := range 1 << nodes {
			m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
			for i := range nodes {
				id := cluster.ID(fmt.Sprint("n", i))
				m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: []cluster.State{cluster.Up, cluster.Down}[down>>i&1]}
			}
			circle := adopt.Circle(m, "self")
			var before adopt.Member
			before.Surround(circle)
			before.Saved(second, adopt.Witnesses(m, "self"))
			before.Vouched(second.Version)
			held := map[cluster.ID]uint64{}
			_, asked := before.Claim()
			for _, id := range asked {
				if m.Live(id) && before.Applied() == nil {
					held[id] = second.Version
					before.Answered(id, second, second.Version)
				}
			}
			up := slices.DeleteFunc(slices.Clone(circle), func(id cluster.ID) bool { return !m.Live(id) })
			if before.Applied() == nil {
				if len(up) >= 2 {
					t.Fatalf("the version is not used, although %v of the circle are up", up)
				}
				continue
			}
			for _, silent := range append(circle, "") {
				var after adopt.Member
				after.Surround(circle)
				after.Saved(first, circle[:min(3, nodes)])
				after.Failed(silent)
				for _, id := range circle {
					if id != silent {
						after.Answered(id, first, held[id])
					}
				}
				if after.Applied() != nil {
					t.Fatalf("went back, with the later version on %v of %d nodes and %q silent", held, nodes, silent)
				}
			}
		}
	}
}
