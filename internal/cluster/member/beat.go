package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// replyTimeout is how late the reply to a beat may be before the agent looks for another leader.
	replyTimeout = 1200 * time.Millisecond
	// loadsEvery is the number of reports from one measurement of the loads to the next.
	loadsEvery = 5
)

// heart is the state of the heartbeat loop.
type heart struct {
	link       *link
	failed     string // the controller that last gave no answer
	nextReport time.Time
	resting    bool // the last update could not be used, so asking again at once would only spin

	// These outlast a link. A leader that was only busy must not be sent everything again, which would keep it so.
	hooks   *Hooks // that made the last report
	number  uint64 // of the last report
	reports int    // since the last full one
	warm    []cluster.ShardID
	unheard *controlapi.Report // the last, until the leader has replied to it
}

func (a *Agent) keepBeating() {
	var (
		h        heart
		failures int
		detoured bool // the last try for the leader was a relayed one
		turn     = rand.IntN(1 << 16)
		to       = way{addr: a.controller(turn)}
	)
	for a.ctx.Err() == nil {
		if h.link != nil {
			to = *h.link.way.Load()
		}
		addr := to.addr
		reply, err := a.beat(&h, to)
		if err == nil && reply.Leads {
			failures, detoured = 0, false
			continue
		}
		if fault.KindOf(err) == fault.KindInvalid {
			a.cfg.Logger.Error("the cluster has turned this process away", "controller", addr, "err", err)
			a.stop(err)
		}
		a.disconnect(&h, err)
		if err != nil && !to.relayed {
			h.failed = addr
		}
		failures++
		if failures == 3 && a.Map() == nil {
			a.Refresh()
		}
		if failures%200 == 20 && err != nil {
			a.cfg.Logger.Warn("no controller answers; if one runs, check its address and that it has the same secret and feature level", "controller", addr, "err", err)
		}
		switch {
		case reply.Redirect != "" && reply.Redirect == h.failed && !detoured: // so the leader lives, and the link to it is at fault
			to, detoured = way{addr: addr, relayed: true}, true
		case reply.Redirect != "":
			to, detoured = way{addr: reply.Redirect}, false
		default:
			turn++
			if a.controller(turn) == h.failed { // if it hangs, another try would cost the whole timeout
				turn++
			}
			to = way{addr: a.controller(turn)}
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
			a.cfg.Logger.Warn("lost the leading controller", "controller", h.link.way.Load().addr, "err", err)
		}
		h.link.drop()
		a.update(func() { a.leader, a.admitted = nil, false })
	}
	h.link = nil
	h.nextReport = time.Time{}
	h.resting = false
}

