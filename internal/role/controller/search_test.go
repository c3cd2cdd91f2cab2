package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

func TestLeaderStaysWhileNoControllerHearsANode(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.until("every controller to vote", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return !p.control.Ready() })
	})
	// A stall of the machine ends a leader's lease, and the next leader marks nobody down until it has heard a node.
	const unseats = 500 * time.Millisecond
	for version := uint64(1); version <= 20; version++ {
		longestStall := suite.WatchStalls(t)
		f.awaitPlan(version)
		f.until("every node to be up", func() bool { return f.leader().control.Map().CountLive(cluster.Node) == 3 })
		first := f.leader()
		allDown := func() bool {
			return !slices.ContainsFunc(first.control.Map().WithRole(cluster.Node), func(mb cluster.Member) bool { return mb.State != cluster.Down })
		}
		f.kill(f.members...)
		f.until("every node to be marked down", func() bool { return allDown() || longestStall() > unseats })
		time.Sleep(time.Second) // a hand-over would have begun with that version
		if longestStall() <= unseats {
			require.True(t, first.control.Leads())
			return
		}
		f.start(f.members...)
	}
	t.Fatal("the machine stalled each time")
}
