package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestANewLeaderNamesDeadNodesWhileItWaitsForThem(t *testing.T) {
	w := newWorld(t, 3)
	w.down = map[cluster.ID]bool{"n0001": true, "n0002": true}
	w.elect()
	w.pass(leader.DownAfter + time.Second)
	for _, mb := range w.Status(w.now).Members {
		require.Equal(t, w.down[mb.ID], mb.State == cluster.Down, mb.ID)
	}
}

func TestANewLeaderThatMissesMostNodesTakesNoCommand(t *testing.T) {
	w := newWorld(t, 3)
	w.down = map[cluster.ID]bool{"n0001": true, "n0002": true}
	command := func() error { return w.round(func(*leader.Leader, *cluster.Map) error { return nil })[0] }

	w.elect()
	w.pass(25 * time.Second)
	broken := command()
	w.pass(15 * time.Second)
	require.NoError(t, command())
	knownbug.Limit(t, "new-leader-shows-dead-nodes-up", broken)
}
