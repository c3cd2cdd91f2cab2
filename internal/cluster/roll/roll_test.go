package roll

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/placement"
)

// founded returns a new cluster whose node i is on machine i%machines, and in that machine's zone.
func founded(nodes, machines, zones int) *controlapi.ClusterStatus {
	m := &cluster.Map{Layout: placement.For(nodes), Members: map[cluster.ID]cluster.Member{}}
	for i := range nodes {
		id := cluster.ID(fmt.Sprint("n", i))
		machine := i % machines
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up, Address: fmt.Sprint(machine), Zone: fmt.Sprint(machine % zones)}
	}
	assign.First(m)
	st := controlapi.StatusOf(m, nil)
	return &st
}

func byMachine(m cluster.Member) string { return m.Address }

func TestWavesRestartEachNodeOnceAndNeverTwoHoldersOfAShard(t *testing.T) {
	for _, c := range []struct{ nodes, machines, zones, most int }{{3, 3, 3, 3}, {400, 100, 3, 3}, {400, 100, 100, 10}, {1000, 1000, 1000, 6}} {
		st := founded(c.nodes, c.machines, c.zones)
		restarts := map[cluster.ID]int{}
		waves := 0
		for units := Units(st, byMachine); len(units) > 0; waves++ {
			wave, rest, err := Next(st, units)
			require.NoError(t, err)
			down := map[cluster.ID]bool{}
			for _, unit := range wave {
				for _, node := range unit.Nodes {
					down[node.ID] = true
					restarts[node.ID]++
				}
			}
			for _, s := range st.Shards {
				up := slices.DeleteFunc(slices.Clone(s.Replicas), func(id cluster.ID) bool { return down[id] })
				require.GreaterOrEqual(t, len(up), 2)
			}
			units = rest
		}
		t.Logf("%+v: %d waves", c, waves)
		require.LessOrEqual(t, waves, c.most, "%+v", c)
		require.Len(t, restarts, c.nodes)
		for id, n := range restarts {
			require.Equal(t, 1, n, id)
		}
	}
}

func TestAMachineWithTwoCopiesIsRefused(t *testing.T) {
	st := founded(3, 2, 2)
	_, _, err := Next(st, Units(st, byMachine))
	require.ErrorContains(t, err, "n0 and n2 both hold shard")
}

func TestOnlyANewProcessThatIsUpEndsTheWait(t *testing.T) {
	st := founded(3, 3, 3)
	first := Units(st, byMachine)[:1]
	node := &st.Members[0]
	node.Started = 1 // It crashed during an earlier wave.
	wave := AsOf(st, first)
	require.Equal(t, []cluster.ID{node.ID}, Pending(st, wave))
	node.Started, node.State = 2, cluster.Down
	require.Equal(t, []cluster.ID{node.ID}, Pending(st, wave))
	node.State = cluster.Up
	require.Empty(t, Pending(st, wave))
}

func TestANodeThatWasTakenOutForBeingDownIsStillAwaited(t *testing.T) {
	st := founded(3, 3, 3)
	wave := Units(st, byMachine)[:1]
	node := st.Members[0].Member
	st.Members = st.Members[1:]
	st.Missed = []cluster.Member{node}
	require.Equal(t, []cluster.ID{node.ID}, Pending(st, wave))
	st.Missed = nil // An operator has decommissioned it.
	require.Empty(t, Pending(st, wave))
}
