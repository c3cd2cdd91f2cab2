package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// nameTimeout bounds a request's wait to learn what its tenant's name means.
const nameTimeout = 8 * time.Second

var errNameUnconfirmed = fault.Refused("this process reaches neither a controller nor most nodes of any shard, so it cannot look up a tenant; see `tidemark status`")

// A confirmation says that the cluster had no newer map at a time.
type confirmation struct {
	newest *cluster.Map
	at     time.Time
}

// settlesName reports whether m has the name that the default tenant had at a time. c may be nil.
func (c *confirmation) settlesName(m *cluster.Map, at time.Time) bool {
	if c == nil || c.newest.Tenant() != m.Tenant() {
		return false
	}
	if c.newest.Renaming.Pending() {
		return !c.at.Before(at)
	}
	return at.Sub(c.at) < cluster.NameLease
}

// DefaultTenant returns a name that the default tenant has had since the call, which that in Map need not be.
// It is empty until this process has joined.
func (a *Agent) DefaultTenant(ctx context.Context) (string, error) {
	called := time.Now()
	for wait := time.Duration(0); ; wait = refreshPause {
		if m := a.Map(); m.Tenant() == "" || a.confirmed.Load().settlesName(m, called) {
			return m.Tenant(), nil
		}
		if time.Since(called) > nameTimeout || !pulse.Sleep(ctx, wait) {
			return "", errNameUnconfirmed
		}
		select {
		case a.confirming <- struct{}{}:
			if !a.confirmed.Load().settlesName(a.Map(), called) { // Those that have waited together share one.
				a.confirm()
			}
			<-a.confirming
		case <-time.After(nameTimeout - time.Since(called)):
		case <-ctx.Done():
		}
	}
}

func (a *Agent) confirm() {
	began := time.Now()
	if a.LeadersMap() != nil || a.HearNodes() {
		a.noteConfirmed(began)
	}
}

// noteConfirmed takes the time of the question, since this process may have been paused before it read the answer.
func (a *Agent) noteConfirmed(asked time.Time) {
	a.confirmed.Store(&confirmation{a.state().Map, asked})
}

// HearNodes reports whether most nodes of some shard answer, and takes any newer map that they have.
func (a *Agent) HearNodes() bool {
	m := a.state().Map
	if m == nil || len(m.Shards) == 0 {
		return false
	}
	nodes := m.WithRole(cluster.Node)
	first := m.Shards[rand.IntN(len(m.Shards))].Replicas
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	answers := make(chan cluster.ID, len(nodes)) // empty for none
	for _, node := range nodes {
		go func() {
			if (slices.Contains(first, node.ID) || pulse.Sleep(ctx, refreshPause)) && a.takeMapOf(node.Address) {
				answers <- node.ID
			} else {
				answers <- ""
			}
		}()
	}
	heard := map[cluster.ID]bool{}
	for range nodes {
		heard[<-answers] = true
		for i := range m.Shards {
			if s := &m.Shards[i]; hasMost(heard, s.Replicas) || hasMost(heard, s.View.InSync) {
				return true
			}
		}
	}
	return false
}

// takeMapOf reports whether a peer answers, and then has no newer map than this process.
func (a *Agent) takeMapOf(addr string) bool {
	theirs, err := a.askPeer(addr, controlapi.PeekMethod, probeTimeout)
	isBehind := func() bool { return a.state().Map.Version < theirs.Map.Version }
	if isBehind() {
		_, _ = a.askPeer(addr, controlapi.SyncMethod, nameTimeout) // A forked plan is an error that still brings the map.
	}
	return err == nil && !isBehind()
}

func hasMost(set map[cluster.ID]bool, of []cluster.ID) bool {
	found := 0
	for _, id := range of {
		if set[id] {
			found++
		}
	}
	return 2*found > len(of)
}
