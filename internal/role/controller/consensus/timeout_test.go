package consensus

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

type slowDisk struct {
	disk
	delay *atomic.Int64
}

func (d slowDisk) Set(key, value []byte) error {
	time.Sleep(time.Duration(d.delay.Load()))
	return d.disk.Set(key, value)
}

func (d slowDisk) SetUint64(key []byte, value uint64) error {
	time.Sleep(time.Duration(d.delay.Load()))
	return d.disk.SetUint64(key, value)
}

func TestAnElectionEndsOnDisksThatAreSlowerThanItsTimeout(t *testing.T) {
	var (
		delay   atomic.Int64
		servers []*rpc.Server
		peers   []string
		groups  []*Group
	)
	for range 3 {
		s, err := rpc.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		servers, peers = append(servers, s), append(peers, s.Addr())
	}
	stop := func(g *Group) { g.cfg.Pool.Close(); g.cfg.Server.Close(); require.NoError(t, g.Close()) }
	for i, s := range servers {
		g, err := start(Config{
			Self: cluster.Member{ID: cluster.ID(fmt.Sprint("c", i)), Address: s.Addr()}, Dir: t.TempDir(), Peers: peers,
			Server: s, Pool: rpc.NewPool(nil), Logger: slog.New(slog.DiscardHandler), Machine: &raft.MockFSM{},
			Progress: func() (string, uint64) { return "", 0 }, Sought: func() bool { return false }, OnHello: func(Hello) {},
		}, func(d disk) disk { return slowDisk{d, &delay} })
		require.NoError(t, err)
		groups = append(groups, g)
	}
	t.Cleanup(func() {
		for _, g := range groups {
			stop(g)
		}
	})
	leader := -1
	led := func() bool {
		leader = slices.IndexFunc(groups, func(g *Group) bool { return g.State() == raft.Leader })
		return leader >= 0 && !slices.ContainsFunc(groups, func(g *Group) bool { return !g.Voting() }) && groups[leader].Barrier(0).Error() == nil
	}
	require.Eventually(t, led, time.Minute, 10*time.Millisecond)

	delay.Store(int64(electionTimeout * 3 / 4)) // so that one voter's three writes outlast twice the timeout
	stop(groups[leader])
	groups = slices.Delete(groups, leader, leader+1)
	require.Eventually(t, led, 2*time.Minute, 10*time.Millisecond)
}
