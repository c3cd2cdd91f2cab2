package host

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

func TestShardsWaitForAWriteThatOnlyAGatewayRemembers(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	g := r.gateway(time.Minute)
	server, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	defer server.Close()
	g.Register(server)
	r.control.edit(func(m *cluster.Map) {
		m.Members["g"] = cluster.Member{ID: "g", Role: cluster.Gateway, Address: server.Addr()}
	})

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
	restartOn(old)
	r.eventually("a node says why the shard waits", func() bool {
		require.False(t, r.read(0, shard))
		return slices.ContainsFunc(slices.Concat(r.host(0).Troubles(), r.host(1).Troubles(), r.host(2).Troubles()), func(t string) bool { return strings.Contains(t, "gateway g saw") })
	})
	restartOn([]string{old[0], old[1], volume})
	r.heal()
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {1}})
}
