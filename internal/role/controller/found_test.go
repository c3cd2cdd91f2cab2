package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// Every process that runs has an empty folder, and every other is silent.
func TestAnEmptiedControllerWaitsForASilentCluster(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Time{"no flag": {}, "an expired flag": time.Now().Add(-time.Minute)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 1)
			c, old := f.controllers[0], f.members[0]
			name := old.Map().Cluster
			f.kill(c, old)
			f.wipe(c)
			f.config.InitUntil = until
			f.start(c)
			fresh := f.add("fresh", cluster.Node)
			f.awaitNote(fresh, "tidemark init")
			require.Never(t, func() bool { return c.control.Map() != nil }, 2*time.Second, 20*time.Millisecond)

			f.start(old)
			f.until("a map", func() bool { return fresh.Map() != nil })
			require.Equal(t, name, fresh.Map().Cluster)
		})
	}
}

func TestInitFoundsAClusterAtOnceOrNotAtAll(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 0, func(f *fleet) {
		f.config.InitUntil = time.Time{}
		f.config.ExpectNodes = 1
	})
	g := f.add("g0", cluster.Gateway)
	f.until("a refusal that counts the nodes", func() bool {
		_, err := g.Init(t.Context())
		require.Equal(t, fault.KindRefused, fault.KindOf(err), err)
		return strings.Contains(err.Error(), "and 0 have")
	})
	n := f.add("n0", cluster.Node)
	f.until("the node to find the leader", n.Connected)
	require.Never(t, func() bool { return n.Map() != nil }, 2*time.Second, 20*time.Millisecond, "a refused request must not take effect later")

	f.until("init to succeed", func() bool { _, err := g.Init(t.Context()); return err == nil })
	f.awaitPlan(0)
	var again controlapi.Founding
	require.NoError(t, whenLed(func() (err error) { again, err = g.Init(t.Context()); return err }))
	require.False(t, again.New)
	require.Equal(t, n.Map().Cluster, again.Cluster)
}

func TestInitIsRefusedBesideAMemberOfAnEarlierCluster(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	c := f.controllers[0]
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(0)
	f.kill(c, f.members[0])
	f.wipe(c)
	f.config.InitUntil = time.Time{}
	f.start(c)
	f.until("the gateway to be heard", c.control.Inherits)
	fresh := f.add("fresh", cluster.Node)
	f.until("the node to find the leader", fresh.Connected)

	err := whenLed(func() error { _, err := fresh.Init(t.Context()); return err })
	require.ErrorContains(t, err, "g0 has the data of cluster "+g.Map().Cluster)
}
