package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

func healthyScene(t *testing.T, nodes int) scene {
	w := newWorld(1, nodes, 3, 1, bugs{})
	w.requireHealthy()
	return scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
}

func TestDisksMayGoBackWhileNoGatewayRemembers(t *testing.T) {
	knownbug.Open(t, "k3-controllers-and-a-node-go-back", nodeAndControllersGoBack(t, 1, false).err)
	knownbug.Open(t, "all-disks-go-back-a-little", everyDiskGoesBack(t, 1, false).err)
}

func TestAShardWhoseCopiesAreAllWrittenOffStartsAfresh(t *testing.T) {
	s := healthyScene(t, 6)
	s.keepRoster()
	for _, n := range s.nodes[:3] {
		n.kill(true)
	}
	s.run(2 * downAfter)
	s.publish(func(m *cluster.Map) { m.Decommission("a"); m.Decommission("b"); m.Decommission("c") })
	s.want("d", "e", "f")
	s.ledgers[0].acked = nil // the operator has given it up
	var broken error
	if !s.write(0, time.Minute) {
		broken = errors.New("the shard takes no writes")
	}
	require.NoError(t, s.err)
	knownbug.Open(t, "k15-no-way-to-accept-a-loss", broken)
}

func TestANodeThatIsAlwaysSlowIsLeftOut(t *testing.T) {
	s := healthyScene(t, 4)
	s.c.perEntry = 2 * time.Second
	var last time.Duration
	for end := s.now + 2*time.Minute; s.now < end; {
		began, c := s.now, s.offer(0)
		s.await("the write ends", func() bool { return c.status != 0 })
		last = s.now - began
	}
	var broken error
	if last > time.Second {
		broken = fmt.Errorf("after two minutes a write still takes %v", last)
	}
	knownbug.Open(t, "k17-slow-node", broken)
}

// d's copy of the map is from later than the disks of the shard's replicas, and the emptied controllers take it up.
func TestSnapshotsFromDifferentMinutesMayBePutBack(t *testing.T) {
	s := healthyScene(t, 4)
	old, before := []disk{s.a.disk.snapshot(), s.b.disk.snapshot(), s.c.disk.snapshot()}, s.ledgers[0].acked
	s.commit()
	s.recordCommits(s.a)
	s.run(10 * ms)
	s.ledgers[0].acked = before // the operator has given the rest up
	s.swapAll(old...)
	var broken error
	if !s.write(0, time.Minute) {
		broken = errors.New("the shard takes no writes")
	}
	require.NoError(t, s.err)
	knownbug.Open(t, "staggered-snapshots-never-start", broken)
}
