package assign

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// world plays the nodes' side of assignment, in rounds, and checks the rules after each.
type world struct {
	t      testing.TB
	rng    *rand.Rand
	m      *cluster.Map
	r      Reports
	zones  int // 0: no zones
	nextID int
	warm   map[replica]bool
	copies int // replicas copied so far

	covered  map[cluster.ShardID]map[cluster.ID]summarySet // of the divided shards
	partsRNG *rand.Rand

	readCPU []int64 // the CPU of each shard's reads, or nil if the nodes report none
	// exactCPU, if set, is that of further reads that any holder can answer, and keepCPU what each warm copy costs.
	exactCPU, keepCPU []int64
	byHeat            bool // exact reads favour the cooler holders
	behind            bool // every node has a backlog

	maxSeries int64                // of each node; ample if 0
	disks     map[cluster.ID]int64 // sizes in bytes; ample if missing
}

type replica struct {
	node  cluster.ID
	shard cluster.ShardID
}

func newWorld(t testing.TB, seed uint64, layout placement.Layout, nodes, zones int) *world {
	t.Logf("seed %d", seed)
	w := &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), zones: zones, warm: map[replica]bool{}, disks: map[cluster.ID]int64{},
		covered: map[cluster.ShardID]map[cluster.ID]summarySet{}, partsRNG: rand.New(rand.NewPCG(seed, 1)),
		m: &cluster.Map{Layout: layout, Members: map[cluster.ID]cluster.Member{}},
	}
	w.r = Reports{
		Loads: make([]int64, layout.Shards), Away: map[cluster.ID]bool{}, Lost: map[cluster.ID]bool{},
		Capacities: map[cluster.ID]cluster.Capacity{},
		TakenOver:  map[cluster.ID]map[cluster.ShardID]uint64{},
		Warm:       func(id cluster.ID, s cluster.ShardID) bool { return w.warm[replica{id, s}] },
	}
	w.add(nodes)
	First(w.m)
	for s := range w.m.Shards {
		sh := &w.m.Shards[s]
		sh.View = cluster.View{Epoch: 1, InSync: sh.Replicas}
	}
	w.reportCapacities()
	return w
}

func (w *world) add(n int) {
	for range n {
		mb := cluster.Member{ID: cluster.ID(fmt.Sprintf("n%04d", w.nextID)), Role: cluster.Node, State: cluster.Up}
		if w.zones > 0 {
			mb.Zone = fmt.Sprint("z", w.nextID%w.zones)
		}
		w.m.Members[mb.ID] = mb
		w.nextID++
	}
	w.reportCapacities()
}

// fill gives the shards 12 million series of 3,000 metrics with Zipf sizes, the largest about a fifth of them all.
func (w *world) fill() {
	var sum float64
	size := func(rank int) float64 { return math.Pow(float64(rank+1), -1.2) }
	for rank := range 3000 {
		sum += size(rank)
	}
	for rank := range 3000 {
		for _, s := range w.rng.Perm(w.m.Layout.Shards)[:w.m.Layout.Spread] {
			w.r.Loads[s] += int64(12e6 * size(rank) / sum / float64(w.m.Layout.Spread))
		}
	}
}

func (w *world) setState(id cluster.ID, state cluster.State) {
	mb := w.m.Members[id]
	mb.State = state
	w.m.Members[id] = mb
	if state == cluster.Up {
		delete(w.r.Away, id)
		delete(w.r.Lost, id)
	}
}

func (w *world) lose(id cluster.ID) {
	w.setState(id, cluster.Down)
	w.r.Away[id], w.r.Lost[id] = true, true
}

func (w *world) nodes() []cluster.ID {
	var ids []cluster.ID
	for _, mb := range w.m.WithRole(cluster.Node) {
		ids = append(ids, mb.ID)
	}
	return ids
}

// round lets the nodes make some progress and the controller decide. It reports whether anything is still happening.
func (w *world) round() bool {
	pending := false
	for s := range w.m.Shards {
		pending = w.progress(cluster.ShardID(s)) || pending
		pending = w.warmParts(cluster.ShardID(s)) || pending
	}
	for _, id := range Unused(w.m) {
		if w.r.Lost[id] || slices.Contains(w.m.Leaving, id) {
			delete(w.m.Members, id)
			w.m.Departed = append(w.m.Departed, id)
			w.m.Leaving = slices.DeleteFunc(w.m.Leaving, func(o cluster.ID) bool { return o == id })
		}
	}
	if w.readCPU != nil {
		w.measure()
	}
	w.reportCapacities()
	old := w.m
	w.m = old.Clone()
	Next(w.m, w.r)
	w.checkCapacity(old)
	for s := range w.m.Shards {
		w.check(cluster.ShardID(s), &old.Shards[s], &w.m.Shards[s])
	}
	return pending || !reflect.DeepEqual(old, w.m)
}

