package controller

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
)

func (c *Controller) serve() {
	controlapi.Handle(c.cfg.Server, controlapi.BeatMethod, c.serveBeat)
	controlapi.Handle(c.cfg.Server, controlapi.RollMethod, func(context.Context, controlapi.From, []byte) (controlapi.Presence, []byte, error) {
		return controlapi.Presence{ID: c.cfg.ID}, nil, nil
	})
	serveAsLeader(c, controlapi.ProposeMethod, (*leader).propose)
	serveAsLeader(c, controlapi.FetchMethod, (*leader).fetch)
	serveAsLeader(c, controlapi.AskMethod, (*leader).ask)
	serveAsLeader(c, controlapi.StatusMethod, (*leader).status)
	serveAsLeader(c, controlapi.RemoveMethod, (*leader).remove)
	serveAsLeader(c, controlapi.RetainMethod, (*leader).retain)
}

func (c *Controller) serveBeat(ctx context.Context, b controlapi.Beat, telemetry []byte) (controlapi.BeatReply, []byte, error) {
	c.metrics.beats.Inc()
	c.metrics.telemetryBytes.Add(float64(len(telemetry)))
	refusal := c.checkInheritance(b)
	l, redirect := c.findLeader(ctx, b.Failed)
	switch {
	case l == nil:
		if b.Member.Role == cluster.Node {
			c.sought.Store(new(time.Now()))
		}
		return controlapi.BeatReply{Redirect: redirect}, nil, nil
	case refusal != nil:
		return controlapi.BeatReply{}, nil, refusal
	}
	return l.beat(ctx, b, telemetry)
}

// serveAsLeader serves a method to the processes whose heartbeats this term has accepted.
func serveAsLeader[Request interface{ Caller() controlapi.From }, Reply any](
	c *Controller, m rpc.Method, h func(*leader, context.Context, Request, []byte) (Reply, []byte, error),
) {
	controlapi.Handle(c.cfg.Server, m, func(ctx context.Context, req Request, body []byte) (none Reply, _ []byte, _ error) {
		l, from := c.leader.Load(), req.Caller()
		if l == nil {
			return none, nil, errNotLeading
		}
		if err := l.checkCluster(from); err != nil {
			return none, nil, err
		}
		l.mu.Lock()
		s := l.sessions[from.ID]
		l.mu.Unlock()
		if s == nil || s.boot != from.Boot {
			return none, nil, fault.Refused("the controller has had no heartbeat from this process; try again in a second")
		}
		return h(l, ctx, req, body)
	})
}

func (l *leader) propose(ctx context.Context, req controlapi.Propose, _ []byte) (controlapi.Offer, []byte, error) {
	err := l.edit(ctx, func(m *cluster.Map) error {
		for _, p := range req.Views {
			if int(p.Shard) >= len(m.Shards) {
				return fault.Invalid("there is no shard %d", p.Shard)
			}
		}
		for _, p := range req.Views {
			if l.term.Accept(m, p) {
				l.metrics.views.Inc()
			}
		}
		return nil
	})
	if err != nil {
		return controlapi.Offer{}, nil, err
	}
	return l.fetch(ctx, req.From, nil)
}

func (l *leader) fetch(ctx context.Context, from controlapi.From, _ []byte) (controlapi.Offer, []byte, error) {
	state := l.machine.state()
	u := l.updateFor(state, from)
	if u.Size() > maxPush {
		if err := l.fetches.WaitN(ctx, min(u.Size(), l.fetches.Burst())); err != nil {
			return controlapi.Offer{}, nil, err
		}
	}
	l.metrics.sentBytes.Add(float64(u.Size()))
	return controlapi.Offer{ID: l.cfg.ID, Have: state.Stamp()}, u.Encode(), nil
}

func (l *leader) ask(_ context.Context, _ controlapi.From, req []byte) (struct{}, []byte, error) {
	state := l.machine.state()
	if state.Map == nil {
		return struct{}{}, nil, fault.Refused("the cluster is waiting for its first nodes")
	}
	reply, err := l.planner.Ask(req, state.Plan(), l.fleet(state.Map))
	return struct{}{}, reply, err
}

