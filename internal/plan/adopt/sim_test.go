package adopt

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/suite"
)

var seeds = flag.Uint64("seeds", suite.Size[uint64](200, 1000), "the number of histories to simulate")

// bug is a mistake planted in the simulated caller, which the simulation must catch.
type bug int

const (
	noBug bug = iota
	trustOwnDisk
	skipWitnesses
	answerBeforeSync
	askOneWitness
	neverDoubt
	recallFromAnyone
)

// durable is what a member has on disk.
type durable struct {
	plans Chain
	facts Facts
}

// simMember does what the agent does, one step at a time.
type simMember struct {
	id        cluster.ID
	witnesses []cluster.ID
	up        bool
	boot      int
	memory    durable
	disk      durable
	backups   []durable
	rule      Member
	used      uint64 // the highest version that any of its processes has used
}

// sim has one controller, members that crash, and a network that loses, repeats and reorders.
//
// Any member may lose its unsynced writes at any time. One member, chosen by the seed, may also come back with any
// earlier disk or an empty one, as often as it likes. Where each has three witnesses, so may a second.
type sim struct {
	rng          *rand.Rand
	bug          bug
	history      []Chain // every version
	committed    int
	controllerUp bool
	members      []*simMember
	unlucky      *simMember
	network      []func()
	steadiness   int // of the others: with many restarts they mostly wait, and with few they mostly answer
}

