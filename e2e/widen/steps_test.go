package widen

import (
	"flag"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/suite"
)

var everyStep = flag.Bool("every-step", false, "lose disks at every step of a move, and not only in the switch")

// The node that has reached a step is paused when a fault begins.
func TestTwinsStayAlikeThoughDisksAreLostInAMove(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	moments := []string{"committed-last-load", "committed-release"}
	if *everyStep {
		moments = append(moments, "committed-begin", "committed-load", "warming", "committed-freeze", "sending-decide", "committed-decide", "sending-open", "committed-open")
	}
	for name, fault := range map[string]func(*rig.Cluster, *fleet.Process){
		"an empty disk": func(c *rig.Cluster, victim *fleet.Process) {
			victim.Kill()
			require.NoError(c.T, os.RemoveAll(victim.Dir))
			c.Restart(victim)
		},
		"a disk from before the move": func(c *rig.Cluster, victim *fleet.Process) {
			victim.Kill()
			require.NoError(c.T, os.RemoveAll(victim.Dir))
			require.NoError(c.T, os.Rename(victim.Dir+".old", victim.Dir))
			c.Restart(victim)
		},
		"all disks are full": func(c *rig.Cluster, victim *fleet.Process) {
			free := c.FillDisks(c.Nodes...)
			victim.Signal(syscall.SIGCONT)
			time.Sleep(2 * time.Second)
			free()
		},
		"all are killed": func(c *rig.Cluster, _ *fleet.Process) { c.Restart(c.All()...) },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			b := startWithBreakpoints(t, rig.Options{Nodes: 4, Gateways: 2, Shards: 8, Spread: 2})
			tw, _ := startTwins(b.Cluster, newSenders(*twinSeed), true)
			for _, moment := range moments {
				tw.requireProgress()
				copyDisks(b.Cluster)
				fault(b.Cluster, b.moveUntil(moment, 4))
				tw.deletes.Store(true)
				b.AwaitWhole()
				b.awaitEnd()
			}
			tw.move(4, func() {})
			tw.requireProgress()
		})
	}
}

// copyDisks gives each node's folder a copy, whose name ends in .old.
func copyDisks(c *rig.Cluster) {
	for _, p := range c.Nodes {
		p.Signal(syscall.SIGSTOP)
		rig.Until(c.T, "a disk is copied", func() bool { // A file may go before the signal has arrived.
			return os.RemoveAll(p.Dir+".old") == nil && os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)) == nil
		})
		p.Signal(syscall.SIGCONT)
	}
}
