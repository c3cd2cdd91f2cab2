package sim

// Here a gateway confirms reads by the news, with package hint, and replicas do not ask their peers. Shards 0 and 1 carry the news.

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/suite"
)

// checkEpoch holds in every world, whatever the clocks and leases say. A replica that lacks an acknowledged write is in an earlier
// epoch than the news would have, and finds no quorum there.
func (p *process) checkEpoch(id cluster.ShardID) {
	permit, l := p.permits[id], &p.w.ledgers[id]
	if permit == nil || permit.Epoch == 0 || !p.open[id] || p.stores[id].holds(l.acked) {
		return
	}
	if at := p.stores[id].position(); at.Epoch >= l.ackedEpoch {
		p.w.failf("shard %d: stale read: %s passes for current at %v, though %v is acknowledged", id, p.id, at, l.acked.pos)
	}
	agreeing := 0
	for _, n := range p.w.nodes {
		if q := n.proc; q != nil && q.permits[id] != nil && q.permits[id].Epoch == permit.Epoch {
			agreeing++
		}
	}
	if agreeing >= permit.Quorum() {
		p.w.failf("shard %d: stale read: %s has a quorum in epoch %d, though %v is acknowledged", id, p.id, permit.Epoch, l.acked.pos)
	}
}

type newsBugs struct {
	ackBeforeNews bool // a write is acknowledged while the news of its epoch is on its way
	epochOfEntry  bool // the news has the epoch in which a write was logged, and not the one in which it committed
	oneReplica    bool // any replica's news counts by itself
	oneLog        bool // the news of either log is enough
	ignoreGap     bool // a gap passes for no news
	tellOnce      bool // news of an epoch that had not begun serves once it has
	learnAnyhow   bool // a shard becomes known by a read that no peer has confirmed
}

// newsGateway writes and reads. It asks any node, as one with an old map would.
type newsGateway struct {
	w     *world
	bugs  newsBugs
	index *hint.Index
	only  *node                    // if set, queries reach no other
	stale *cluster.Map             // if set, queries go by it
	items map[uint64]placement.Pod // by the value of the entry that carries it
	told  []uint32                 // each shard's latest epoch that the news got after it had begun
	acked []*state                 // each shard's furthest write that a sender has been told of
}

func newNewsGateway(w *world, b newsBugs) *newsGateway {
	shards := len(w.ledgers)
	g := &newsGateway{w: w, bugs: b, index: new(hint.Index), items: map[uint64]placement.Pod{}, told: make([]uint32, shards), acked: make([]*state, shards)}
	w.onCommit = g.acknowledge
	return g
}

func simulateNews(kinds func(*world) []func(*node), seed uint64, b newsBugs, story func(string, ...any)) *world {
	shape := rand.New(rand.NewPCG(seed, 1))
	const shards = 3
	nodes := 3 + shape.IntN(5)
	w := newWorld(seed, nodes, []int{3, 3, nodes}[shape.IntN(3)], shards, bugs{})
	g := newNewsGateway(w, b)
	g.queryAtRandom()
	return w.endure(withBadClocks(func(w *world) []func(*node) { return append(kinds(w), g.strand, g.strand, g.strand) }), story)
}

// strand cuts a node off from the others, and stops its clock while it goes on running. So its leases last. Half the time
// the queries reach only that node meanwhile, and the writes stand for another gateway's.
func (g *newsGateway) strand(n *node) {
	w := g.w
	p, d := n.proc, w.between(3*time.Second, longestFault)
	if p == nil || w.now < max(n.pausedUntil, p.stillUntil) {
		return
	}
	w.isolate(n)
	p.stillUntil = w.now + d
	p.lost += d
	if w.chance(0.5) {
		g.only = n
		w.after(d, func() { g.only = nil })
	}
}

