package assign

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// Each round begins with survey, which builds a model of the cluster from the map and the reports. The model shows every move in
// progress as finished, and each new move changes it at once. So the later decisions of a round see the earlier ones, and no
// imbalance is corrected twice.

// maxMoves bounds the moves that one node takes part in at once. Below it, the bound is an eighth of the node's shards.
const maxMoves = 64

// A node whose reads take leastServing, in millionths of a core, takes part in at most gentleMoves that can wait. Copies are paced by
// their bytes, but each move also costs syncs, changes of view and a warm-up, however small its shard.
const gentleMoves, leastServing = 12, 2000

// node is one member's share of the work once every move in progress has ended.
type node struct {
	id      cluster.ID
	index   int
	zone    int
	down    bool
	away    bool // as in Reports
	live    bool // neither down nor lost
	staying bool // neither lost, unreliable nor leaving
	stuck   bool
	serving bool // it answers queries

	measured   bool // it has reported its capacity
	report     cluster.Capacity
	memory     budget
	checkpoint int64           // the largest of the shards that it holds or has been promised
	comingText int64           // see promise
	lacks      map[*node]int64 // see lacksOf
	disk       *budget         // shared by the nodes of one file system

	load   int64
	heat   int64             // its part of its shards' Reports.Heat
	roles  [warmCopies]int64 // the load for which it is the first, and the second, replica
	shards []int
	peers  map[*node]int // shards in common
	moves  int           // in progress, as a source, a target or a replica that stays

	// kin is what it adds to a score that the node has other shards of a lot's grids. It is 0 except while a team is sought.
	kin    int64
	ofGrid int // 0 except within addKin
}

// open reports whether the node can be given a replica.
func (n *node) open() bool { return n.live && n.staying && !n.stuck }

// lost reports whether the node's copies cannot be used, and are not waited for.
func (n *node) lost() bool { return !n.live && !n.staying }

type team struct {
	nodes  []*node
	shards int
}

// fleet is the working state of one round.
type fleet struct {
	m       *cluster.Map
	nodes   []*node // zones take turns, so that equally loaded nodes are used up evenly across zones
	byID    map[cluster.ID]*node
	weights []int64
	heats   []int64 // for each holder
	sizes   []cluster.Size
	placed  [][]*node // for each shard, its Target if it has one, or else its Replicas
	grids   [][]int   // for each shard, indexes into Map.Grids; nil if there are none
	withKin []*node   // may repeat
	teams   []*team
	teamOf  map[[MaxCopies]int]*team

	bundle  int  // the layout's, or 1 if a node would get under one and a half
	hinted  bool // as in Map.MayHaveHints
	staying int
	copies  int   // wanted, for this many nodes
	perZone int   // the most replicas of one shard that a zone has to hold, if every node has room
	mean    int64 // load of a staying node

	meanHeat, leastHeat int64

	moves, mostMoves int // shards whose replicas or roles are changing, and as in Reports

	canWait bool // the moves that are being chosen save no copy and no full node
}

func survey(m *cluster.Map, r Reports) *fleet {
	f := &fleet{
		m: m, byID: map[cluster.ID]*node{}, teamOf: map[[MaxCopies]int]*team{},
		weights: make([]int64, len(m.Shards)), sizes: make([]cluster.Size, len(m.Shards)), placed: make([][]*node, len(m.Shards)),
		heats: make([]int64, len(m.Shards)), mostMoves: r.MostMoves,
	}
	f.listNodes(r)
	f.hinted = m.MayHaveHints()
	f.leastHeat = leastHeatOfFew
	if m.Large() {
		f.leastHeat = leastHeat
	}
	f.bundle = m.Layout.Bundle()
	if 2*len(m.Shards)/f.bundle*f.copies < 3*f.staying {
		f.bundle = 1
	}
	var total int64
	for s := range m.Shards {
		sh := &m.Shards[s]
		f.weights[s] = emptyWeight
		if r.Loads != nil {
			f.weights[s] += r.Loads[s]
		}
		total += f.weights[s]
		if r.Heat != nil {
			f.noteHeat(s, r.Heat[s])
		}
		if sh.Target == nil {
			f.place(s, f.lookUp(sh.Replicas))
			continue
		}
		f.place(s, f.lookUp(sh.Target))
		countMove(f.lookUp(sh.Replicas), f.placed[s])
		f.moves++
	}
	f.mean = total * int64(f.copies) / int64(max(f.staying, 1))
	f.measure(r.Capacities)
	for _, g := range r.Arriving {
		for _, s := range g.Targets {
			f.reserve(int(s), g.Each)
		}
	}
	f.noteGrids()
	return f
}

