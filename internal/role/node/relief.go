package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/write/host"
)

const (
	// reliefTimeout bounds the wait of a stopping node. The systemd unit's TimeoutStopSec must stay above it.
	reliefTimeout = 5 * time.Minute
	// silenceTimeout is how long a silent peer is expected back. One that was started a moment ago has no port yet.
	silenceTimeout = 3 * time.Second
	// slowTimeout takes its place for a peer that is slow to answer, but that the controller still hears.
	slowTimeout  = 15 * time.Second
	askEvery     = 200 * time.Millisecond
	logWaitEvery = 10 * time.Second
	// electionTimeout is how long there can be no leader before the controllers count as stopped.
	electionTimeout = 5 * time.Second
)

// relief keeps a node that is told to stop serving while some shard would go down without it, or while a peer that shares
// shards with it recovers from a start. It asks the peers themselves, so a report from before a restart never misleads it.
// A node stays only for peers that are not stopping, so a set of nodes that are all told to stop never wait for each other.
type relief struct {
	p    *process.Process
	stop context.Context // ends when the node is told to stop
	// keeper is nil until the node has caught up for the first time. It is not taken back when leases lapse, as they do
	// while a cluster stops.
	keeper atomic.Pointer[summary.Keeper]
	// look sets keeper if it is time to, and reports whether that is set. It is nil until the shards are open.
	look atomic.Pointer[func() bool]
	// stay is nil unless the node is stopping, and has last decided to stay.
	stay atomic.Pointer[stay]
}

// newRelief answers peers at once, since opening the store can take longer than they put up with silence.
func newRelief(stop context.Context, p *process.Process) *relief {
	r := &relief{p: p, stop: stop}
	controlapi.Handle(p.Server, controlapi.FitnessMethod, func(_ context.Context, ask controlapi.AskFitness, _ []byte) (controlapi.Fitness, []byte, error) {
		if look := r.look.Load(); look != nil {
			(*look)()
		}
		if ask.ForStatus {
			return r.fitness(func(*summary.Keeper) []cluster.ShardID { return nil }), nil, nil
		}
		return r.fitness(func(k *summary.Keeper) []cluster.ShardID { return k.Relieve(ask.Lacks) }), nil, nil
	})
	return r
}

// watchStart returns once the node has been ready, or is told to stop.
func (r *relief) watchStart(ready func(context.Context) error, keeper *summary.Keeper) {
	look := func() bool {
		if r.keeper.Load() == nil && ready(r.stop) == nil {
			r.keeper.Store(keeper)
		}
		return r.keeper.Load() != nil
	}
	r.look.Store(&look)
	for !look() {
		if !pulse.Sleep(r.stop, askEvery/4) {
			return
		}
	}
}

func (r *relief) fitness(warm func(*summary.Keeper) []cluster.ShardID) controlapi.Fitness {
	f := controlapi.Fitness{ID: r.p.Self.ID, Stopping: r.stop.Err() != nil}
	if keeper := r.keeper.Load(); keeper != nil {
		f.CaughtUp, f.Warm = true, warm(keeper)
	}
	if s := r.stay.Load(); s != nil {
		f.Outstays = s.outstays
	}
	return f
}

// notices says, for the cluster's status, why the node has not stopped yet.
func (r *relief) notices() []string {
	if s := r.stay.Load(); s != nil {
		return []string{"it has been told to stop, but " + s.String()}
	}
	return nil
}

