package host

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/route"
)

func TestShardsWaitForAWriteThatOnlyAGatewayRemembers(t *testing.T) { testWitness(t, false) }

func TestShardsWaitForAGatewayThatStartsAfterTheirNodes(t *testing.T) { testWitness(t, true) }

func testWitness(t *testing.T, restart bool) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	file := filepath.Join(t.TempDir(), "acked")
	startGateway := func() (*gateway, *rpc.Server) {
		g := &gateway{r: r}
		g.Writer = route.New(route.Config{Source: r.control, Pool: g, Timeout: time.Minute, AckedFile: file})
		server, err := rpc.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = server.Close(), g.Close() })
		g.Register(server)
		r.control.edit(func(m *cluster.Map) {
			m.Members["g"] = cluster.Member{ID: "g", Role: cluster.Gateway, Address: server.Addr()}
		})
		return g, server
	}
	g, server := startGateway()

	restartOn := func(dirs []string) {
		for i := range r.nodes {
			r.kill(i)
		}
		for i, n := range r.nodes {
			n.dir = dirs[i]
			r.start(i)
		}
	}
	var old []string
	for _, n := range r.nodes {
		old = append(old, t.TempDir())
		require.NoError(t, os.CopyFS(old[len(old)-1]+"/wal", os.DirFS(n.dir+"/wal")))
	}
	require.NoError(t, g.write("a", 1))
	shard, volume := cluster.ShardID(len(r.contents(0, 1))), r.nodes[2].dir
	awaitTrouble := func(text string) {
		r.eventually("a node says why the shard waits", func() bool {
			require.False(t, r.read(0, shard))
			return slices.ContainsFunc(slices.Concat(r.host(0).Waits(), r.host(1).Waits(), r.host(2).Waits()), func(t string) bool { return strings.Contains(t, text) })
		})
	}
	if restart {
		require.NoError(t, server.Close())
	}
	restartOn(old)
	if restart {
		awaitTrouble("wait a little for the gateways")
		startGateway()
	}
	awaitTrouble("gateway g saw")
	restartOn([]string{old[0], old[1], volume})
	r.heal()
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {1}})
}

func TestSilentGatewaysAreWaitedForOnlySoLong(t *testing.T) {
	for heard, want := range []time.Duration{firstWitnessWait, otherWitnessesWait, 0} {
		var r rollCall
		waited := time.Duration(0)
		for r.waits(heard, 2, time.Hour+waited) {
			waited += time.Second
		}
		require.Equal(t, want, waited)
	}
}