func (w *world) progress(id cluster.ShardID) (pending bool) {
	s := &w.m.Shards[id]
	var inSync []cluster.ID
	holders := s.Holders()
	for _, n := range holders {
		key := replica{n, id}
		switch had := slices.Contains(s.View.InSync, n); {
		case !w.m.Live(n):
			delete(w.warm, key)
		case !had && w.rng.IntN(4) == 0:
			pending = true
		case !had:
			w.copies++
			inSync, pending = append(inSync, n), true
		default:
			inSync = append(inSync, n)
			if want := slices.Contains(s.Warm, n); want != w.warm[key] {
				w.warm[key], pending = want && w.rng.IntN(4) > 0, true
			}
		}
	}
	if len(inSync) < len(holders) { // a member that is no longer wanted stays while the shard is short without it
		for _, n := range s.View.InSync {
			if w.m.Live(n) && !slices.Contains(holders, n) {
				inSync = append(inSync, n)
			}
		}
	}
	if len(inSync) > 0 {
		s.View.InSync = inSync
	}
	return pending
}

func (w *world) check(id cluster.ShardID, old, s *cluster.Shard) {
	fail := func(why string) { w.t.Fatalf("shard %d: %s\n was %+v\n is  %+v", id, why, old, s) }
	if len(s.Replicas) > MaxCopies+1 || len(s.Replicas) < len(settled(old)) || len(slices.Compact(slices.Sorted(slices.Values(s.Replicas)))) != len(s.Replicas) {
		fail("wrong number of replicas")
	}
	for _, n := range settled(old) {
		if slices.Contains(s.Replicas, n) {
			continue
		}
		if !slices.Contains(old.View.InSync, old.Joining) || !slices.Contains(s.Replicas, old.Joining) {
			fail("a replica was removed before another was in sync")
		}
		if w.m.Live(n) && !w.r.Warm(old.Joining, id) {
			fail("a replica was removed before another was warm")
		}
	}
	if len(s.Warm) < min(warmCopies, len(settled(s))) || slices.ContainsFunc(s.Warm, func(n cluster.ID) bool { return !slices.Contains(s.Holders(), n) }) {
		fail("wrong warm replicas")
	}
	for _, n := range s.Readers {
		if slices.Contains(s.Cold, n) == w.r.Warm(n, id) {
			fail("a reader is cold in the map but not in fact, or the reverse")
		}
	}
	zones := func(s *cluster.Shard) int {
		distinct := map[string]bool{}
		for _, n := range settled(s) {
			distinct[w.m.Members[n].Zone] = true
		}
		return len(distinct)
	}
	everyZoneHasRoom := len(w.r.Lost)+len(w.m.Leaving)+len(w.disks) == 0
	if w.zones >= MaxCopies && zones(s) < zones(old) && everyZoneHasRoom {
		fail("a step of a move has put two replicas in one zone")
	}
	if len(s.Holders()) > MaxHolders+1 {
		fail("too many readers")
	}
}

// settle runs until nothing changes, and returns the number of rounds.
func (w *world) settle() (rounds int) {
	for ; w.round(); rounds++ {
		if rounds > 3000 {
			w.t.Fatal("the assignment does not settle")
		}
	}
	return rounds
}

// figures describes a settled map. Loads are relative to their mean over the nodes.
type figures struct {
	heaviest, lightest, leads, warm float64
	meanPeers                       float64
	maxPeers, sharedZones           int
}

func (w *world) figures() figures {
	f := survey(w.m, w.r)
	out := figures{lightest: math.Inf(1)}
	for _, n := range f.nodes {
		share := func(load int64, copies int) float64 {
			return float64(load) / float64(f.mean) * float64(f.copies) / float64(min(copies, f.copies))
		}
		out.heaviest, out.lightest = max(out.heaviest, share(n.load, 3)), min(out.lightest, share(n.load, 3))
		out.leads, out.warm = max(out.leads, share(n.warmth(0), 1)), max(out.warm, share(n.warmth(1), 2))
		peers := 0
		for _, shared := range n.peers {
			peers += min(shared, 1)
		}
		out.maxPeers, out.meanPeers = max(out.maxPeers, peers), out.meanPeers+float64(peers)/float64(len(f.nodes))
	}
	for _, nodes := range f.placed {
		for i, n := range nodes {
			if slices.ContainsFunc(nodes[:i], func(o *node) bool { return o.zone == n.zone }) {
				out.sharedZones++
			}
		}
	}
	return out
}

// expect settles the map, logs what that took, and checks the balance.
func (w *world) expect(what string, heaviest float64, maxPeers int) figures {
	w.t.Helper()
	w.copies = 0
	rounds, f := w.settle(), w.figures()
	w.t.Logf("%-22s %4d nodes %4d rounds %5d copies  load %.2f-%.2f leads %.2f warm %.2f peers %.1f max %d",
		what, len(w.m.Members), rounds, w.copies, f.lightest, f.heaviest, f.leads, f.warm, f.meanPeers, f.maxPeers)
	if f.heaviest > heaviest || f.maxPeers > maxPeers || (f.sharedZones > 0 && (w.zones == 0 || w.zones >= MaxCopies)) {
		w.t.Errorf("%s: %+v", what, f)
	}
	for s, sh := range w.m.Shards {
		if len(sh.Replicas) != w.m.Copies || sh.Target != nil || len(sh.Warm) != min(warmCopies, w.m.Copies) {
			w.t.Fatalf("%s: shard %d ends as %+v with %d copies", what, s, sh, w.m.Copies)
		}
	}
	return f
}