// await returns once the node can go without leaving a shard worse off than it need be, or after reliefTimeout.
func (r *relief) await(ctx context.Context, agent *member.Agent, shards *host.Host) {
	if r.keeper.Load() == nil && !servesAny(agent.Map(), shards) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reliefTimeout)
	defer cancel()
	defer r.stay.Store(nil)
	var question controlapi.AskFitness
	if keeper := r.keeper.Load(); keeper != nil { // What it warms from now on must not prolong its stay.
		question.Lacks = keeper.Lacks(r.unread(ctx, agent.Map()))
	}
	encoded := controlapi.Encode(question, nil)
	began := time.Now()
	ledAt := began
	var logged time.Time
	peers := map[cluster.ID]heard{}
	for {
		m := agent.Map()
		r.ask(ctx, m, encoded, peers, began)
		if agent.Connected() {
			ledAt = time.Now()
		}
		inService := time.Since(ledAt) < electionTimeout && m.CountLive(cluster.Gateway) > 0
		s := decideStay(m, r.fitness((*summary.Keeper).Warm), peers, time.Now(), inService)
		r.stay.Store(s)
		if s == nil {
			r.p.Logger.Info("no peer needs this node to stay", "waited", time.Since(began).Round(time.Millisecond))
			return
		}
		if time.Since(logged) > logWaitEvery {
			r.p.Logger.Info("serving on until the peers can do without this node; a second signal stops at once", "why", s.String())
			logged = time.Now()
		}
		if !pulse.Sleep(ctx, askEvery) {
			r.p.Logger.Warn("stopping although peers are not ready", "why", s.String(), "waited", time.Since(began).Round(time.Second))
			return
		}
	}
}

// heard is a peer's last answer. One that has not answered counts as having just started.
type heard struct {
	controlapi.Fitness
	at     time.Time
	slow   bool // the last call timed out, though the map has it up
	silent bool // the last call failed
}

// ask brings up to date the entries of the nodes that share a shard with this one.
func (r *relief) ask(ctx context.Context, m *cluster.Map, question []byte, peers map[cluster.ID]heard, began time.Time) {
	for i := range m.Shards {
		for _, id := range partners(&m.Shards[i], r.p.Self.ID) {
			if _, known := peers[id]; !known {
				peers[id] = heard{at: began}
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout/2)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for _, id := range slices.Collect(maps.Keys(peers)) {
		asking.Go(func() {
			f, _, err := controlapi.Call[controlapi.Fitness](ctx, r.p.Pool, m.Members[id].Address, controlapi.FitnessMethod, question)
			mu.Lock()
			defer mu.Unlock()
			h := peers[id]
			h.silent = err != nil || f.ID != id
			if !h.silent {
				h.Fitness, h.at = f, time.Now()
			}
			h.slow = err != nil && ctx.Err() != nil && m.Live(id)
			peers[id] = h
		})
	}
	asking.Wait()
}

// present returns the peers that are there, and mean to stay.
func present(peers map[cluster.ID]heard, now time.Time) map[cluster.ID]controlapi.Fitness {
	out := map[cluster.ID]controlapi.Fitness{}
	for id, h := range peers {
		if silence := now.Sub(h.at); !h.Stopping && (silence < silenceTimeout || (h.slow && silence < slowTimeout)) {
			out[id] = h.Fitness
		}
	}
	return out
}

// partners returns a shard's other holders, if self is one. The target of a move counts once the move has ended.
func partners(s *cluster.Shard, self cluster.ID) []cluster.ID {
	if !slices.Contains(s.Holders(), self) || s.Joining == self {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Holders()), func(id cluster.ID) bool { return id == self || id == s.Joining })
}

// awaitedPeers returns, in order, the peers for which self should stay: those that are catching up on one of its shards,
// and those that are warming a shard whose summaries only self has. If they are divided, any keeper may be the other one of some.
func awaitedPeers(m *cluster.Map, self controlapi.Fitness, peers map[cluster.ID]controlapi.Fitness) []cluster.ID {
	awaited := map[cluster.ID]bool{}
	for i := range m.Shards {
		s := &m.Shards[i]
		covers := func(f controlapi.Fitness) bool {
			_, ok := slices.BinarySearch(f.Warm, cluster.ShardID(i))
			return ok
		}
		others := partners(s, self.ID)
		alone := covers(self) && !slices.ContainsFunc(others, func(id cluster.ID) bool { return slices.Contains(s.Warm, id) && covers(peers[id]) })
		needs := func(id cluster.ID) bool {
			if s.Division == nil {
				return alone && slices.Contains(s.Warm, id)
			}
			isKeeper := s.Keeps(id, cluster.Everywhere) && slices.Contains(s.Warm, id)
			return covers(self) && isKeeper && !covers(peers[id])
		}
		for _, id := range others {
			if f, ok := peers[id]; ok && (!f.CaughtUp || needs(id)) {
				awaited[id] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(awaited))
}
