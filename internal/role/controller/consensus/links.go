package consensus

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
)

// Raft's heartbeats are small, so they pass a link that is too slow for real work, or that drops large packets. A leader therefore
// keeps proving that it can exchange a large message with a majority, and that its entries commit. If a proof is late, it asks
// the others to try that exchange without it. It resigns only if one succeeds, and its own proof is still missing well after that.
// So it stays through whatever slows all members alike, and whenever no other could be elected.

const (
	// echoBytes fills the largest packet of a network with jumbo frames.
	echoBytes = 16 << 10
	// A proof is late after these.
	echoLateAfter   = 500 * time.Millisecond
	commitLateAfter = 10 * time.Second
	// leastGrace is how long a late proof may still take once another member has done better.
	leastGrace = time.Second
	// leastEchoTime keeps a link that is fast only in bursts from setting the pace for megabytes.
	leastEchoTime = 5 * time.Millisecond
	// resignFor outlasts an election. It must end, since this member may have the only log that can win one.
	resignFor = 10 * time.Second
	pollEvery = 100 * time.Millisecond
)

var (
	echoMethod  = rpc.Method{Name: "raft.echo", Lane: rpc.Bulk}     // on the connection that entries take
	trialMethod = rpc.Method{Name: "raft.trial", Lane: rpc.Control} // on that of the heartbeats, which works or the term would end
)

// linkRequest asks for an echo or a trial.
type linkRequest struct {
	From raft.ServerID `json:"from"`
}

// trialReply says how long a member took to exchange an echo with a majority that lacks the caller, or to make a write.
type trialReply struct {
	Took time.Duration `json:"took"`
}

// serveLinks answers only while the disk works, because a member with a failed one is no part of any majority.
func (g *Group) serveLinks() {
	controlapi.Handle(g.cfg.Server, echoMethod, func(_ context.Context, _ linkRequest, body []byte) (struct{}, []byte, error) {
		return struct{}{}, body, g.guard.trouble()
	})
	controlapi.Handle(g.cfg.Server, trialMethod, func(ctx context.Context, r linkRequest, _ []byte) (trialReply, []byte, error) {
		ctx, cancel := context.WithTimeout(ctx, echoLateAfter)
		defer cancel()
		began := time.Now()
		if !g.Voting() || !g.othersAreMajority() || !g.echo(ctx, r.From) {
			return trialReply{}, nil, fault.Refused("controller %s reaches no majority promptly", g.cfg.Self.ID)
		}
		return trialReply{Took: time.Since(began)}, nil, g.guard.trouble()
	})
}

// callVoters calls each other voter but one until it answers. It returns the first so many replies, or nil if ctx ends first.
func callVoters[Reply any](ctx context.Context, g *Group, m rpc.Method, body []byte, except raft.ServerID, want int) []Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	self := raft.ServerID(g.cfg.Self.ID)
	msg := controlapi.Encode(linkRequest{From: self}, body)
	voters := g.voters()
	answered := make(chan Reply, len(voters))
	for _, s := range voters {
		if s.ID == self || s.ID == except {
			continue
		}
		go func() {
			for again := true; again; again = pulse.Sleep(ctx, pollEvery) {
				reply, _, err := controlapi.Call[Reply](ctx, g.cfg.Pool, g.net.resolve(s.ID, s.Address), m, msg)
				if err == nil {
					answered <- reply
					return
				}
			}
		}()
	}
	var replies []Reply
	for range want {
		select {
		case reply := <-answered:
			replies = append(replies, reply)
		case <-ctx.Done():
			return nil
		}
	}
	return replies
}

// echo reports whether a large message has gone to enough voters, and come back, to make a majority with this member.
func (g *Group) echo(ctx context.Context, except raft.ServerID) bool {
	want := len(g.voters()) / 2
	return len(callVoters[struct{}](ctx, g, echoMethod, make([]byte, echoBytes), except, want)) == want
}

func (g *Group) awaitEcho(ctx context.Context) { g.echo(ctx, "") }

// commitWatch knows since when a leader's entries have waited with none committing.
type commitWatch struct {
	group     *Group
	committed uint64
	since     time.Time
}

// await returns once an entry commits or none waits, and while the others' disks can explain the wait.
func (w *commitWatch) await(ctx context.Context) {
	for {
		committed := w.group.CommitIndex()
		if committed != w.committed || committed >= w.group.LastIndex() {
			w.committed = committed
			w.since = time.Now()
			return
		}
		if time.Since(w.since) < 3*w.group.othersLongestWrite(0) || !pulse.Sleep(ctx, pollEvery) {
			return
		}
	}
}

// keepProving makes a leader resign if prove does not return, and another member could do better.
func (g *Group) keepProving(what string, prove func(context.Context), lateAfter time.Duration) {
	for pulse.Sleep(g.ctx, pulse.Until(probeEvery)) {
		leads := g.State() == raft.Leader && !g.resigned()
		if !leads || !g.othersAreMajority() {
			continue
		}
		term := g.CurrentTerm()
		if g.outdone(prove, lateAfter) && g.CurrentTerm() == term {
			g.resignedAt.Store(new(time.Now()))
			g.cfg.Logger.Warn("making way for a controller that reaches the others better; check this machine's network and its MTU", "waited_for", what)
		}
	}
}

func (g *Group) outdone(prove func(context.Context), lateAfter time.Duration) bool {
	unproven, cancel := context.WithCancel(g.ctx)
	defer cancel()
	g.running.Go(func() {
		prove(unproven)
		cancel()
	})
	if !pulse.Sleep(unproven, lateAfter) {
		return false
	}
	asking, stop := context.WithTimeout(unproven, 2*electionTimeout)
	defer stop()
	rivals := callVoters[trialReply](asking, g, trialMethod, nil, "", 1)
	return rivals != nil && pulse.Sleep(unproven, grace(rivals[0].Took, g.net.sending.Load()))
}

// grace allows for the entries that are on their way, at a third of the rival's speed. Any leader would have to send those.
func grace(rivalsEcho time.Duration, sendingBytes int64) time.Duration {
	echoes := time.Duration(1 + sendingBytes/echoBytes)
	return leastGrace + 3*echoes*max(rivalsEcho, leastEchoTime)
}

// resigned reports whether this member neither leads nor stands for election now. It still votes.
func (g *Group) resigned() bool {
	at := g.resignedAt.Load()
	return at != nil && time.Since(*at) < resignFor
}