func (l *leader) status(context.Context, controlapi.From, []byte) (controlapi.ClusterStatus, []byte, error) {
	state := l.machine.state()
	l.mu.Lock()
	defer l.mu.Unlock()
	m := state.Map
	if m == nil { // show who has joined so far
		m = &cluster.Map{Layout: l.cfg.Layout, Members: map[cluster.ID]cluster.Member{}}
		for id, s := range l.sessions {
			if mb := s.member; s.fresh(time.Now()) {
				mb.State = cluster.Up
				m.Members[id] = mb
			}
		}
	}
	st := controlapi.StatusOf(m, l.loads)
	st.Leader, st.PlanVersion, st.Note = l.cfg.ID, state.Plan().Version, l.noteLocked(state.Map)
	st.NoteWarming(m, l.warmthLocked())
	for i := range st.Members {
		if s := l.sessions[st.Members[i].ID]; s != nil {
			st.Members[i].Forked = s.forked
			if s.fresh(time.Now()) {
				st.Members[i].Troubles = s.troubles
			}
			if !s.unversioned {
				st.Members[i].SetPlanVersion(s.applied)
			}
		}
	}
	return st, nil, nil
}

func (l *leader) remove(ctx context.Context, req controlapi.Remove, _ []byte) (struct{}, []byte, error) {
	if req.Controller {
		return struct{}{}, nil, l.removeController(req.Member)
	}
	return struct{}{}, nil, l.edit(ctx, func(m *cluster.Map) error { return l.decommissionLocked(m, req.Member) })
}

func (l *leader) retain(ctx context.Context, req controlapi.Retain, _ []byte) (struct{}, []byte, error) {
	return struct{}{}, nil, l.edit(ctx, func(m *cluster.Map) error {
		switch asked := req.Retention.Milliseconds(); {
		case asked <= 0:
			return fault.Invalid("the retention must be above 0")
		case asked < m.Retention && !req.Lower:
			return fault.Invalid("a lower retention deletes samples, so it needs lower=true")
		case req.Now:
			m.SetRetention(req.Retention, 0)
		default:
			m.SetRetention(req.Retention, cluster.UndoLowering)
		}
		return nil
	})
}

func (l *leader) decommissionLocked(m *cluster.Map, id cluster.ID) error {
	mb, known := m.Members[id]
	switch {
	case slices.Contains(m.Leaving, id), slices.Contains(m.Departed, id):
		return nil
	case !known || mb.Role == cluster.Controller:
		return fault.Invalid("there is no node or gateway %q", id)
	case mb.Role == cluster.Node && len(m.WithRole(cluster.Node))-len(m.Leaving) <= m.Copies:
		return fault.Invalid("without %s, too few nodes would be left for %d copies; add a node first", id, m.Copies)
	case mb.Role == cluster.Gateway && !slices.ContainsFunc(m.WithRole(cluster.Gateway), func(g cluster.Member) bool { return g.ID != id && m.Live(g.ID) }):
		return fault.Invalid("without %s, no gateway would be up; start another first", id)
	}
	if m.Leaving = append(slices.Clone(m.Leaving), id); mb.Role == cluster.Gateway {
		l.removeLocked(m, id)
	}
	return nil
}

// removeController refuses a removal that would leave the group without a live majority, which nothing could undo.
func (l *leader) removeController(id cluster.ID) error {
	servers, found, live := l.group.Servers(), false, 0
	l.mu.Lock()
	for _, s := range servers {
		if cluster.ID(s.ID) == id {
			found = true
		} else if l.sessions[cluster.ID(s.ID)].fresh(time.Now()) {
			live++
		}
	}
	l.mu.Unlock()
	switch {
	case !found:
		return fault.Invalid("there is no controller %q", id)
	case 2*live <= len(servers)-1:
		return fault.Invalid("without %s, only %d of %d controllers would be up; start another first", id, live, len(servers)-1)
	}
	return l.group.Remove(id)
}
