package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestLeaderStaysWhileNoControllerHearsANode(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	f.until("every controller to vote", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return !p.control.Ready() })
	})
	f.awaitPlan(1)
	first := f.leader()
	f.kill(f.members...)
	f.until("every node to be marked down", func() bool {
		return !slices.ContainsFunc(first.control.Map().WithRole(cluster.Node), func(mb cluster.Member) bool { return mb.State != cluster.Down })
	})
	time.Sleep(time.Second) // a hand-over would have begun with that version
	require.True(t, first.control.Leads())
}