func (g *newsGateway) acknowledge(c *client) {
	if _, isNews := g.items[c.value]; isNews {
		return
	}
	epoch := c.epoch
	if g.bugs.epochOfEntry {
		epoch = c.result.pos.Epoch
	}
	ack := func() {
		if c.result.holds(g.acked[c.shard]) {
			g.acked[c.shard] = c.result
		}
	}
	if epoch <= g.told[c.shard] || g.bugs.ackBeforeNews {
		ack()
	}
	if epoch <= g.told[c.shard] {
		return
	}
	// A gateway sends it to both logs, but goes on with either.
	g.w.after(g.w.between(0, 200*ms), func() {
		news := g.w.offer(cluster.ShardID(g.w.rng.IntN(2)))
		if news.value == 0 { // The log has no primary.
			return
		}
		g.items[news.value] = placement.NewsOfEpoch(c.shard, epoch)
		news.done = func() {
			g.told[c.shard] = max(g.told[c.shard], c.result.pos.Epoch)
			if g.bugs.tellOnce {
				g.told[c.shard] = max(g.told[c.shard], epoch)
			}
			ack()
		}
	})
}

func (g *newsGateway) queryAtRandom() {
	w := g.w
	if w.chance(0.002) {
		w.note("gateway restart")
		g.index = new(hint.Index)
	}
	g.query(w.nodes[w.rng.IntN(len(w.nodes))], cluster.ShardID(w.rng.IntN(len(w.ledgers))))
	w.after(w.between(0, 60*ms), g.queryAtRandom)
}

// call runs serve on a node that would answer for a shard. serve replies by calling its argument.
func (g *newsGateway) call(n *node, id cluster.ShardID, serve func(p *process, reply func(func()))) {
	w, self := g.w, g.w.controller()+1
	if g.only != nil && g.only != n {
		return
	}
	w.transmit(self, n.index, func() {
		p := n.proc
		if p == nil {
			return
		}
		p.enter(func() {
			if p.answers(id) {
				serve(p, func(receive func()) { w.transmit(n.index, self, receive) })
			}
		})
	})
}

func (g *newsGateway) query(n *node, id cluster.ShardID) {
	index, owed := g.index, g.acked[id]
	before := index.Epochs()
	m := cmp.Or(g.stale, g.w.current())
	if !before.WouldAdmit(id, m.Shards[id].View.Epoch) {
		g.askNews(index, func(*hint.Epochs) {})
		g.learn(n, id, index, before)
		return
	}
	var after *hint.Epochs
	var found *state
	judge := func() {
		switch {
		case after == nil || found == nil:
		case !after.Admits(before, id, found.pos):
			if !found.holds(owed) {
				g.w.count["stale reply refused"]++
			}
		case found.holds(owed):
			g.w.count["read by the news"]++
		default:
			g.w.failf("shard %d: the news admitted %v from %s, though %v was acknowledged", id, found.pos, n.id, owed.pos)
		}
	}
	g.askNews(index, func(e *hint.Epochs) {
		after = e
		judge()
	})
	g.call(n, id, func(p *process, reply func(func())) {
		if read := p.stores[id]; p.permits[id].Epoch != 0 {
			reply(func() {
				found = read
				judge()
			})
		}
	})
}

func (g *newsGateway) learn(n *node, id cluster.ShardID, index *hint.Index, before *hint.Epochs) {
	g.call(n, id, func(p *process, reply func(func())) {
		at := p.stores[id].position()
		answer := func() {
			reply(func() { index.Learn(before, []cluster.ShardID{id}, []cluster.Position{at}) })
		}
		if g.bugs.learnAnyhow {
			answer()
			return
		}
		p.beginRead(id)
		p.reads[len(p.reads)-1].answer = answer
	})
}

func (g *newsGateway) askNews(index *hint.Index, done func(*hint.Epochs)) {
	var heard [2]bool
	for i, ask := range index.Ask(placement.Layout{Shards: len(g.told)}) {
		var tally hint.Tally
		receive := func(from cluster.ID, reply shardapi.News) {
			news, ok := tally.Add(string(from), reply)
			if !ok || heard[i] {
				return
			}
			heard[i] = true
			index.Hear(ask, news, g.w.now)
			if heard[1-i] || g.bugs.oneLog {
				done(index.Epochs())
			}
		}
		for _, n := range g.w.nodes {
			g.call(n, ask.Shard, func(p *process, reply func(func())) {
				if news := g.newsOn(p, ask.NewsRequest); news.Quorum > 0 {
					reply(func() { receive(n.id, news) })
				}
			})
		}
	}
}

