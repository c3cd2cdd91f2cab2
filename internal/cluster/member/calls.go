package member

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
)

// electionTimeout is how long a call waits for a leader to be found.
const electionTimeout = 5 * time.Second

var (
	errStopped      = fault.Refused("this process is leaving the cluster")
	errNoController = fault.Refused("no controller is leading; try again in a few seconds")
)

// call runs a method on the leader, and gives up as soon as the heartbeat finds that it no longer leads.
func call[Reply any](ctx context.Context, a *Agent, m rpc.Method, header any, body []byte) (Reply, []byte, error) {
	var (
		leader *link
		none   Reply
	)
	search, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	if a.await(search, func() bool { leader = a.leader; return leader != nil }) != nil {
		return none, nil, errNoController
	}
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	reply, body, err := callBy[Reply](ctx, a, *leader.way.Load(), m, header, body)
	if err != nil && leader.ctx.Err() != nil {
		return none, nil, errNoController
	}
	return reply, body, err
}

// Propose asks for new views, in one Raft entry. Each is accepted only if its epoch is one above the shard's. Without
// an error, Map shows the outcome of each; with one, any of them may or may not have been accepted.
func (a *Agent) Propose(ctx context.Context, views []cluster.Proposal) error {
	offer, update, err := call[controlapi.Offer](ctx, a, controlapi.ProposeMethod, controlapi.Propose{From: a.from(), Views: views}, nil)
	if err != nil {
		return err
	}
	if err := a.receive(update, fromLeader); a.state().Map.Stamp().Version < offer.Have.Map.Version {
		return fault.Refused("cannot use the controller's map: %w", err)
	}
	return a.await(ctx, func() bool { return a.Map().Stamp().Version >= offer.Have.Map.Version })
}

// show gives the leader what its log may lack.
func (a *Agent) show(w controlapi.Wanted) {
	defer a.showing.Store(false)
	ctx, cancel := context.WithTimeout(a.ctx, fetchTimeout)
	defer cancel()
	state := a.state()
	u := state.Since(feed.Stamp{Plan: w.After})
	if w.Instead {
		u.Plan = state.Plans.Whole()
	}
	if _, _, err := call[struct{}](ctx, a, controlapi.ShowMethod, controlapi.Show{From: a.fromState(state), Instead: w.Instead}, u.Encode()); err != nil {
		a.cfg.Logger.Warn("cannot give the controller a newer map or plan than its own", "err", err)
	}
}

// Ask passes a request to the leader's planner.
func (a *Agent) Ask(ctx context.Context, req []byte) ([]byte, error) {
	_, reply, err := call[struct{}](ctx, a, controlapi.AskMethod, a.from(), req)
	return reply, err
}

// Init founds the cluster, unless there is one.
func (a *Agent) Init(ctx context.Context) (controlapi.Founding, error) {
	founding, _, err := call[controlapi.Founding](ctx, a, controlapi.InitMethod, a.from(), nil)
	return founding, err
}

// Remove starts to take a member out of the cluster, and fills in r.From. A node is Leaving until it holds no replica, and
// then it is taken out of the map and its agent stops. A gateway or a controller is taken out at once.
func (a *Agent) Remove(ctx context.Context, r controlapi.Remove) error {
	r.From = a.from()
	_, _, err := call[struct{}](ctx, a, controlapi.RemoveMethod, r, nil)
	return err
}

// Retain changes the cluster's retention. It fills in r.From.
func (a *Agent) Retain(ctx context.Context, r controlapi.Retain) error {
	r.From = a.from()
	_, _, err := call[struct{}](ctx, a, controlapi.RetainMethod, r, nil)
	return err
}

// Widen starts to move a metric to more shards, or cancels that. It fills in r.From.
func (a *Agent) Widen(ctx context.Context, r controlapi.Widen) (controlapi.MetricMove, error) {
	r.From = a.from()
	move, _, err := call[controlapi.MetricMove](ctx, a, controlapi.WidenMethod, r, nil)
	return move, err
}

// Finalize returns once the cluster is at the newest feature level that its members have.
func (a *Agent) Finalize(ctx context.Context) error {
	_, _, err := call[struct{}](ctx, a, controlapi.FinalizeMethod, a.from(), nil)
	return err
}

// AcceptLoss returns the shards that wait for writes which no node is left to bring, and with confirm gives those writes up.
func (a *Agent) AcceptLoss(ctx context.Context, confirm bool) (controlapi.Loss, error) {
	loss, _, err := call[controlapi.Loss](ctx, a, controlapi.LossMethod, controlapi.AcceptLoss{From: a.from(), Confirm: confirm}, nil)
	return loss, err
}

// Connected reports whether a leading controller answered the last heartbeat.
func (a *Agent) Connected() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leader != nil
}

// UseFolder names the folder of a file:// bucket in the map. It fills in r.From.
func (a *Agent) UseFolder(ctx context.Context, r controlapi.UseFolder) error {
	r.From = a.from()
	_, _, err := call[struct{}](ctx, a, controlapi.UseFolderMethod, r, nil)
	return err
}

// Restore takes a step of a restore from a bucket. It fills in r.From.
func (a *Agent) Restore(ctx context.Context, r controlapi.Restore) error {
	r.From = a.from()
	_, _, err := call[struct{}](ctx, a, controlapi.RestoreMethod, r, nil)
	return err
}
