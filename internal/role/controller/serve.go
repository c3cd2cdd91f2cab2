package controller

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/role/controller/leader"
	"harborline.example/tidemark/internal/rpc"
)

const probeTimeout = 500 * time.Millisecond

// anchorTimeout is how long a change of retention waits for the nodes to record it.
const anchorTimeout = 10 * time.Second

func (c *Controller) serve() {
	c.cfg.Server.PaceHandshakes(func() { c.strangers.pass(context.Background()) })
	controlapi.Handle(c.cfg.Server, controlapi.BeatMethod, c.serveBeat)
	c.relay(controlapi.BeatMethod)
	controlapi.Handle(c.cfg.Server, controlapi.RollMethod, func(context.Context, controlapi.From, []byte) (controlapi.Presence, []byte, error) {
		return controlapi.Presence{ID: c.cfg.ID, Troubles: c.group.Troubles()}, nil, nil
	})
	serveAsLeader(c, controlapi.ProposeMethod, (*term).propose)
	serveAsLeader(c, controlapi.FetchMethod, (*term).fetch)
	serveAsLeader(c, controlapi.ShowMethod, (*term).show)
	serveAsLeader(c, controlapi.PlanMethod, (*term).fetchPlan)
	serveAsLeader(c, controlapi.TelemetryMethod, (*term).observe)
	serveAsLeader(c, controlapi.AskMethod, (*term).ask)
	serveAsLeader(c, controlapi.StatusMethod, (*term).status)
	serveAsLeader(c, controlapi.InitMethod, (*term).found)
	serveAsLeader(c, controlapi.FinalizeMethod, (*term).finalize)
	serveAsLeader(c, controlapi.RemoveMethod, (*term).remove)
	serveAsLeader(c, controlapi.RetainMethod, (*term).retain)
	serveAsLeader(c, controlapi.WidenMethod, (*term).widen)
	serveAsLeader(c, controlapi.LossMethod, (*term).acceptLoss)
	serveAsLeader(c, controlapi.RestoreMethod, (*term).restore)
	serveAsLeader(c, controlapi.UseFolderMethod, (*term).useFolder)
}

func (c *Controller) serveBeat(ctx context.Context, b controlapi.Beat, _ []byte) (controlapi.BeatReply, []byte, error) {
	c.metrics.beats.Inc()
	refusal := c.checkInheritance(b)
	t, redirect := c.findLeader(ctx, b.Failed)
	switch {
	case t == nil:
		if b.Member.Role == cluster.Node {
			c.sought.Store(new(time.Now()))
		}
		return controlapi.BeatReply{Redirect: redirect}, nil, nil
	case refusal != nil:
		return controlapi.BeatReply{}, nil, refusal
	}
	return t.beat(ctx, b)
}

// beat records a heartbeat, and answers it when there is news or it has been held long enough.
func (t *term) beat(ctx context.Context, b controlapi.Beat) (reply controlapi.BeatReply, _ []byte, _ error) {
	var news chan struct{}
	err := t.admit(ctx, b, func(l *leader.Leader, now time.Time) {
		if l.Beat(now, b) {
			news = make(chan struct{}, 1)
			t.held[b.ID] = news
		}
	})
	if err != nil {
		return reply, nil, err
	}
	if news != nil {
		select {
		case <-news:
		case <-time.After(min(b.Hold, controlapi.BeatInterval)):
		case <-ctx.Done():
		case <-t.ctx.Done():
			return reply, nil, nil
		}
	}
	t.members.pass(ctx)
	var parcel leader.Parcel
	t.do(func(l *leader.Leader, now time.Time) {
		reply, parcel = l.Answer(now, b)
		if t.held[b.ID] == news {
			delete(t.held, b.ID)
		}
	})
	if b.Relayed {
		reply.Redirect = t.self.Address
	}
	update, source := parcel.Update()
	reply.Plan, reply.Fetch = source, (feed.Update{Maps: update.Maps}).Size() > leader.MaxInlineMap
	if reply.Fetch {
		return reply, nil, nil
	}
	t.metrics.sentBytes.Add(float64(update.Size()))
	return reply, update.Encode(), nil
}