func (f *fleet) listNodes(r Reports) {
	zones, sizes, turn := map[string]int{}, []int{}, map[*node]int64{}
	for _, mb := range shuffled(f.m.WithRole(cluster.Node)) {
		zone, known := zones[mb.Zone]
		if !known || mb.Zone == "" { // a node with no zone is its own
			zone, zones[mb.Zone], sizes = len(sizes), len(sizes), append(sizes, 0)
		}
		n := &node{id: mb.ID, zone: zone, away: r.Away[mb.ID], stuck: r.Stuck[mb.ID], disk: &budget{}, peers: map[*node]int{}}
		var reads int64
		for _, cpu := range r.Efforts[mb.ID].Reads {
			reads += cpu
		}
		n.serving = reads >= leastServing
		n.down = mb.State == cluster.Down
		n.live = !n.down && !r.Lost[mb.ID]
		n.staying = !r.Lost[mb.ID] && !r.Unreliable[mb.ID] && !slices.Contains(f.m.Leaving, mb.ID)
		turn[n] = int64(sizes[zone])
		if n.staying {
			sizes[zone]++
			f.staying++
		}
		f.nodes = append(f.nodes, n)
		f.byID[mb.ID] = n
	}
	byKey(f.nodes, func(n *node) int64 { return turn[n] })
	for i, n := range f.nodes {
		n.index = i
	}
	f.copies = max(f.m.Copies, min(MaxCopies, f.staying))
	for f.perZone = 1; f.perZone < f.copies; f.perZone++ {
		capacity := 0
		for _, size := range sizes {
			capacity += min(size, f.perZone)
		}
		if capacity >= f.copies {
			break
		}
	}
}

// shuffled orders the nodes of a large cluster by a hash. Teams form in this order, and nodes with neighbouring names often share
// a machine. By name, three machines would have all copies of several teams, and no read could leave them when they are busy.
func shuffled(nodes []cluster.Member) []cluster.Member {
	if len(nodes) >= cluster.LargeNodes {
		slices.SortFunc(nodes, func(a, b cluster.Member) int { return cmp.Compare(teamOrder(a.ID), teamOrder(b.ID)) })
	}
	return nodes
}

// teamOrder is independent of the hash that picks a team's primary.
func teamOrder(id cluster.ID) uint64 { return cluster.Everywhere.Rank(cluster.NodeHash(id)) }

func (f *fleet) lookUp(ids []cluster.ID) []*node {
	out := make([]*node, len(ids))
	for i, id := range ids {
		if f.byID[id] == nil { // not a member any more: treated as lost
			f.byID[id] = &node{id: id, index: -1 - len(f.byID), zone: -1, disk: &budget{}, peers: map[*node]int{}}
		}
		out[i] = f.byID[id]
	}
	return out
}

func (f *fleet) ids(nodes []*node) []cluster.ID {
	out := make([]cluster.ID, len(nodes))
	for i, n := range nodes {
		out[i] = n.id
	}
	return out
}

// place records where shard s will be, in place of where it was.
func (f *fleet) place(s int, nodes []*node) {
	f.account(s, -1)
	f.placed[s] = nodes
	f.account(s, +1)
}

func (f *fleet) account(s, sign int) {
	nodes, weight := f.placed[s], int64(sign)*f.weights[s]
	for slot, n := range nodes {
		n.load += weight
		n.heat += int64(sign) * f.heats[s]
		if slot < warmCopies {
			n.roles[slot] += weight
		}
		if sign > 0 {
			n.shards = append(n.shards, s)
		} else {
			n.shards = slices.DeleteFunc(n.shards, func(x int) bool { return x == s })
		}
		for _, peer := range nodes {
			if peer != n {
				n.peers[peer] += sign
				if n.peers[peer] == 0 {
					delete(n.peers, peer)
				}
			}
		}
	}
	if len(nodes) != f.copies {
		return
	}
	var key [MaxCopies]int
	for i, n := range nodes {
		key[i] = n.index
	}
	slices.Sort(key[:len(nodes)])
	if f.teamOf[key] == nil {
		f.teamOf[key] = &team{nodes: nodes}
		f.teams = append(f.teams, f.teamOf[key])
	}
	f.teamOf[key].shards += sign
}

