package member

import (
	"bytes"
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
)

// A member must never go back to an older plan version, even if it restarts from an old disk. So before it uses a version, it
// claims that version at a few nodes, its witnesses, which keep the claim on disk. Package adopt has the rule. This file has the
// calls: keepClaiming is the member's side, and serveClaim the witness's.

const (
	claimTimeout = 2 * time.Second
	// The pause after a failed claim doubles from claimRetry. It stays short for a witness that the map shows as up: without a
	// controller the map does not say when a node is back, and a restarting member waits for its witnesses.
	claimRetry     = 300 * time.Millisecond
	claimRetryLive = 4 * claimRetry
	claimRetryDown = 32 * claimRetry
)

// keepClaiming tells the witnesses of each saved plan. One that is slow holds up no claim to another.
func (a *Agent) keepClaiming() {
	calling := map[cluster.ID]bool{}         // under a.mu
	pauses := map[cluster.ID]time.Duration{} // likewise; after the last claim, if it failed
	for a.toClaim.wait(a.ctx, 0) {
		a.mu.Lock()
		p, witnesses := a.rule.Claim()
		for _, id := range witnesses {
			if m := a.tried.Map; !calling[id] && a.isMe(m) {
				calling[id] = true
				wait := nextClaimPause(pauses[id], m.Live(id))
				a.running.Go(func() {
					ok := a.claim(m.Members[id], p)
					if !ok {
						a.awaitReturn(m.Members[id], wait)
					}
					a.mu.Lock()
					pauses[id] = wait
					if ok {
						delete(pauses, id)
					}
					delete(calling, id)
					a.mu.Unlock()
					a.toClaim.send()
				})
			}
		}
		a.mu.Unlock()
	}
}

func nextClaimPause(last time.Duration, live bool) time.Duration {
	limit := claimRetryDown
	if live {
		limit = claimRetryLive
	}
	return min(max(2*last, claimRetry), limit)
}

// awaitReturn waits for about d, or until the map has news of a member.
func (a *Agent) awaitReturn(mb cluster.Member, d time.Duration) {
	ctx, cancel := context.WithTimeout(a.ctx, jitter(d))
	defer cancel()
	_ = a.await(ctx, func() bool { return a.tried.Map.Members[mb.ID] != mb })
}

func (a *Agent) claim(witness cluster.Member, p *plan.Plan) bool {
	ctx, cancel := context.WithTimeout(a.ctx, claimTimeout)
	defer cancel()
	msg := controlapi.Encode(controlapi.Claim{From: a.from(), Witness: witness.ID, Version: p.Version}, nil)
	reply, _, err := controlapi.Call[controlapi.ClaimReply](ctx, a.cfg.Pool, witness.Address, controlapi.ClaimMethod, msg)
	if err == nil {
		err = a.catchUpWith(ctx, witness, reply)
	}
	enough := true
	a.update(func() {
		if err == nil {
			enough = a.rule.Shown(witness.ID, reply.Map)
		}
		switch {
		case err != nil:
			a.rule.Failed(witness.ID)
		case reply.Doubtful:
			a.rule.Doubted(witness.ID, p, reply.Version)
		default:
			a.rule.Answered(witness.ID, p, reply.Version)
		}
	})
	a.toSave.send() // the answer may have ended a hand-over
	return err == nil && enough && (!reply.Doubtful || a.Plan() != nil)
}

// catchUpWith takes a witness's map and plan if this process is starting without a controller, before the witness's
// answer counts: a newer map may name other witnesses.
func (a *Agent) catchUpWith(ctx context.Context, witness cluster.Member, reply controlapi.ClaimReply) error {
	a.mu.Lock()
	starting, have := !a.admitted && a.rule.Applied() == nil, a.tried.Stamp()
	a.mu.Unlock()
	if !starting || (reply.Map <= have.Map.Version && reply.Version <= have.Plan) {
		return nil
	}
	if _, err := a.askPeer(witness.Address, controlapi.SyncMethod, fetchTimeout); err != nil {
		return err
	}
	return a.await(ctx, func() bool { return a.tried.Map.Version >= reply.Map })
}

func (a *Agent) serveClaim(ctx context.Context, c controlapi.Claim, _ []byte) (controlapi.ClaimReply, []byte, error) {
	var reply controlapi.ClaimReply
	if c.Witness != a.cfg.Self.ID {
		return reply, nil, fault.Refused("this is %s, not %s", a.cfg.Self.ID, c.Witness)
	}
	if err := a.checkCaller(c.From, a.state()); err != nil {
		return reply, nil, err
	}
	a.mu.Lock()
	unfit, own := a.saved.state.Map == nil || a.forked, a.head.state.Plan().Version
	// This node's own plan counts as a record of every claim up to its version. It must not count for a different plan with the same
	// version number.
	unfit = unfit || (c.Have.Plan == own && !bytes.Equal(c.Have.PlanHash, a.head.state.Stamp().PlanHash))
	if !unfit && a.head.facts.Of(c.ID, own) < c.Version {
		a.head.facts = a.head.facts.With(c.ID, c.Version, a.saved.state.Plan().Version)
		a.toSave.send()
	}
	want, doubtful := c.Version, !a.rule.Knows(c.ID, a.saved.state.Plan().Version)
	if !doubtful {
		want = max(want, a.head.facts[c.ID]) // what it has recalled may not be saved yet
	}
	a.mu.Unlock()
	if unfit {
		return reply, nil, fault.Refused("%s is no witness until it shares a plan's history with %s", a.cfg.Self.ID, c.ID)
	}
	err := a.await(ctx, func() bool {
		s := a.saved.state
		reply = controlapi.ClaimReply{Version: a.saved.facts.Of(c.ID, s.Plan().Version), Map: s.Map.Version, Doubtful: doubtful}
		return reply.Version >= want
	})
	return reply, nil, err
}
