package member

import (
	"bytes"
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
)

// A large plan version would swamp the leader if every member fetched it there. So the leader may name another node as the relay
// from which to fetch it. A member whose relay fails asks the leader after all.

// relayTimeout is how long a member waits for its relay before it turns to the leader.
const relayTimeout = 1500 * time.Millisecond

// fetchPlan gets a plan that was too large for a beat's reply. Heartbeats, and the maps on them, go on meanwhile.
func (a *Agent) fetchPlan(source controlapi.PlanSource) {
	defer a.fetchingPlan.Store(false)
	if source.Relay != "" {
		ctx, cancel := context.WithTimeout(a.ctx, relayTimeout)
		defer cancel()
		msg := controlapi.Encode(controlapi.WantPlan{From: a.from(), Want: source.Want}, nil)
		_, packed, err := controlapi.Call[struct{}](ctx, a.cfg.Pool, source.Relay, controlapi.PlanMethod, msg)
		if err == nil && a.receivePacked(packed, fromPeer) == nil {
			return
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, fetchTimeout)
	defer cancel()
	_, packed, err := call[struct{}](ctx, a, controlapi.PlanMethod, controlapi.WantPlan{From: a.from()}, nil)
	if err == nil {
		err = a.receivePacked(packed, fromLeader)
	}
	if err != nil {
		a.cfg.Logger.Debug("cannot fetch the plan", "err", err)
		pause(a.ctx, refreshPause)
	}
}

func (a *Agent) receivePacked(packed []byte, from source) error {
	update, err := feed.Unpack(packed)
	if err != nil {
		return err
	}
	return a.receive(update, from)
}

// servePlan passes on the very version that the leader named, once it has arrived here.
func (a *Agent) servePlan(ctx context.Context, req controlapi.WantPlan, _ []byte) (none struct{}, _ []byte, _ error) {
	if err := a.checkCaller(req.From, a.state()); err != nil {
		return none, nil, err
	}
	var state *feed.State
	if err := a.await(ctx, func() bool { state = a.head.state; return state.Plan().Version >= req.Want.Plan }); err != nil {
		return none, nil, err
	}
	if !bytes.Equal(state.Stamp().PlanHash, req.Want.PlanHash) {
		return none, nil, fault.Refused("%s has another plan than version %d", a.cfg.Self.ID, req.Want.Plan)
	}
	return none, a.packer.Plan(state, req.Have.Plan), nil
}
