package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/rpc"
)

const (
	refreshPause  = 100 * time.Millisecond // the least between two refreshes
	askPeersEvery = 2 * time.Second        // while no controller answers
	probeTimeout  = time.Second
	fetchTimeout  = time.Minute
	peersAtOnce   = 3
)

// keepFresh fetches what the heartbeat does not bring: large updates, hinted ones, and all of them while no controller
// has admitted this process.
func (a *Agent) keepFresh() {
	for every := askPeersEvery; a.stale.wait(a.ctx, every); {
		a.mu.Lock()
		admitted, founding := a.admitted, a.leader != nil && a.head.state.Map == nil
		a.mu.Unlock()
		switch {
		case admitted && a.hinted.Swap(false):
			a.fetch(fetchTimeout)
		case every == 0 && !a.hinted.Load(): // the controller has just gone, and another is likely to lead before the peers are due
		case !admitted && !founding: // with no map, the only peers would be the controllers
			a.askPeers()
		}
		every = askPeersEvery
		if admitted {
			every = 0 // losing the controller sends a kick
		}
		a.fetching.Store(false)
		pause(a.ctx, refreshPause)
	}
}

// fetch reports whether it has taken all that the leader has.
func (a *Agent) fetch(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	_, update, err := call[controlapi.Offer](ctx, a, controlapi.FetchMethod, a.from(), nil)
	if err == nil {
		err = a.receive(update, fromLeader)
	}
	if err != nil {
		a.cfg.Logger.Debug("cannot fetch from the controller", "err", err)
		return false
	}
	a.update(a.markAsked)
	return true
}

// askPeers asks a few nodes what they have, and fetches from the one that has most.
func (a *Agent) askPeers() {
	var (
		probes  sync.WaitGroup
		state   = a.state()
		addrs   = a.peers(state.Map)
		offers  = make([]feed.Stamp, len(addrs))
		best    = state.Stamp()
		fetchAt string
	)
	for i, addr := range addrs {
		probes.Go(func() { offers[i], _ = a.askPeer(addr, controlapi.PeekMethod, probeTimeout) })
	}
	probes.Wait()
	a.mu.Lock()
	short := a.rule.Need() > state.Plan().Version
	a.mu.Unlock()
	for i, o := range offers {
		// A newer plan alone is left for the controller to push, unless this process cannot start without it.
		if o.Map.Version > best.Map.Version || (short && o.Plan > best.Plan) {
			best, fetchAt = o, addrs[i]
		}
	}
	if fetchAt != "" {
		if _, err := a.askPeer(fetchAt, controlapi.SyncMethod, fetchTimeout/6); err != nil {
			a.cfg.Logger.Debug("cannot fetch from a peer", "peer", fetchAt, "err", err)
		}
	}
	a.recall()
	a.update(a.markAsked)
}

// peers returns the nodes to ask. A node asks those it shares shards with, to which it is connected anyway.
func (a *Agent) peers(m *cluster.Map) []string {
	if m == nil {
		return a.cfg.Controllers
	}
	self := a.cfg.Self.ID
	near := adopt.Witnesses(m, self)
	for i := range m.Shards {
		if s := &m.Shards[i]; s.Involves(self) || a.cfg.Self.Role != cluster.Node {
			near = append(near, s.Replicas...)
		}
	}
	slices.Sort(near)
	near = slices.DeleteFunc(slices.Compact(near), func(id cluster.ID) bool { return id == self })
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	var addrs []string
	for _, id := range near[:min(len(near), peersAtOnce)] {
		addrs = append(addrs, m.Members[id].Address)
	}
	return addrs
}

func (a *Agent) askPeer(addr string, m rpc.Method, timeout time.Duration) (feed.Stamp, error) {
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	offer, body, err := controlapi.Call[controlapi.Offer](ctx, a.cfg.Pool, addr, m, controlapi.Encode(a.from(), nil))
	if err != nil {
		return feed.Stamp{}, err
	}
	return offer.Have, a.receive(body, fromPeer)
}

func (a *Agent) servePeek(_ context.Context, from controlapi.From, _ []byte) (controlapi.Offer, []byte, error) {
	state := a.state()
	return a.fromState(state), nil, a.checkCaller(from, state)
}

func (a *Agent) serveSync(_ context.Context, from controlapi.From, _ []byte) (controlapi.Offer, []byte, error) {
	state := a.state()
	if err := a.checkCaller(from, state); err != nil {
		return controlapi.Offer{}, nil, err
	}
	return a.fromState(state), state.Since(from.Have).Encode(), nil
}

func (a *Agent) checkCaller(from controlapi.From, state *feed.State) error {
	if a.ctx.Err() != nil {
		return errStopped
	}
	if theirs := from.Have.Cluster; theirs != "" && state.Map != nil && theirs != state.Map.Cluster {
		return fault.Invalid("%s belongs to cluster %s, not %s", a.cfg.Self.ID, state.Map.Cluster, theirs)
	}
	return nil
}
