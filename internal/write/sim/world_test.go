package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
)

const ms = time.Millisecond

// bugs are mistakes made around the unchanged protocol, which the checks must catch.
type bugs struct {
	ackBeforeSync   bool // the host reports a Work finished while its fsync is still to come
	skipCatchUp     bool // a reader leaves a backup's deferred entries unapplied
	skipLeaseCheck  bool // a reader takes any permit, valid or not
	reuseEpoch      bool // the controller lets a failover keep the epoch number that another has just taken
	trustRestarted  bool // a process keeps the tokens of its last life, and so goes on leading its epoch
	forgetDropped   bool // views lose their Dropped, so no one waits for leases to lapse
	endlessSlack    bool // any number of members may be dropped before the first of them is fenced
	anyZone         bool // a view that names a zone lets any members go with it
	eagerCheckpoint bool // checkpoints are published before they commit

	skipConfirming bool // a reader trusts its lease

	skipFence bool // a term takes every node for fenced
	skipLeap  bool // epochs do not rise with the ballot
	skipPrior bool // a view that may never have opened is taken at its word

	skipArbiters bool // a member of a view of two goes on alone with no arbiter
}

// world is a cluster and everything around it.
type world struct {
	rng   *rand.Rand
	bugs  bugs
	story func(format string, args ...any) // may be nil
	err   error                            // the first broken promise
	count map[string]int                   // of what happened, to show that runs reach the hard cases

	now    time.Duration
	events events
	serial uint64

	nodes []*node
	maps  []*cluster.Map // all that the controller has made, each at its Tag; the last is its present one
	down  bool           // the controller
	past  *past          // nil unless the controller's log can go back

	heard     []time.Duration // each node's last heartbeat, if the controller follows them
	zoned     bool            // the members name their zones
	zones     []string        // each node's, if set
	unmounted bool            // some nodes run without their volumes, so no other may lose data

	blocked map[[2]int]bool // from, to; the controller is number len(nodes)
	mess    float64         // the share of frames that are lost, and again of those repeated, and of those delayed
	arrival map[[2]int]time.Duration
	narrow  map[[2]int]time.Duration // what an entry takes on a slow link
	latency map[[2]int]time.Duration // that every frame takes, beyond the usual

	witnessed bool // a gateway that has seen every acknowledgement keeps running, and the nodes reach it
	badClocks bool // clocks lose time, so only reads that peers have confirmed are checked

	noGossip bool // maps do not pass from node to node

	onNewState func(cluster.ShardID, *state) // if set, runs when the first replica applies an entry
	onCommit   func(*client)                 // if set, runs when a write has committed

	ledgers []ledger
	wounded *node // has lost data and is not yet whole; the promises allow one such node at a time

	woundedAt time.Duration
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || (e[i].at == e[j].at && e[i].serial < e[j].serial)
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newWorld starts nodes, and places each shard on the first few of them.
func newWorld(seed uint64, nodes, copies, shards int, b bugs) *world {
	w := &world{
		rng: rand.New(rand.NewPCG(seed, 0)), bugs: b, count: map[string]int{},
		blocked: map[[2]int]bool{}, arrival: map[[2]int]time.Duration{}, ledgers: make([]ledger, shards),
	}
	m := &cluster.Map{Copies: copies, Members: map[cluster.ID]cluster.Member{}, Shards: make([]cluster.Shard, shards)}
	m.Reached = level.Newest
	for i := range nodes {
		n := &node{w: w, index: i, id: cluster.ID(rune('a' + i)), rate: 0.98 + 0.04*w.rng.Float64(), disk: newDisk(shards)}
		w.nodes, m.Members[n.id] = append(w.nodes, n), n.member()
	}
	for s := range m.Shards {
		for i := range copies {
			m.Shards[s].Replicas = append(m.Shards[s].Replicas, w.nodes[(s+i)%copies].id)
		}
	}
	w.maps = append(w.maps, m)
	for _, n := range w.nodes {
		n.start()
	}
	return w
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

// runUntil runs until a condition holds or d has passed, and returns whether it holds.
func (w *world) runUntil(d time.Duration, done func() bool) bool {
	for end := w.now + d; w.err == nil && !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	return w.err == nil
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

// note counts a kind of event, and adds it to the story.
func (w *world) note(kind string, details ...any) {
	w.count[kind]++
	if w.story != nil {
		w.story("%12v %s %v", w.now.Truncate(10*time.Microsecond), kind, details)
	}
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.rng.Int64N(int64(hi-lo)))
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func (w *world) node(id cluster.ID) *node { return w.nodes[id[0]-'a'] }

func (w *world) current() *cluster.Map { return w.maps[len(w.maps)-1] }

func (w *world) view(shard cluster.ShardID) *cluster.View { return &w.current().Shards[shard].View }

// transmit carries something from one endpoint to another, usually once and in order.
func (w *world) transmit(from, to int, deliver func()) {
	route := [2]int{from, to}
	if w.blocked[route] || w.chance(w.mess) {
		return
	}
	if w.chance(w.mess) {
		w.after(w.between(0, 5*time.Second), deliver)
	}
	if w.chance(w.mess) {
		w.after(w.between(0, time.Second), deliver)
		return
	}
	w.arrival[route] = max(w.arrival[route], w.now+w.latency[route]+w.between(ms/10, 5*ms))
	w.after(w.arrival[route]-w.now, deliver)
}

// cut blocks both directions between an endpoint and some others.
func (w *world) cut(a int, others ...int) {
	for _, b := range others {
		w.blocked[[2]int{a, b}], w.blocked[[2]int{b, a}] = true, true
	}
}

func (w *world) controller() int { return len(w.nodes) }

// publish commits a change to the map and pushes it.
func (w *world) publish(edit func(*cluster.Map)) {
	m := w.current().Clone()
	m.Version, m.Tag = m.Version+1, uint64(len(w.maps))
	edit(m)
	least := 3
	for _, s := range m.Shards {
		least = min(least, len(s.View.InSync), len(s.Replicas))
	}
	m.Copies = max(m.Copies, least)
	w.maps = append(w.maps, m)
	for _, n := range w.nodes {
		w.pushMap(n)
	}
}

func (w *world) pushMap(n *node) {
	if m, p := w.current(), n.proc; !w.down && p != nil && m.Follows(p.m) {
		w.transmit(w.controller(), n.index, func() { p.after(w.between(0, 30*ms), func() { p.setMap(m) }) })
	}
}

// decide is the controller's compare-and-set.
func (w *world) decide(from *node, proposals []cluster.Proposal) {
	if w.past != nil {
		w.decideFenced(from, proposals)
		return
	}
	proposals = slices.DeleteFunc(slices.Clone(proposals), func(p cluster.Proposal) bool {
		epoch := w.view(p.Shard).Epoch
		return (p.View.Epoch != epoch+1 && (!w.bugs.reuseEpoch || p.View.Epoch != epoch)) || w.current().Thins(p) || w.current().Loses(p)
	})
	if w.down || len(proposals) == 0 {
		return
	}
	w.publish(func(m *cluster.Map) {
		for _, p := range proposals {
			if w.bugs.forgetDropped {
				p.View.Dropped = nil
			}
			if w.bugs.endlessSlack {
				p.View.Slack = len(w.nodes)
			}
			if w.bugs.anyZone && p.View.Zones != nil {
				p.View.Zones = []cluster.IDs{p.View.InSync}
			}
			if old := m.Shards[p.Shard].View; old.Epoch > 0 && old.Primary != from.id {
				w.count["takeover"]++
			}
			if len(p.View.Dropped) > 1 {
				w.count["view without several"]++
			}
			p.View.RaiseBase(m.Shards[p.Shard].View.Base)
			m.Shards[p.Shard].View = p.View
			w.note("view", p.Shard, "by", from.id, p.View)
		}
	})
}
