package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

const (
	// replyPatience is how late the reply to a beat may be before the agent looks for another leader.
	replyPatience = 1200 * time.Millisecond
	// loadsEvery is the number of reports from one measurement of the loads to the next.
	loadsEvery = 5
)

// link is a controller that has answered as the leader. ctx ends when it stops doing so, and with it every call to it.
type link struct {
	addr string
	ctx  context.Context
	drop context.CancelFunc
}

// heart is the state of the heartbeat loop.
type heart struct {
	link       *link
	failed     string // the controller that last gave no answer
	nextReport time.Time
	reports    int // since the last full one
	warm       []cluster.ShardID
	resting    bool // the last update could not be used, so asking again at once would only spin
}

func (a *Agent) keepBeating() {
	var (
		h        heart
		failures int
		turn     = rand.IntN(1 << 16)
		addr     = a.controller(turn)
	)
	for a.ctx.Err() == nil {
		reply, err := a.beat(&h, addr)
		if err == nil && reply.Leads {
			failures = 0
			continue
		}
		if fault.KindOf(err) == fault.KindInvalid {
			a.cfg.Logger.Error("the cluster has turned this process away", "controller", addr, "err", err)
			a.stop(err)
		}
		a.disconnect(&h, err)
		if err != nil {
			h.failed = addr
		}
		if failures++; failures == 3 && a.Map() == nil {
			a.Refresh()
		}
		if failures%200 == 20 && err != nil {
			a.cfg.Logger.Warn("no controller answers; if one runs, check its address and that it has the same secret", "controller", addr, "err", err)
		}
		if reply.Redirect != "" {
			addr = reply.Redirect
		} else {
			if turn++; a.controller(turn) == h.failed { // if it hangs, another try would cost the whole patience
				turn++
			}
			addr = a.controller(turn)
		}
		if err != nil || failures > 20 { // a controller that answered has held the search if there was reason to
			pause(a.ctx, min(time.Duration(failures)*30*time.Millisecond, 300*time.Millisecond))
		}
	}
}

// controller returns the turn-th of the addresses at which a controller may be.
func (a *Agent) controller(turn int) string {
	addrs := slices.Clone(a.cfg.Controllers)
	if m := a.state().Map; m != nil {
		for _, c := range m.WithRole(cluster.Controller) {
			if !slices.Contains(addrs, c.Address) {
				addrs = append(addrs, c.Address)
			}
		}
	}
	return addrs[turn%len(addrs)]
}

func (a *Agent) disconnect(h *heart, err error) {
	if h.link != nil {
		if a.ctx.Err() == nil {
			a.cfg.Logger.Warn("lost the leading controller", "controller", h.link.addr, "err", err)
		}
		h.link.drop()
		a.update(func() { a.leader, a.admitted = nil, false })
	}
	*h = heart{failed: h.failed}
}

// beat sends one heartbeat and acts on the reply.
func (a *Agent) beat(h *heart, addr string) (controlapi.BeatReply, error) {
	b := controlapi.Beat{Member: a.cfg.Self, Fetching: h.resting || a.fetching.Load(), FetchingPlan: a.fetchingPlan.Load()}
	var telemetry []byte
	// A search for the leader carries no report, so a long outage does not build a full one several times a second.
	if h.link != nil {
		if !time.Now().Before(h.nextReport) {
			wait := controlapi.BeatInterval
			if h.nextReport.IsZero() { // a fleet finds a new leader all at once, and should not go on beating in step
				wait = rand.N(wait)
			}
			b.Report, telemetry = a.report(h)
			h.nextReport = time.Now().Add(wait)
		}
		b.Hold = max(time.Until(h.nextReport), 0)
	} else {
		b.Failed = h.failed
		if m := a.state().Map; m != nil {
			b.Controllers = m.WithRole(cluster.Controller)
		}
	}
	a.mu.Lock()
	b.From, b.Applied, b.Witnessed = a.fromState(a.head.state), a.appliedVersion(), a.head.facts.Newest()
	b.CatchingUp = a.Plan() == nil
	b.Joined, b.Diverged, b.Forked, b.Clock = a.joined, a.diverged, a.forked, a.cfg.Now().UnixMilli()
	a.mu.Unlock()

	ctx, cancel := context.WithTimeout(a.ctx, b.Hold+replyPatience)
	defer cancel()
	reply, update, err := controlapi.Call[controlapi.BeatReply](ctx, a.cfg.Pool, addr, controlapi.BeatMethod, controlapi.Encode(b, telemetry))
	if err == nil && reply.Leads {
		a.heed(h, addr, b, reply, update)
	}
	return reply, err
}

func (a *Agent) heed(h *heart, addr string, b controlapi.Beat, reply controlapi.BeatReply, update []byte) {
	if h.link == nil {
		h.link, h.failed = &link{addr: addr}, ""
		h.link.ctx, h.link.drop = context.WithCancel(a.ctx)
		a.cfg.Logger.Info("found the leading controller", "controller", addr)
	}
	if reply.WantFull {
		h.reports = 0
	}
	err := a.receive(update, fromLeader)
	if h.resting = err != nil; h.resting {
		a.cfg.Logger.Debug("cannot use the controller's update", "err", err)
	}
	a.update(func() {
		a.leader, a.admitted = h.link, reply.Admitted
		a.forked = a.forked || reply.Forked && a.head.state.Plan().Version == b.Have.Plan
		if a.joined = a.joined || reply.Admitted; reply.Admitted && !reply.Fetch {
			a.markAsked()
		}
		if reply.Newest != nil {
			a.rule.Vouched(*reply.Newest)
		}
	})
	if reply.Plan != nil && !a.fetchingPlan.Swap(true) {
		a.running.Go(func() { a.fetchPlan(*reply.Plan) })
	}
	if reply.Fetch {
		a.fetching.Store(true)
		a.Refresh()
	}
}

func (a *Agent) report(h *heart) (*controlapi.Report, []byte) {
	hooks := a.hooks.Load()
	r := &controlapi.Report{Full: h.reports == 0, AllWarm: hooks.Warm == nil}
	if hooks.Loads != nil && h.reports%loadsEvery == 0 {
		if r.Loads = hooks.Loads(); hooks.Effort != nil {
			r.Effort = new(hooks.Effort())
		}
		if hooks.Commits != nil {
			r.Commits = hooks.Commits()
		}
	}
	if hooks.Warm != nil {
		warm := append([]cluster.ShardID{}, hooks.Warm()...)
		if slices.Sort(warm); r.Full || !slices.Equal(warm, h.warm) {
			r.Warm, h.warm = &warm, warm
		}
	}
	if r.Troubles = a.troubles(); hooks.Troubles != nil {
		r.Troubles = append(r.Troubles, hooks.Troubles()...)
	}
	if hooks.CaughtUp != nil {
		r.CaughtUp = hooks.CaughtUp()
	}
	h.reports++
	if hooks.Telemetry == nil {
		return r, nil
	}
	return r, hooks.Telemetry(r.Full)
}