func newSim(seed uint64, history []Chain, b bug) *sim {
	s := &sim{rng: rand.New(rand.NewPCG(seed, 1)), bug: b, history: history, controllerUp: true}
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	for i := range 3 + s.rng.IntN(4) {
		id := cluster.ID(fmt.Sprint(i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
		s.members = append(s.members, &simMember{id: id, disk: durable{plans: history[0]}})
	}
	for _, n := range s.members {
		n.witnesses, n.backups = Witnesses(m, n.id), []durable{n.disk}
		s.boot(n)
		n.rule.Vouched(0)
	}
	s.unlucky, s.steadiness = pick(s, s.members), pick(s, []int{1, 4, 32})
	return s
}

func pick[T any](s *sim, list []T) T { return list[s.rng.IntN(len(list))] }

func (s *sim) boot(n *simMember) {
	n.up, n.memory, n.rule = true, n.disk, Member{}
	n.boot++
	if s.bug == trustOwnDisk {
		n.rule.Vouched(0)
		n.rule.Saved(n.disk.plans.Head, nil)
	}
	witnesses := n.witnesses
	if s.bug == askOneWitness {
		witnesses = []cluster.ID{pick(s, witnesses)}
	}
	n.rule.Surround(witnesses)
	n.rule.Saved(n.disk.plans.Head, witnesses)
}

// send queues a message to the present process of n, as on a connection.
func (s *sim) send(n *simMember, deliver func()) {
	boot := n.boot
	s.network = append(s.network, func() {
		if n.up && n.boot == boot {
			deliver()
		}
	})
}

func (s *sim) offer(n *simMember, source Chain) {
	u := source.Since(n.memory.plans.Head.Version)
	s.send(n, func() { n.memory.plans, _ = n.memory.plans.Apply(u) }) // a gap is refused, and offered again later
}

func (s *sim) sync(n *simMember) {
	n.disk, n.backups = n.memory, append(n.backups, n.memory)
	if s.bug == skipWitnesses && n.rule.Applied() != nil {
		n.rule.Surround(nil)
		n.rule.Saved(n.disk.plans.Head, nil)
	}
	n.rule.Surround(n.witnesses)
	n.rule.Saved(n.disk.plans.Head, n.witnesses)
}

func (s *sim) claim(n *simMember) {
	p, witnesses := n.rule.Claim()
	for _, id := range witnesses {
		w := s.members[slices.IndexFunc(s.members, func(o *simMember) bool { return o.id == id })]
		if !w.up || s.rng.IntN(8) == 0 {
			n.rule.Failed(id)
			continue
		}
		boot := n.boot
		s.send(w, func() {
			w.memory.facts = w.memory.facts.With(n.id, p.Version, w.disk.plans.Head.Version)
			record := w.disk
			if s.bug == answerBeforeSync {
				record = w.memory
			}
			// Otherwise the claim is not on disk yet, and a later one is answered.
			if version := record.facts.Of(n.id, record.plans.Head.Version); version >= w.memory.facts[n.id] && version >= p.Version && n.boot == boot {
				reply := n.rule.Doubted
				if w.rule.Knows(n.id, record.plans.Head.Version) || s.bug == neverDoubt {
					reply = n.rule.Answered
				}
				s.send(n, func() { reply(id, p, version) })
			}
		})
	}
}

// recall has a witness ask a member how far it has got.
func (s *sim) recall(w, n *simMember) {
	version := n.memory.plans.Head.Version
	if n.up && (n.rule.Applied() != nil || s.bug == recallFromAnyone) {
		s.send(w, func() {
			w.memory.facts = w.memory.facts.With(n.id, version, w.disk.plans.Head.Version)
			w.rule.Recalled(n.id)
		})
	}
}

func (s *sim) deliver(faults bool) {
	if len(s.network) == 0 {
		return
	}
	i := s.rng.IntN(len(s.network))
	message := s.network[i]
	if !faults || s.rng.IntN(20) > 0 { // or else it comes again
		s.network = slices.Delete(s.network, i, i+1)
	}
	if !faults || s.rng.IntN(10) > 0 {
		message()
	}
}

func (s *sim) work(faults bool) {
	n := pick(s, s.members)
	switch action := s.rng.IntN(13); {
	case action < 6:
		s.deliver(faults)
	case !n.up:
	case action == 12:
		if ward := pick(s, s.members); !n.rule.Knows(ward.id, n.disk.plans.Head.Version) {
			s.recall(n, ward)
		}
	case action < 8:
		s.sync(n)
	case action < 10:
		s.claim(n)
	case s.controllerUp && (n == s.unlucky || s.rng.IntN(4) == 0): // so that pushes are often half done
		version := uint64(s.committed)
		s.offer(n, s.history[version])
		s.send(n, func() { n.rule.Vouched(version) })
	case n.rule.Need() > n.memory.plans.Head.Version:
		if peer := pick(s, s.members); peer.up {
			s.offer(n, peer.memory.plans)
		}
	}
}

func (s *sim) fault() {
	n := pick(s, s.members)
	if s.rng.IntN(s.steadiness) > 0 {
		n = s.unlucky
	}
	switch s.rng.IntN(7) {
	case 6:
		if s.steadiness == 4 { // a power cut
			s.controllerUp, s.unlucky.disk = false, pick(s, s.unlucky.backups)
			for _, n := range s.members {
				s.boot(n)
			}
		}
	case 0:
		s.controllerUp = !s.controllerUp
	case 1, 2:
		if s.controllerUp {
			s.committed = min(s.committed+1, len(s.history)-1)
		}
	case 3:
		n.up = false
	case 4:
		s.unlucky.disk = pick(s, s.unlucky.backups)
		s.boot(s.unlucky)
	case 5:
		if n == s.members[0] && len(s.members) > maxWitnesses {
			n.disk = pick(s, n.backups)
		}
		s.boot(n)
	}
}

func (s *sim) check() error {
	for _, n := range s.members {
		p := n.rule.Applied()
		switch {
		case !n.up || p == nil:
		case p.Version < n.used:
			return fmt.Errorf("member %s went back from version %d to %d", n.id, n.used, p.Version)
		case p.Version > n.disk.plans.Head.Version || p.Hash() != s.history[p.Version].Head.Hash():
			return fmt.Errorf("member %s uses a version %d that it has not saved, or that was never committed", n.id, p.Version)
		default:
			n.used = p.Version
		}
	}
	return nil
}

func (s *sim) run() error {
	for range 1500 {
		if s.rng.IntN(20) == 0 {
			s.fault()
		} else {
			s.work(true)
		}
		if err := s.check(); err != nil {
			return err
		}
	}
	s.controllerUp = true
	for _, n := range s.members {
		if !n.up {
			s.boot(n)
		}
	}
	behind := func(n *simMember) bool { return n.rule.Applied() == nil || n.used < uint64(s.committed) }
	for steps := 0; slices.ContainsFunc(s.members, behind); steps++ {
		s.work(false)
		if steps > 20_000 {
			return fmt.Errorf("with no more faults, some member does not reach version %d", s.committed)
		}
		if err := s.check(); err != nil {
			return err
		}
	}
	return nil
}

func simHistory(t *testing.T) []Chain {
	history := []Chain{NewChain(plan.Empty())}
	for v := range 30 {
		next := extend(t, history[v], "a", 1)
		if v%10 == 9 { // forget the deltas, so that whole plans travel too
			next = NewChain(next.Head)
		}
		history = append(history, next)
	}
	return history
}

func TestNoMemberEverReverts(t *testing.T) {
	history := simHistory(t)
	for seed := range *seeds {
		if err := newSim(seed, history, noBug).run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestSimulationCatchesPlantedBugs(t *testing.T) {
	suite.Large(t)
	history := simHistory(t)
	for name, b := range map[string]bug{
		"trusting its own disk": trustOwnDisk, "using a version before a witness has it": skipWitnesses,
		"a witness answering before its fsync": answerBeforeSync, "asking one witness": askOneWitness,
		"a restarted witness that is sure of its disk": neverDoubt, "recalling from a member that is catching up": recallFromAnyone,
	} {
		var seed uint64
		for ; newSim(seed, history, b).run() == nil; seed++ {
			if seed == 3000 {
				t.Fatalf("%s goes unnoticed", name)
			}
		}
		t.Logf("%s: caught by seed %d", name, seed)
	}
}

func TestWitnessesAreLiveNodesInOtherZones(t *testing.T) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"g": {ID: "g", Role: cluster.Gateway, State: cluster.Up}}}
	for i := range 400 {
		id := cluster.ID(fmt.Sprint("n", i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, Zone: fmt.Sprint(i % 5), State: []cluster.State{cluster.Up, cluster.Up, cluster.Down}[i%3]}
	}
	duties := map[cluster.ID]int{}
	for id, mb := range m.Members {
		zones := map[string]bool{mb.Zone: true}
		for _, w := range Witnesses(m, id) {
			duties[w]++
			if !m.Live(w) || w == "g" || duties[w] > 20 {
				t.Fatalf("%+v is a witness of %d members", m.Members[w], duties[w])
			}
			zones[m.Members[w].Zone] = true
		}
		if len(zones) != 4 {
			t.Fatalf("%s and its witnesses are in zones %v", id, zones)
		}
	}
}