func countMove(from, to []*node) {
	for _, n := range from {
		n.moves++
	}
	for _, n := range to {
		if !slices.Contains(from, n) {
			n.moves++
		}
	}
}

// busy reports whether a node takes part in as many moves as it may. One that is down does no work for them.
func (f *fleet) busy(n *node) bool {
	share := max(len(n.shards), len(f.placed)*f.copies/max(f.staying, 1))
	most := min(max(share/8, 2), maxMoves)
	if f.canWait && n.serving {
		most = min(most, gentleMoves)
	}
	if most > f.bundle { // A bundle that starts just below the bound would overshoot it.
		most -= most % f.bundle
	}
	return n.live && (n.moves >= most || f.isThrottled())
}

// hasSource reports whether shard s has a copy to move from, on a node that has reported its size.
func (f *fleet) hasSource(s int) bool {
	view := &f.m.Shards[s].View
	return view.Epoch == 0 || slices.ContainsFunc(view.InSync, func(id cluster.ID) bool {
		n := f.byID[id]
		return n != nil && n.measured && !n.down
	})
}

// movable reports whether a move of shard s could start now, as far as its present replicas go.
func (f *fleet) movable(s int) bool {
	return f.m.Shards[s].Target == nil && f.hasSource(s) && !slices.ContainsFunc(f.placed[s], f.busy)
}

// start begins to move a lot to a team, unless that must wait for the throttle.
func (f *fleet) start(l lot, to []*node) bool {
	if to == nil || slices.ContainsFunc(to, f.busy) {
		return false
	}
	f.move(l, to)
	return true
}

// move makes a team the target of a lot. The caller has checked that the new nodes have room.
func (f *fleet) move(l lot, to []*node) {
	from := f.placed[l.shards[0]]
	for _, n := range to {
		if !slices.Contains(from, n) {
			n.promise(f.sizeOn(n, l.shards[0], l.size))
		}
	}
	for _, n := range from {
		if !slices.Contains(to, n) {
			n.markLeaving(l.size)
		}
	}
	for _, s := range l.shards {
		f.place(s, nil)
	}
	to = f.arrange(from, to)
	for _, s := range l.shards {
		f.place(s, to)
		countMove(from, to)
		f.moves++
		f.m.Shards[s].Target = f.ids(to)
	}
}

// arrange puts a team's nodes into slots, which are positions in Shard.Replicas. A node that stays keeps its slot. A new node
// takes the slot of a leaving node of its own zone, so that no step of the move leaves two replicas in a zone. Each other slot
// goes to the node with the least warmth for it.
func (f *fleet) arrange(from, to []*node) []*node {
	out := make([]*node, len(to))
	fresh := slices.DeleteFunc(slices.Clone(to), func(n *node) bool { return slices.Contains(from, n) })
	for slot, old := range from[:min(len(from), len(to))] {
		if slices.Contains(to, old) {
			out[slot] = old
		} else if i := slices.IndexFunc(fresh, func(n *node) bool { return n.zone == old.zone }); i >= 0 {
			out[slot] = fresh[i]
			fresh = slices.Delete(fresh, i, i+1)
		}
	}
	for slot := range out {
		if out[slot] != nil {
			continue
		}
		if slot < warmCopies {
			byKey(fresh, func(n *node) int64 { return n.warmth(slot) })
		}
		out[slot], fresh = fresh[0], fresh[1:]
	}
	return out
}

// warmth is the load for which the node has this slot or an earlier one: what it leads, or what it keeps warm.
func (n *node) warmth(slot int) int64 {
	var sum int64
	for _, load := range n.roles[:slot+1] {
		sum += load
	}
	return sum
}
