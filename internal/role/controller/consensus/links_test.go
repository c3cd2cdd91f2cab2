package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
)

// loseEchoes keeps the large messages of some members from arriving at others. Heartbeats and votes still do.
func loseEchoes(from, to []*Group) {
	for _, g := range to {
		controlapi.Handle(g.cfg.Server, echoMethod, func(ctx context.Context, r linkRequest, body []byte) (struct{}, []byte, error) {
			if slices.ContainsFunc(from, func(sender *Group) bool { return raft.ServerID(sender.cfg.Self.ID) == r.From }) {
				<-ctx.Done()
			}
			return struct{}{}, body, ctx.Err()
		})
	}
}

func TestALeaderWhoseLinkLosesLargeMessagesMakesWay(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	loseEchoes([]*Group{leader}, followers)
	loseEchoes(followers, []*Group{leader})
	next := awaitLeader(t, followers)

	// The next leader has no rival, since the third member has no majority without it.
	require.False(t, next.outdone(func(ctx context.Context) { <-ctx.Done() }, 0))
}

func TestALeaderStaysIfEveryLinkIsAsBad(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	all := append([]*Group{leader}, followers...)
	loseEchoes(all, all)
	require.False(t, leader.outdone(leader.awaitEcho, 0))
}

func TestALeaderStaysIfNoOtherCouldBeElected(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	followers[0].cfg.Pool.Close()
	followers[0].cfg.Server.Close()
	loseEchoes([]*Group{leader}, followers[1:])
	require.False(t, leader.outdone(leader.awaitEcho, 0))
}

func TestALeaderThatCommitsNothingMakesWay(t *testing.T) {
	t.Parallel()
	leader, followers := startThree(t)
	for _, g := range followers {
		require.Eventually(t, func() bool { return g.AppliedIndex() == leader.LastIndex() }, time.Minute, 10*time.Millisecond)
	}
	for _, g := range followers {
		receive(g.net, g.cfg.Server, appendMethod, func(r *raft.AppendEntriesRequest) any {
			if string(r.ID) == string(leader.cfg.Self.ID) {
				return raft.AppendEntriesResponse{} // as for entries that arrive damaged
			}
			return nil
		})
	}
	followers[0].disk.note(time.Now().Add(-time.Second)) // A stall that is over excuses nothing for long.
	leader.Apply([]byte("stuck"), 0)
	awaitLeader(t, followers)
}

func TestAMemberThatHasResignedAsksForNoVote(t *testing.T) {
	g := new(Group)
	g.resignedAt.Store(new(time.Now().Add(time.Hour)))
	net := newTransport(t.Context(), g)
	net.gate.Store(&gate{})
	require.ErrorIs(t, net.RequestPreVote("c1", "", &raft.RequestPreVoteRequest{Term: 1}, &raft.RequestPreVoteResponse{}), errStandsAside)
	require.ErrorIs(t, net.RequestVote("c1", "", &raft.RequestVoteRequest{Term: 1}, &raft.RequestVoteResponse{}), errStandsAside)
	g.resignedAt.Store(new(time.Now().Add(-resignFor)))
	require.False(t, g.resigned())
}

// Each term begins with the whole plan. If that deposed its leader, it would depose every one.
func TestALeaderHasTimeToSendALargePlan(t *testing.T) {
	const planBytes = 64 << 20
	for _, bytesPerSecond := range []time.Duration{100 << 10, 10 << 20, 1 << 30} {
		rivalsEcho := 2 * echoBytes * time.Second / bytesPerSecond
		require.Greater(t, grace(rivalsEcho, planBytes), 2*planBytes*time.Second/bytesPerSecond)
	}
}

// It knows of no voter, so it would need no reply for a majority.
func TestAMemberWithAnEmptyLogIsNoRival(t *testing.T) {
	t.Parallel()
	s, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	absent, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	defer absent.Close()
	g := startMember(t, "c0", s, []string{s.Addr(), absent.Addr()})
	_, _, err = controlapi.Call[trialReply](t.Context(), g.cfg.Pool, s.Addr(), trialMethod, controlapi.Encode(linkRequest{From: "c1"}, nil))
	require.ErrorContains(t, err, "no majority")
}