// newsOn answers as a node does, but one that keeps only a few entries, so that there are gaps.
func (g *newsGateway) newsOn(p *process, req shardapi.NewsRequest) shardapi.News {
	const kept = 12
	s, permit := p.stores[req.Shard], p.permits[req.Shard]
	news := shardapi.News{Position: s.position(), Epoch: permit.Epoch, Quorum: permit.Quorum()}
	if g.bugs.oneReplica {
		news.Quorum = min(news.Quorum, 1)
	}
	if req.Since.Epoch == news.Position.Epoch && req.Since.Index >= news.Position.Index {
		news.Position = req.Since
		return news
	}
	for n := 0; n < kept && s.position().Index > req.Since.Index; n++ {
		if item, ok := g.items[s.value]; ok {
			news.Pods = append(news.Pods, item)
		}
		s = s.prev
	}
	if s.position() != req.Since {
		news.Pods = nil
		news.Gap = !g.bugs.ignoreGap
	}
	return news
}

func runNewsWorlds(t *testing.T, kinds func(*world) []func(*node)) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world {
		return simulateNews(kinds, seed, newsBugs{}, tell)
	}, "read by the news", "stale reply refused")
}

func TestRandomFaultsWithReadsByTheNews(t *testing.T) { runNewsWorlds(t, (*world).faults) }

func TestRandomLossesOfTheControllersLogWithReadsByTheNews(t *testing.T) {
	runNewsWorlds(t, (*world).logFaults)
}

func TestPlantedBugsInReadsByTheNewsAreCaught(t *testing.T) {
	suite.Large(t)
	for name, b := range map[string]newsBugs{
		"acknowledging before the news":     {ackBeforeNews: true},
		"telling the epoch of the entry":    {epochOfEntry: true},
		"trusting one replica's news":       {oneReplica: true},
		"trusting one log":                  {oneLog: true},
		"ignoring a gap":                    {ignoreGap: true},
		"learning from an unconfirmed read": {learnAnyhow: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(300) {
				if err := simulateNews((*world).faults, seed, b, nil).err; err != nil && strings.Contains(err.Error(), "the news admitted") {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}

// While no controller renames a restarted backup, writes count as of the next epoch. A gateway that starts meanwhile learns the present
// one from peers. The next then drops a replica whose clock stands still, and the gateway still has the old map.
func TestAnEpochThatWasToldBeforeItBeganIsToldAgain(t *testing.T) {
	run := func(b newsBugs) *world {
		const id = 2
		w := newWorld(1, 5, 3, 3, bugs{})
		s := scene{world: w, t: t}
		restarted, dropped := w.nodes[3], w.nodes[4]
		w.publish(func(m *cluster.Map) { m.Shards[id].Replicas = []cluster.ID{"c", "d", "e"} })
		w.badClocks = true
		w.requireHealthy()
		w.run(3 * time.Second)
		g := newNewsGateway(w, b)
		write := func(id cluster.ShardID) {
			s.must(w.write(id, 20*time.Second), "a write commits")
			w.run(time.Second)
		}
		query := func() {
			g.query(dropped, id)
			w.run(time.Second)
		}

		w.down = true
		restarted.kill(true)
		restarted.start()
		write(id)
		for range 20 { // The news forgets it.
			write(0)
			write(1)
		}
		for range 4 {
			query()
		}
		s.must(w.count["read by the news"] > 0, "the shard is known")

		g.stale = w.current()
		w.cut(dropped.index, 0, 1, 2, 3, w.controller())
		dropped.proc.stillUntil = w.now + time.Minute
		dropped.proc.lost += time.Minute
		w.run(5 * time.Second)
		w.down = false
		write(id)
		query()
		return w
	}
	w := run(newsBugs{})
	require.NoError(t, w.err)
	require.Positive(t, w.count["stale reply refused"])
	require.ErrorContains(t, run(newsBugs{tellOnce: true}).err, "the news admitted")
}
