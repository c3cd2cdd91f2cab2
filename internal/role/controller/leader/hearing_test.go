package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestKnownANewLeaderShowsDeadNodesAsUp(t *testing.T) {
	w := newWorld(t, 3)
	w.down = map[cluster.ID]bool{"n0001": true, "n0002": true}
	showsADeadNode := func() bool {
		return slices.ContainsFunc(w.Status(w.now).Members, func(m controlapi.MemberStatus) bool { return m.State == cluster.Down })
	}
	command := func() error { return w.round(func(*leader.Leader, *cluster.Map) error { return nil })[0] }

	w.elect()
	w.pass(25 * time.Second)
	var broken error
	if !showsADeadNode() {
		broken = fmt.Errorf("after 25 s the status has every node up, and a command gets: %w", command())
	}
	w.pass(15 * time.Second)
	require.True(t, showsADeadNode())
	require.NoError(t, command())
	knownbug.Open(t, "new-leader-shows-dead-nodes-up", broken)
}