// admit calls record for a heartbeat that it accepts, before the map that this was decided by can change.
func (t *term) admit(ctx context.Context, b controlapi.Beat, record func(*leader.Leader, time.Time)) (err error) {
	var known *cluster.Member
	t.do(func(l *leader.Leader, now time.Time) {
		if known, err = l.Admit(b); known == nil && err == nil {
			record(l, now)
		}
	})
	if known == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	there, _, failure := controlapi.Call[controlapi.Offer](ctx, t.cfg.Pool, known.Address, controlapi.PeekMethod, controlapi.Encode(controlapi.From{}, nil))
	t.do(func(l *leader.Leader, now time.Time) {
		err = l.CheckGone(now, *known, b.From, leader.Probe{
			There: there, Hung: errors.Is(failure, context.DeadlineExceeded),
			Moved: known.Folder != 0 && known.Folder == b.Member.Folder, Here: !b.Member.Displaces(*known),
		})
		if err == nil {
			record(l, now)
		}
	})
	return err
}

// serveAsLeader serves a method to the processes whose heartbeats this term has accepted.
func serveAsLeader[Request interface{ Caller() controlapi.From }, Reply any](
	c *Controller, m rpc.Method, h func(*term, context.Context, Request, []byte) (Reply, []byte, error),
) {
	c.relay(m)
	controlapi.Handle(c.cfg.Server, m, func(ctx context.Context, req Request, body []byte) (none Reply, _ []byte, err error) {
		t := c.workingTerm()
		if t == nil {
			return none, nil, errNotLeading
		}
		t.do(func(l *leader.Leader, _ time.Time) { err = l.CheckCaller(req.Caller()) })
		if err != nil {
			return none, nil, err
		}
		return h(t, ctx, req, body)
	})
}

func (t *term) propose(ctx context.Context, req controlapi.Propose, _ []byte) (controlapi.Offer, []byte, error) {
	if err := t.edit(ctx, leader.Propose(req.Views, t.metrics.views.Inc)); err != nil {
		return controlapi.Offer{}, nil, err
	}
	return t.offer(ctx, req.From) // writes wait for this reply, so it stands in no line
}

func (t *term) parcel(from controlapi.From) (p leader.Parcel) {
	t.do(func(l *leader.Leader, now time.Time) { p = l.Parcel(now, from) })
	return p
}

func (t *term) fetch(ctx context.Context, from controlapi.From, _ []byte) (controlapi.Offer, []byte, error) {
	t.members.pass(ctx)
	return t.offer(ctx, from)
}

// offer leaves a large plan for the next beat to name a source of.
func (t *term) offer(ctx context.Context, from controlapi.From) (controlapi.Offer, []byte, error) {
	parcel := t.parcel(from)
	update, _ := parcel.Update()
	state, _ := parcel.Plan()
	body := update.Encode()
	if len(body) <= leader.MaxInlineMap { // a new view must not queue behind plans
		t.metrics.sentBytes.Add(float64(len(body)))
	} else if err := t.pace(ctx, len(body)); err != nil {
		return controlapi.Offer{}, nil, err
	}
	return controlapi.Offer{ID: t.cfg.ID, Have: state.Stamp()}, body, nil
}

func (t *term) fetchPlan(ctx context.Context, req controlapi.WantPlan, _ []byte) (struct{}, []byte, error) {
	t.members.pass(ctx)
	packed := t.packer.Plan(t.parcel(req.From).Plan())
	return struct{}{}, packed, t.pace(ctx, len(packed))
}

func (t *term) pace(ctx context.Context, bytes int) error {
	t.metrics.sentBytes.Add(float64(bytes))
	return t.fetches.WaitN(ctx, min(bytes, t.fetches.Burst()))
}

