package operate

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestTheFleetIsListedWithNoController(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 5, Flags: map[string][]string{"controller": {"--test-halt-at", "add:m", "--test-halt-nodes", "2"}}})
	query := rig.Query{Expr: "sum(m)", End: rig.Now(second)}
	c.Post("/api/v1/admin/plan/pin", query.Form()) // the controller may die before it answers
	rig.Until(t, "the controller dies", c.Controllers[0].Exited)
	rig.Until(t, "the gateway notices", func() bool { return c.Metric("tidemark_member_controller_connected") == 0 })
	require.False(t, c.Plan().Measured)
	// The version has only reached its nodes, which apply it after the controller's death. The gateway keeps an answer for a second.
	rig.Until(t, "two nodes apply the version", func() bool {
		applied := 0.0
		for _, n := range c.Nodes {
			applied += c.At(n.HTTP).Metric("tidemark_member_plan_version")
		}
		return applied >= 2
	})
	time.Sleep(time.Second)

	// line waits until a member is listed in a state.
	line := func(id string, state cluster.State) (mb controlapi.MemberStatus) {
		rig.Until(t, id+" is "+string(state), func() bool {
			members := c.Status().Members
			mb = members[slices.IndexFunc(members, func(m controlapi.MemberStatus) bool { return string(m.ID) == id })]
			return mb.State == state
		})
		return mb
	}
	line(c.Controllers[0].ID, cluster.Down)
	nodesAt := map[uint64]int{}
	for _, n := range c.Nodes {
		mb := line(n.ID, cluster.Up)
		require.False(t, mb.VersionUnknown || mb.Remembered)
		require.EqualValues(t, c.At(n.HTTP).Metric("tidemark_member_plan_version"), mb.PlanVersion)
		nodesAt[mb.PlanVersion]++
	}
	newest := c.Plan().Version
	require.Equal(t, map[uint64]int{newest: 2, newest - 1: 3}, nodesAt)

	n := c.Nodes[0]
	before := line(n.ID, cluster.Up)
	n.Signal(syscall.SIGSTOP)
	silent := line(n.ID, cluster.Down)
	require.True(t, silent.Remembered)
	require.Equal(t, before.PlanVersion, silent.PlanVersion)
	require.Regexp(t, n.ID+` +node +down .* \d+\? `, c.Run("status").Out)
	n.Signal(syscall.SIGCONT)
	require.Equal(t, before, line(n.ID, cluster.Up))
}

func TestOnlyTheLeaderReportsTheCommittedVersion(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Controllers: 3})
	c.Steer("pin", rig.Query{Expr: "sum(m)", End: rig.Now(second)})
	rig.Until(t, "one controller reports the pin's version, and the others none", func() bool {
		var versions []float64
		for _, p := range c.Controllers {
			if v := c.At(p.HTTP).Metric("tidemark_controller_plan_version"); !math.IsNaN(v) {
				versions = append(versions, v)
			}
		}
		return len(versions) == 1 && versions[0] > 0
	})
}
