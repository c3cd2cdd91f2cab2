package controller_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/rpc"
)

// awaitGroup waits until every running controller votes, and the members know of so many.
func (f *fleet) awaitGroup(size int) {
	f.t.Helper()
	f.until("every controller to vote", func() bool {
		return !slices.ContainsFunc(f.controllers, func(p *process) bool { return p.running && !p.control.Ready() })
	})
	f.awaitMap("the controllers", func(m *cluster.Map) bool { return m.CountLive(cluster.Controller) == size })
}

func (f *fleet) reports(id cluster.ID) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.seen[id])
}

// Realms cut the one link: those who have none talk to everyone who has the secret.
func TestAMemberThatCannotReachTheLeaderGoesThroughAnotherController(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3, secure)
	f.awaitGroup(3)
	leader, n := f.leader(), f.members[0]
	f.kill(n)
	f.listen(n)
	rpc.JoinRealm("one side", leader.server, &rpc.Pool{})
	rpc.JoinRealm("the other", &rpc.Server{}, n.pool)
	n.hooks.Telemetry = func(bool, []byte) []byte { return []byte("demand") }
	f.start(n)

	f.adds.Store(4000) // too large for a beat's reply
	f.awaitPlan(1)
	f.setView(n, 1)
	f.until("its telemetry", func() bool { return len(f.reports(n.id)) > 0 })

	rpc.JoinRealm("the other", leader.server, &rpc.Pool{})
	var direct atomic.Bool
	leader.server.Handle(controlapi.AskMethod, func(_ context.Context, _ []byte) ([]byte, error) {
		direct.Store(true)
		return nil, errors.New("asked")
	})
	for _, p := range f.controllers {
		p.server.Handle(controlapi.Relayed(controlapi.AskMethod), func(context.Context, []byte) ([]byte, error) { return nil, errors.New("relayed") })
	}
	f.until("the member to go straight to the leader again", func() bool {
		_, err := n.Ask(t.Context(), nil)
		return err == nil || direct.Load()
	})
}

// lossy passes connections on to an address, and drops what comes back once told to.
func lossy(t *testing.T, to string, dropping *atomic.Bool) string {
	door, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { door.Close() })
	go func() {
		for near, err := door.Accept(); err == nil; near, err = door.Accept() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				for b := make([]byte, 1<<16); ; {
					n, err := far.Read(b)
					if err != nil {
						return
					}
					if !dropping.Load() {
						_, _ = near.Write(b[:n])
					}
				}
			}()
		}
	}()
	return door.Addr().String()
}

// A full report from each member whose reply came late would keep a busy leader busy.
func TestALostReplyCostsNoFullReport(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	var (
		dropping, armed atomic.Bool
		made, lostAt    atomic.Int64
	)
	f.peers = []string{lossy(t, f.controllers[0].addr, &dropping)}
	g := f.newProcess("g0", cluster.Gateway)
	g.hooks = member.Hooks{Telemetry: func(full bool, _ []byte) []byte {
		made.Add(1)
		if !full && armed.Swap(false) {
			lostAt.Store(made.Load())
			dropping.Store(true)
		}
		return fmt.Append(nil, made.Load(), full)
	}}
	f.start(g)
	f.until("the gateway to be a member", func() bool { return g.Plan() != nil && len(f.reports(g.id)) > 2 })
	armed.Store(true)
	f.until("two reports after the loss", func() bool { return lostAt.Load() > 0 && len(f.reports(g.id)) >= int(lostAt.Load())+2 })
	seen := f.reports(g.id)
	for i := int(lostAt.Load()) - 1; i < len(seen); i++ {
		require.Equal(t, fmt.Sprint(i+1, false), seen[i], seen)
	}
}

func TestALeaderAdoptsFromAMemberThatItCannotDial(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	c, n := f.controllers[0], f.members[0]
	f.kill(c)
	restore := f.backUp(c)
	f.start(c)
	f.awaitPlan(2)
	f.setView(n, 1)
	f.kill(c)
	restore()
	for _, p := range f.members {
		p.server.Close()
	}
	f.start(c)
	f.setView(n, 2)
	require.EqualValues(t, 2, c.control.Plan().Version)
}
