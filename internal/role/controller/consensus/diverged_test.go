package consensus

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
)

// Each case plays a leader of some term, whose log lacks the last entry that the member has applied.
func TestAMemberStartsAgainIfItsLeaderLacksWhatItHasApplied(t *testing.T) {
	send := func(g *Group, r raft.AppendEntriesRequest) {
		msg := controlapi.Encode(envelope[raft.AppendEntriesRequest]{"ours", "c0", &r}, nil)
		_, _ = g.cfg.Pool.Call(context.Background(), g.cfg.Self.Address, appendMethod, msg) // the member may stop before it answers
	}
	for name, lead := range map[string]func(t *testing.T, g *Group, term, last uint64){
		"another entry": func(_ *testing.T, g *Group, term, last uint64) {
			send(g, raft.AppendEntriesRequest{Term: term, Entries: []*raft.Log{{Index: last, Term: 1}}})
		},
		"another entry before": func(_ *testing.T, g *Group, term, last uint64) {
			send(g, raft.AppendEntriesRequest{Term: term, PrevLogEntry: last, PrevLogTerm: 1})
		},
		"a shorter log": func(t *testing.T, g *Group, term, last uint64) {
			s, err := rpc.Listen("127.0.0.1:0", nil)
			require.NoError(t, err)
			defer s.Close()
			controlapi.Handle(s, helloMethod, func(context.Context, Hello, []byte) (Hello, []byte, error) {
				return Hello{Leads: true, Term: term, End: logEnd{term, last - 1}}, nil, nil
			})
			for len(g.greet(t.Context(), []string{s.Addr()}, g.hello())) == 0 {
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := rpc.Listen("127.0.0.1:0", nil)
			require.NoError(t, err)
			defer s.Close()
			pool, dir := rpc.NewPool(nil), t.TempDir()
			defer pool.Close()
			g, err := Start(Config{
				Self: cluster.Member{ID: "c0", Address: s.Addr()}, Dir: dir, Server: s, Pool: pool, Logger: slog.New(slog.DiscardHandler), Machine: &raft.MockFSM{},
				Progress: func() (string, uint64) { return "ours", 0 }, Sought: func() bool { return false }, OnHello: func(Hello) {},
			})
			require.NoError(t, err)
			require.Eventually(t, func() bool { return g.Apply([]byte("x"), 0).Error() == nil }, time.Minute, 10*time.Millisecond)
			require.NoError(t, g.Barrier(0).Error())
			p := g.progress()

			lead(t, g, p.term-1, p.applied)
			require.NoError(t, g.Err(), "a deposed leader may lack anything")
			lead(t, g, p.term, p.applied)
			require.ErrorIs(t, g.Err(), ErrStartAgain)
			require.NoError(t, g.Close())
			require.NoFileExists(t, filepath.Join(dir, logFile))
			require.FileExists(t, filepath.Join(dir, damagedDir, logFile))
		})
	}
}
