package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rpc"
)

// These are the steps of the runbook "No controller leads".
func TestASurvivorFindsTwoEmptyMembersAtNewAddresses(t *testing.T) {
	t.Parallel()
	survivor, lost := startThree(t)
	peers := []string{survivor.cfg.Self.Address}
	var servers []*rpc.Server
	for range lost {
		s, err := rpc.Listen("127.0.0.1:0", nil)
		require.NoError(t, err)
		servers, peers = append(servers, s), append(peers, s.Addr())
	}
	for _, g := range lost {
		g.stop(errors.New("lost"))
		g.cfg.Pool.Close()
		g.cfg.Server.Close()
	}
	require.Eventually(t, func() bool { return survivor.LeaderAddress() == "" }, time.Minute, 10*time.Millisecond)

	groups := []*Group{survivor}
	for i, g := range lost {
		groups = append(groups, startMember(t, g.cfg.Self.ID, servers[i], peers))
	}
	for _, g := range groups {
		require.Eventually(t, func() bool {
			s, _ := seat(survivor.Servers(), g.cfg.Self.ID)
			return g.Ready() && string(s.Address) == g.cfg.Self.Address
		}, time.Minute, 10*time.Millisecond)
	}
}
