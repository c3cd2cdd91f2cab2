package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
)

func startBeside(t *testing.T, id cluster.ID, peers ...string) *Group {
	s, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	return startMember(t, id, s, peers)
}

// mute returns an address at which no controller answers.
func mute(t *testing.T) string {
	s, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s.Addr()
}

func startOne(t *testing.T) *Group { return awaitLeader(t, []*Group{startBeside(t, "c0")}) }

// A newcomer gives a hello up after a second and sends the next, while the leader still works on the first.
func TestALateHelloDoesNotUnseatItsSender(t *testing.T) {
	t.Parallel()
	leader := startOne(t)
	h := Hello{Member: cluster.Member{ID: "c1", Address: mute(t)}, Joining: true}
	require.NoError(t, leader.admit(t.Context(), h, raft.Server{}, false))
	require.Equal(t, []cluster.ID{"c0", "c1"}, leader.Seats())
	seatedAt := leader.LastIndex()
	_ = leader.admit(t.Context(), h, raft.Server{}, false) // Nobody waits for its answer.
	require.Equal(t, seatedAt, leader.LastIndex(), "the seats have changed again")
}

func TestAMemberThatIsLeftWithoutAVoteGetsIt(t *testing.T) {
	t.Parallel()
	leader := startOne(t)
	newcomer := startBeside(t, "c1", mute(t))
	newcomer.cfg.Pool.Close() // It asks for nothing itself.
	self := newcomer.cfg.Self
	require.NoError(t, leader.AddNonvoter(raft.ServerID(self.ID), raft.ServerAddress(self.Address), 0, 0).Error())
	_, _ = leader.welcome(t.Context(), Hello{Member: self, Voting: true}) // The term may end before that commits.
	require.Eventually(t, func() bool { return len(leader.voters()) == 2 }, time.Minute, 10*time.Millisecond)
}

func TestANewMemberIsReadyOnlyOnceItsSeatHasAVote(t *testing.T) {
	t.Parallel()
	leader := startOne(t)
	var promotes atomic.Bool
	controlapi.Handle(leader.cfg.Server, helloMethod, func(ctx context.Context, h Hello, _ []byte) (Hello, []byte, error) {
		h.Voting = h.Voting && promotes.Load()
		_, err := leader.welcome(ctx, h)
		return leader.hello(), nil, err
	})
	newcomer := startBeside(t, "c1", leader.cfg.Self.Address)
	require.Eventually(t, func() bool { return newcomer.Voting() && newcomer.LeaderAddress() != "" }, time.Minute, 10*time.Millisecond)
	require.False(t, newcomer.Ready())
	promotes.Store(true)
	require.Eventually(t, newcomer.Ready, time.Minute, 10*time.Millisecond)
}
