// Package assign decides which nodes hold each shard, which of them should lead it, and which keep its summaries warm.
// It is pure: the same map and reports give the same answer, and every move in progress is recorded in the map, so a new
// leader carries on where the last one stopped.
//
// It only says what is wanted. The nodes copy the data and change the views, and no replica is taken out of
// Shard.Replicas before the one that replaces it is in sync. Shards go to teams, small sets of nodes that share many
// shards, so that each node talks to few peers. Replicas are placed by series and lasting heat, and a hot shard's readers by recent CPU.
//
// No copy takes a node past a safe share of its disk or its series limit, both in bytes. capacity.go has that invariant.
//
// Words used here:
//   - A shard's weight is its live series plus a constant. A node's load is the weight of its shards.
//   - Heat is the CPU that reads and summaries take.
//   - A bundle is a run of shards that queries tend to ask together. A lot is the shards of a bundle that move together (lot.go).
//   - A slot is a position in Shard.Replicas. The first two keep the summaries warm.
//   - A node is away once it has been down for longer than a restart takes, and lost once its replicas are to be rebuilt.
//
// Begin with Next, which lists a round's steps by priority. fleet.go has the model that they share, choose.go picks a team, and
// move.go carries a move out.
package assign

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// MaxCopies is the number of replicas of a shard once the cluster has that many nodes.
	MaxCopies = 3
	// warmCopies is the number of replicas that keep a shard's summaries: the first ones of Replicas.
	warmCopies = 2
	// emptyWeight is what a shard costs besides its series, counted in series. It keeps a nearly empty cluster
	// balanced by the number of shards, instead of chasing every new series.
	emptyWeight = 1000
)

// Reports is what the controller has measured and the map does not say.
type Reports struct {
	// Loads is the number of live series of each shard, or nil if that is not known yet. Until it is, nothing moves
	// for the sake of balance alone.
	Loads []int64
	// Filling says that the series are growing quickly, as in a first scrape. Loads then show which shards have reported last.
	Filling bool
	// Efforts is what each node that has been heard from spends its CPU on.
	Efforts map[cluster.ID]cluster.Effort
	// Heat is the CPU that each shard's reads and summaries usually take on all its holders, or nil if that is not known.
	// HeatLasts says that it has been followed for long enough to move shards for it. Until then it only keeps moves from undoing those.
	Heat      []int64
	HeatLasts bool
	// Capacities is what each node that has reported holds, and has room for. A shard moves only once a holder has reported.
	Capacities map[cluster.ID]cluster.Capacity
	// Arriving is what the metrics that are being widened will add to shards.
	Arriving []cluster.Growth
	// Warm reports whether a node has all of a shard's summaries warm.
	Warm func(cluster.ID, cluster.ShardID) bool
	// TakenOver has, by node and shard, the number of the handover for which the node covers its part.
	TakenOver map[cluster.ID]map[cluster.ShardID]uint64
	// Away holds the nodes that have been down, or of no use, for longer than a restart takes, and Lost those of them whose
	// replicas should be rebuilt elsewhere.
	Away, Lost map[cluster.ID]bool
	// JustDown holds the nodes that have been down for only seconds. An overloaded node misses heartbeats for that long.
	JustDown map[cluster.ID]bool
	// Stuck holds the nodes that get no further with their copies. They keep their replicas, and are given no more.
	Stuck map[cluster.ID]bool
	// Unreliable holds the nodes that their peers drop again and again. They give their shards away, as leaving ones do.
	Unreliable map[cluster.ID]bool
	// Steady says that this leader has heard most nodes for longer than a restart takes. Until then the cluster may be starting,
	// and a node that is down may only be late.
	Steady bool
	// MostMoves bounds the shards that move at once, apart from rescues, or is 0. See Throttle.
	MostMoves int
	// Turn says which nodes may shed shards for balance this time.
	Turn Turn
}

// A Turn is one of several parts of the nodes. The zero value is all of them. Seeking a better place for one node's shards takes a look at
// every team, so in a large fleet the nodes take turns.
type Turn struct{ Number, Parts int }

func (t Turn) includes(n *node) bool { return t.Parts == 0 || n.index%t.Parts == t.Number%t.Parts }

// First gives out the shards of a new map, which must have a live node and a valid layout.
func First(m *cluster.Map) {
	m.Shards = make([]cluster.Shard, m.Layout.Shards)
	f := survey(m, Reports{})
	m.Copies = f.copies
	// A bundle has most of a popular metric of one job, such as cAdvisor's. Up to three teams that evens out well enough, and
	// parting it would send two and a half times the frames.
	if cluster.Dense(m.Members) && f.staying >= 4*MaxCopies {
		f.bundle = 1
	}
	for first := 0; first < len(m.Shards); first += f.bundle {
		team := f.arrange(nil, f.bestTeam(f.alone(first), nil, true).team)
		for s := first; s < first+f.bundle; s++ {
			f.place(s, team)
			ids := f.ids(team)
			m.Shards[s] = cluster.Shard{Replicas: ids, Warm: slices.Clone(ids[:min(warmCopies, len(ids))])}
		}
	}
}

// Next advances the moves in progress and starts as many new ones as the throttle allows. It edits m, which the caller
// has cloned, and leaves it as it is when there is nothing to gain.
func Next(m *cluster.Map, r Reports) {
	for s := range m.Shards {
		finishStep(m, cluster.ShardID(s), r)
	}
	f := survey(m, r)
	if f.callOffOverflows() {
		f = survey(m, r)
	}
	f.rescue(r)
	f.repair()
	f.drainFull()
	if r.Loads != nil && !r.Filling {
		f.canWait = true
		f.partNews()
		if r.HeatLasts && !f.overloaded(r) {
			f.cool(r.Turn)
		}
		f.balance(r.Turn)
		f.balanceRoles()
		f.canWait = false
	}
	f.shareReads(r)
	inSync := MaxCopies
	for s := range m.Shards {
		startStep(m, &m.Shards[s], r)
		chooseWarm(m, cluster.ShardID(s), r)
		inSync = min(inSync, len(m.Shards[s].View.InSync), len(settled(&m.Shards[s])))
	}
	// Copies decides how many replicas a write waits for, so it rises only when every shard has them.
	m.Copies = max(m.Copies, inSync)
}

// Unused returns, in order, the nodes that no shard needs.
func Unused(m *cluster.Map) []cluster.ID {
	used := map[cluster.ID]bool{}
	for i := range m.Shards {
		s := &m.Shards[i]
		for _, list := range [][]cluster.ID{s.Holders(), s.Target, s.View.InSync, s.View.Dropped} {
			for _, id := range list {
				used[id] = true
			}
		}
	}
	var out []cluster.ID
	for _, mb := range m.WithRole(cluster.Node) {
		if !used[mb.ID] {
			out = append(out, mb.ID)
		}
	}
	return out
}

// byKey orders by a key, lowest first, and keeps the order of equals.
func byKey[T any](list []T, key func(T) int64) {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
}
