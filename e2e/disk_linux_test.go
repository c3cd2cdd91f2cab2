package e2e

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
)

func memberOf(c *rig.Cluster, p *fleet.Process) controlapi.MemberStatus {
	members := c.Status().Members
	return members[slices.IndexFunc(members, func(mb controlapi.MemberStatus) bool { return string(mb.ID) == p.ID })]
}

func awaitTrouble(t *testing.T, c *rig.Cluster, text string) {
	t.Helper()
	rig.Until(t, "status fails and says "+text, func() bool {
		out := c.Run("status")
		return out.Code == 3 && strings.Contains(out.Out, text)
	})
}

func TestAControllerWithAFullDiskStepsAsideAndComesBack(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Controllers: 3})
	first := c.Member(string(c.Status().Leader))
	free := c.FillDisks(first)
	rig.Until(t, "another leads", func() bool { leader := string(c.Status().Leader); return leader != "" && leader != first.ID })
	awaitTrouble(t, c, first.ID+": it cannot write its data folder")
	require.Equal(t, http.StatusServiceUnavailable, c.At(first.HTTP).Get("/-/ready").Code)
	c.Steer("freeze", rig.Query{})
	free()
	c.AwaitWhole()

	// With both followers full the leader keeps its lease, but can commit nothing.
	leader := c.Member(string(c.Status().Leader))
	free = c.FillDisks(slices.DeleteFunc(slices.Clone(c.Controllers), func(p *fleet.Process) bool { return p == leader })...)
	awaitTrouble(t, c, "to commit")
	c.Nodes[0].Kill()
	rig.Until(t, "the dead node shows as down", func() bool { return memberOf(c, c.Nodes[0]).State == cluster.Down })
	free()
	c.Restart(c.Nodes[0])
	c.Steer("unfreeze", rig.Query{})
}

func TestTheOnlyControllerSurvivesAFullDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	free := c.FillDisks(c.Controllers[0])
	awaitTrouble(t, c, "it cannot write its data folder")
	c.Write(tick("meanwhile", rig.Now(1))...)
	free()
	c.AwaitWhole()
	c.Steer("freeze", rig.Query{})
}

// The command would free a disk that the controller shares with a node.
func TestKnownRetentionCannotBeLoweredWhileTheControllersDisksAreFull(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	lower := func() rig.Output { return c.Run("retention", "1d", "--yes", "--now") }
	free := c.FillDisks(c.Controllers...)
	awaitTrouble(t, c, "it cannot write its data folder")
	var broken error
	if lower().Code != 0 {
		broken = errors.New("retention --now fails until space is freed by other means")
	}
	free()
	c.AwaitWhole()
	rig.Until(t, "the command succeeds", func() bool { return lower().Code == 0 })
	knownbug.Open(t, "full-controller-disk-loses-leader", broken)
}

func TestAGatewayWithAFullDiskFollowsThePlanAndSaysSo(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	c.Write(counters("unsaved", 4, rig.Now(1)-20*minute, rig.Now(1))...)
	free := c.FillDisks(c.Gateways[0])
	c.Pin(panel(`sum(rate(unsaved[1m]))`, 10*minute))
	awaitTrouble(t, c, "it cannot save the map and the plan")
	c.Write(counters("later", 4, rig.Now(1)-20*minute, rig.Now(1))...)
	c.Await(summary, panel(`sum(rate(later[1m]))`, 10*minute)) // It earns one by missing, and each answer is checked.
	free()
	c.AwaitWhole()
}