// beat sends one heartbeat and acts on the reply.
func (a *Agent) beat(h *heart, to way) (controlapi.BeatReply, error) {
	b := controlapi.Beat{Member: a.cfg.Self, Relayed: to.relayed, Fetching: h.resting || a.fetching.Load(), FetchingPlan: a.fetchingPlan.Load()}
	// A search for the leader carries no report, so a long outage does not build a full one several times a second.
	if h.link != nil {
		if !time.Now().Before(h.nextReport) {
			wait := min(pulse.Until(controlapi.BeatInterval), controlapi.BeatInterval)
			if h.nextReport.IsZero() { // a fleet finds a new leader all at once, and should not go on beating in step
				wait = rand.N(wait)
			}
			if h.unheard == nil {
				h.unheard = a.report(h)
			}
			b.Report = h.unheard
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
	if saved := a.saved.state.Stamp(); saved.Ballot == b.Have.Ballot {
		b.SavedMap = saved.Map.Version
	}
	b.Joined, b.Diverged, b.Forked, b.Clock = a.joined, a.diverged, a.forked, a.cfg.Now().UnixMilli()
	clockRead := time.Now()
	a.mu.Unlock()
	b.Fences = a.Map().Fenced()
	b.Member.FolderLevel = a.cfg.Level.Folder()

	ctx, cancel := context.WithTimeout(a.ctx, b.Hold+replyTimeout)
	defer cancel()
	sent := time.Now()
	reply, update, err := callBy[controlapi.BeatReply](ctx, a, to, controlapi.BeatMethod, b, nil)
	if err == nil && reply.Leads {
		a.heed(h, to, b, reply, update)
		if reply.Admitted {
			a.listing.Store(a.listing.Load().renewed(sent, time.Now()))
		}
		if reply.Admitted && !reply.SkewUnknown {
			a.told.Store(new(clock.Set(clockRead, time.UnixMilli(b.Clock).Add(reply.Skew))))
		}
		if reply.Admitted && !reply.Fetch && !b.Fetching && !h.resting {
			a.noteConfirmed(sent)
		}
	}
	return reply, err
}

func (a *Agent) heed(h *heart, by way, b controlapi.Beat, reply controlapi.BeatReply, update []byte) {
	if h.link == nil {
		h.link = a.connect(by, reply.Redirect)
	}
	h.failed = reply.Redirect
	if by.relayed {
		h.link.behind.Store(&reply.Redirect)
	}
	if b.Report != nil || reply.WantFull {
		h.unheard = nil
	}
	if reply.WantFull {
		h.reports = 0
	}
	if reply.Admitted {
		a.skew.Store(int64(reply.Skew))
	}
	err := a.receive(update, fromLeader)
	h.resting = err != nil
	if h.resting {
		a.cfg.Logger.Debug("cannot use the controller's update", "err", err)
	}
	a.update(func() {
		a.leader = h.link
		a.admitted = reply.Admitted
		a.forked = a.forked || (reply.Forked && a.head.state.Plan().Version == b.Have.Plan)
		a.joined = a.joined || reply.Admitted
		if reply.Admitted && !reply.Fetch {
			a.markAsked()
		}
		if reply.Newest != nil {
			a.rule.Vouched(*reply.Newest)
		}
	})
	if reply.Plan != nil && !a.fetchingPlan.Swap(true) {
		a.running.Go(func() { a.fetchPlan(*reply.Plan) })
	}
	if reply.Wanted != nil && !a.showing.Swap(true) {
		a.running.Go(func() { a.show(*reply.Wanted) })
	}
	if reply.Fetch {
		a.fetching.Store(true)
		a.Refresh()
	}
}

func (a *Agent) report(h *heart) *controlapi.Report {
	hooks := a.hooks.Load()
	if hooks != h.hooks { // The leader may have had a full report already, but with nothing from these.
		h.hooks = hooks
		h.reports = 0
	}
	h.number++
	r := &controlapi.Report{Number: h.number, Full: h.reports == 0, AllWarm: hooks.Warm == nil}
	if hooks.Loads != nil && h.reports%loadsEvery == 0 {
		r.Loads = hooks.Loads()
		if hooks.Effort != nil {
			r.Effort = new(hooks.Effort())
		}
		if hooks.Parts != nil {
			r.Parts = hooks.Parts(r.Loads)
		}
		if hooks.Commits != nil {
			r.Commits = hooks.Commits()
		}
	}
	if hooks.Capacity != nil && h.reports%loadsEvery == 0 {
		r.Capacity = new(hooks.Capacity())
	}
	if hooks.Warm != nil {
		warm := append([]cluster.ShardID{}, hooks.Warm()...)
		slices.Sort(warm)
		if r.Full || !slices.Equal(warm, h.warm) {
			r.Warm = &warm
			h.warm = warm
		}
	}
	if hooks.TakenOver != nil {
		r.TakenOver = hooks.TakenOver()
	}
	if hooks.Moves != nil {
		r.Grids, r.Moves = hooks.Moves()
	}
	r.Troubles = a.troubles()
	if hooks.Troubles != nil {
		r.Troubles = append(r.Troubles, hooks.Troubles()...)
	}
	if hooks.Notices != nil {
		r.Notices = hooks.Notices()
	}
	if hooks.Waits != nil {
		r.Waits = hooks.Waits()
	}
	if hooks.Stranded != nil {
		r.Stranded = hooks.Stranded()
	}
	if hooks.Spares != nil {
		r.Spares = hooks.Spares()
	} else {
		r.Starting = a.cfg.Self.Role == cluster.Node
	}
	if hooks.CaughtUp != nil {
		r.CaughtUp = hooks.CaughtUp()
	}
	r.Expiring = hooks.Expiring != nil && hooks.Expiring()
	if hooks.SendersLag != nil {
		r.SendersLag = hooks.SendersLag()
	}
	if hooks.ReadWaits != nil {
		r.Reads, r.ReadsWaited = hooks.ReadWaits()
	}
	h.reports++
	return r
}
