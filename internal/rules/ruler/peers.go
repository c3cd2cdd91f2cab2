package ruler

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
	"harborline.example/tidemark/internal/tenant"
)

const peerTimeout = time.Second

// PeerRequest asks another gateway how it stands.
type PeerRequest struct {
	// States also asks for the State of each group of Tenants that the gateway owns.
	States  bool         `json:"states,omitempty"`
	Tenants tenant.Scope `json:"tenant,omitempty"`
}

// PeerReply answers a PeerRequest.
type PeerReply struct {
	Gateway  string            `json:"gateway"` // It may have taken over the address of one that is gone.
	Standing schedule.Standing `json:"standing"`
	Reach    schedule.Reach    `json:"reach"`
	Stuck    bool              `json:"stuck,omitempty"`  // some shard takes no writes from it
	States   map[string][]byte `json:"states,omitempty"` // encoded, by ruleset.Key
	// Holding says that it is Stuck, and that senders wait for it.
	Holding bool `json:"holding,omitempty"`
	// AlertBytes is the memory of its groups' alerts.
	AlertBytes int64 `json:"alert_bytes,omitempty"`
	// Senders makes no rule wait if it is empty.
	Senders SenderReport `json:"senders,omitzero"`
	// Silences is when it has found gateways with senders silent. Their times count from the reply.
	Silences []schedule.Silence `json:"silences,omitempty"`
}

// Answer serves another gateway.
func (r *Ruler) Answer(req PeerRequest) PeerReply {
	reply := PeerReply{Gateway: r.cfg.Self, Standing: r.standing(), Reach: r.reach()}
	reply.Stuck = r.stuck()
	reply.Holding = reply.Stuck && r.cfg.Cluster.HoldsSenders()
	reply.AlertBytes = r.alerts.own()
	reply.Senders = r.cfg.Cluster.Senders()
	reply.Senders.Running = max(r.elapsed(), 1) // Zero would say that it is not known, and hide a restart.
	_, seen := r.held.look(reply.Senders.Running)
	reply.Silences = shifted(seen, -reply.Senders.Running.Milliseconds())
	if !req.States {
		return reply
	}
	reply.States = map[string][]byte{}
	for _, p := range r.owned() {
		if req.Tenants.Has(tenant.ID(p.group.Key.Namespace.Tenant)) {
			reply.States[p.group.Key.String()] = encode(p.state)
		}
	}
	return reply
}

func (r *Ruler) elapsed() time.Duration { return time.Since(r.started) }

func (r *Ruler) standing() schedule.Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fleet.Standing(r.elapsed())
}

func (r *Ruler) reach() schedule.Reach {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fleet.Reach
}

// keepComparing asks after a refusal whether the fault is this gateway's own, and then goes on asking until it is mended.
func (r *Ruler) keepComparing(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(syncEvery)) {
		if !r.anyRefused.Swap(false) && !r.stuck() && !r.reach().Hampered {
			continue
		}
		hampered := r.cfg.Cluster.Hampered(ctx)
		r.mu.Lock()
		r.fleet.Reach.Hampered = hampered
		r.mu.Unlock()
	}
}

// keepTicking does nothing that could block, since a late tick counts as a pause.
func (r *Ruler) keepTicking(ctx context.Context) {
	for running := true; running; running = pulse.Sleep(ctx, pulse.Until(schedule.Tick)) {
		r.held.heard(r.elapsed(), r.cfg.Self, r.cfg.Cluster.Senders())
		members := r.cfg.Cluster.Membership()
		r.mu.Lock()
		r.fleet.Tick(r.elapsed(), members.LiveGateways, members.Controller)
		r.fleet.Reach.Alertmanagers = r.notifier.Reachable()
		r.mu.Unlock()
		if r.standing() == schedule.Unsure {
			pulse.Wake(r.syncNow)
		}
	}
}

// keepGreeting asks every other gateway how it stands, at each tick while there are groups to share.
func (r *Ruler) keepGreeting(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for pulse.Sleep(ctx, pulse.Until(schedule.Tick)) {
		if !r.wanted.Load() {
			r.greeted.Store(false)
			continue
		}
		rounds.Go(func() {
			r.askPeers(ctx, PeerRequest{}, func(id string, reply PeerReply) {
				r.noteStuck(reply)
				r.held.heard(r.elapsed(), id, reply.Senders)
				r.held.tell(id, shifted(reply.Silences, r.elapsed().Milliseconds()))
				r.alerts.heard(r.elapsed(), id, reply.AlertBytes)
				r.mu.Lock()
				defer r.mu.Unlock()
				r.fleet.Heard(r.elapsed(), id, reply.Standing, reply.Reach)
			})
			r.alerts.forgetSilent(r.elapsed())
			r.greeted.Store(true)
		})
	}
}

// askPeers calls each, concurrently, with the reply of every gateway that answers in time.
func (r *Ruler) askPeers(ctx context.Context, req PeerRequest, each func(id string, reply PeerReply)) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, id := range r.cfg.Cluster.Membership().Peers {
		calls.Go(func() {
			if reply, err := r.cfg.Cluster.Ask(ctx, id, req); err == nil && reply.Gateway == id {
				each(id, reply)
			}
		})
	}
	calls.Wait()
}

// owned returns what the workers have published of the groups that this gateway owns at this moment.
func (r *Ruler) owned() (found []*published) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.elapsed()
	for _, w := range r.workers {
		if p := w.published.Load(); p != nil && r.fleet.Owns(now, p.group.Hash, p.group.Grid.Interval) {
			found = append(found, p)
		}
	}
	return found
}

// awaitOwnership waits while the gateway is schedule.Unsure, and then reports whether it owns a group.
func (r *Ruler) awaitOwnership(ctx context.Context, g *ruleset.Group) bool {
	for ctx.Err() == nil {
		r.mu.Lock()
		now := r.elapsed()
		standing := r.fleet.Standing(now)
		owns := r.fleet.Owns(now, g.Hash, g.Grid.Interval)
		r.mu.Unlock()
		if standing != schedule.Unsure {
			return owns
		}
		pulse.Sleep(ctx, schedule.Tick)
	}
	return false
}