func (t *term) show(_ context.Context, shown controlapi.Show, body []byte) (struct{}, []byte, error) {
	f, err := leader.ReadFinding(time.Now(), t.machine.state(), shown, body)
	if err != nil {
		t.cfg.Logger.Warn("cannot use the map and the plan of a member that is ahead of the log", "id", shown.ID, "err", err)
	} else if f.Forked {
		t.cfg.Logger.Warn("a member's plan has another history than the log's", "id", shown.ID)
	}
	t.do(func(l *leader.Leader, now time.Time) { l.Examined(now, shown.ID, f) })
	return struct{}{}, nil, err
}

func (t *term) ask(_ context.Context, from controlapi.From, req []byte) (struct{}, []byte, error) {
	if from.Have.Plan > t.Plan().Version {
		return struct{}{}, nil, fault.Refused("the controller is catching up with the members' plan; try again in a few seconds")
	}
	var fleet plan.Fleet
	t.do(func(l *leader.Leader, _ time.Time) { fleet = l.Fleet() })
	if fleet.Map == nil {
		return struct{}{}, nil, fault.Refused("the cluster is waiting for its first nodes")
	}
	reply, err := t.planner.Ask(req, t.Plan(), fleet)
	return struct{}{}, reply, err
}

func (t *term) status(context.Context, controlapi.From, []byte) (st controlapi.ClusterStatus, _ []byte, _ error) {
	t.do(func(l *leader.Leader, now time.Time) { st = l.Status(now) })
	if t.Map() == nil {
		st.Note = cmp.Or(t.whyNotFound(time.Now(), false), st.Note)
	}
	return st, nil, nil
}

func (t *term) remove(ctx context.Context, req controlapi.Remove, _ []byte) (none struct{}, _ []byte, err error) {
	if req.Replaced {
		return none, nil, t.command(ctx, leader.WriteOff(req.Member))
	}
	if req.Member == req.ID { // it may be turned away at any moment after the commit, and would then miss the reply
		return none, nil, t.edit(ctx, leader.Decommission(time.Now(), req))
	}
	if !req.Controller {
		asked := time.Now()
		statesKnown := func(l *leader.Leader, _ time.Time) bool {
			return l.UpOrDown(req.Member, asked) && (req.Gone || l.PeersUpOrDown(req.Member, asked))
		}
		if err := t.await(ctx, statesKnown); err != nil {
			return none, nil, err
		}
		return none, nil, t.command(ctx, leader.Decommission(time.Now(), req))
	}
	seats, voters := t.group.Seats(), t.group.Voters()
	t.do(func(l *leader.Leader, now time.Time) { err = l.MayUnseat(now, seats, voters, req.Member) })
	if err != nil {
		return none, nil, err
	}
	if err := t.command(ctx, leader.Dismiss(req.Member)); err != nil {
		return none, nil, err
	}
	return none, nil, t.group.Remove(req.Member)
}

func (t *term) retain(ctx context.Context, req controlapi.Retain, _ []byte) (none struct{}, _ []byte, _ error) {
	old := t.Map()
	if err := t.command(ctx, leader.Retain(time.Now(), req)); err != nil {
		return none, nil, err
	}
	if req.Now && old != nil && req.Retention.Milliseconds() < old.Retention { // to forget that would lose nothing
		return none, nil, nil
	}
	version := t.Map().Version
	ctx, cancel := context.WithTimeout(ctx, anchorTimeout)
	defer cancel()
	if t.await(ctx, func(l *leader.Leader, _ time.Time) bool { return l.Anchored(version) }) != nil {
		return none, nil, fault.Refused("the retention is set, but too few nodes have recorded it to outlast a controller's old disk; " +
			"give this command again once the nodes that are down are back")
	}
	return none, nil, nil
}

func (t *term) useFolder(ctx context.Context, req controlapi.UseFolder, _ []byte) (none struct{}, _ []byte, _ error) {
	return none, nil, t.command(ctx, leader.UseFolder(req))
}

func (t *term) restore(ctx context.Context, req controlapi.Restore, _ []byte) (none struct{}, _ []byte, _ error) {
	return none, nil, t.command(ctx, leader.Restore(req))
}
