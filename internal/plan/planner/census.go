package planner

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// A fleet has millions of holdings, and the planner neither keeps them nor is sent them unasked. It takes one census at a time:
// it asks every node about a few thousand summaries, and replaces their tallies with the sums of the answers.
// So the work and the memory that holdings cost are bounded by the size of a census, whatever happens in the fleet.
const (
	// A census asks about at most censusSummaries, which have about censusHoldings at most. Both are for each second
	// between two reports of a node.
	censusSummaries, censusHoldings = 8192, 400_000
	// censusEvery is the least time between two beginnings. A census ends without the silent nodes once its next answer is
	// censusTimeout overdue.
	censusEvery, censusTimeout = time.Second, 2 * time.Second
	// recountAfter is the age at which a tally is renewed although no node has named a change.
	recountAfter = time.Minute
	// recountShare is the part of a census that is for warm summaries. It bounds what a settled plan costs.
	recountShare = 0.25
	// censusScan is how many summaries are looked at to fill either part.
	censusScan = 8 * censusSummaries
)

// census adds up the nodes' answers about some summaries.
type census struct {
	fleet    *cluster.Map
	warm     map[cluster.ID][]cluster.ShardID
	counts   map[plan.ID]*count
	holdings int    // that the answers should have, about
	ofNode   []bool // by shard; all false between calls
}

// count is a tally in the making.
type count struct {
	tally
	into     *usage
	keptBy   cluster.Affinity
	shards   []cluster.ShardID // on which nodes keep the summary
	unserved []cluster.ShardID // that can have its series, and for which no warm replica has answered that it serves

	pending        []pendingLoad
	measuredSeries int64 // of the other holdings
}

func newCensus(m *cluster.Map) *census {
	c := &census{fleet: m, warm: map[cluster.ID][]cluster.ShardID{}, counts: map[plan.ID]*count{}, ofNode: make([]bool, len(m.Shards))}
	for i := range m.Shards {
		for _, node := range m.Shards[i].Warm {
			c.warm[node] = append(c.warm[node], cluster.ShardID(i))
		}
	}
	return c
}

func (c *census) add(s *plan.Summary, u *usage) {
	shards := c.fleet.ShardsFor(s.Leaf.Equalities())
	c.counts[s.ID] = &count{into: u, keptBy: plan.KeptBy(s.Leaf, s.Window), shards: shards, unserved: c.fleet.ShardsFor(s.Leaf.Matchers)}
	c.holdings += min(int(warmCopies(c.fleet))*len(shards), len(c.warm))
	u.changed = false
}

// filled returns how much of a census' size is taken, where 1 is all.
func (c *census) filled() float64 {
	return max(float64(len(c.counts))/censusSummaries, float64(c.holdings)/censusHoldings) / c.fleet.TelemetryEvery().Seconds()
}

// enter takes a node's answer. The caller must give no node's twice.
func (c *census) enter(node cluster.ID, rep telemetry.Report) {
	for _, shard := range c.warm[node] {
		c.ofNode[shard] = true
	}
	defer clear(c.ofNode)
	for _, h := range rep.Holdings {
		n := c.counts[h.ID]
		if n == nil {
			continue
		}
		answersFor := func(shard cluster.ShardID) bool {
			return c.ofNode[shard] && c.fleet.Shards[shard].AskedFirst(node, n.keptBy)
		}
		askedFirst := func(shard cluster.ShardID) bool {
			return answersFor(shard) && !slices.Contains(c.fleet.Shards[shard].Cold, node)
		}
		n.add(node, rep.Budget.Bytes, h, !h.Serving && slices.ContainsFunc(n.shards, askedFirst))
		n.addLoad(node, h, rep.Budget.Upkeep/largeShares)
		if h.Serving {
			n.unserved = slices.DeleteFunc(n.unserved, answersFor)
		}
	}
}

// close replaces the summaries' tallies.
func (c *census) close(now time.Time) {
	for _, n := range c.counts {
		n.counted = now
		n.warmEverywhere = n.total().Serving && len(n.unserved) == 0
		if n.sum.Upkeep == 0 && n.into.sum.Upkeep == 0 {
			n.loads = n.into.loads
		}
		n.guessPendingLoads()
		n.into.tally = n.tally
	}
}

// censusTaker is a planner's series of censuses.
type censusTaker struct {
	open     *census // or nil
	number   uint64
	began    time.Time
	heard    time.Time // its latest answer, or else began
	question []byte
	awaited  map[cluster.ID]bool // the nodes that have yet to answer

	nodeLost time.Time // tallies from before may count a node that is gone
	// Each census goes on below these ids, so that every summary has its turn.
	warmingBelow, recountBelow plan.ID
}

// hear takes the answer in a node's report, if it has one. It returns the question that the node has yet to answer, or nil.
func (t *censusTaker) hear(node cluster.ID, rep telemetry.Report, now time.Time) []byte {
	if !t.awaited[node] {
		return nil
	}
	if rep.Census != t.number {
		return t.question
	}
	t.open.enter(node, rep)
	t.heard = now
	delete(t.awaited, node)
	if len(t.awaited) == 0 {
		t.close(now)
	}
	return nil
}

func (t *censusTaker) close(now time.Time) {
	t.open.close(now)
	t.open = nil
	t.awaited = nil
}

// advanceCensusLocked ends a census that is overdue, and begins the next if any summary needs one.
func (pl *Planner) advanceCensusLocked(now time.Time, p *plan.Plan, f plan.Fleet) {
	t := &pl.census
	if t.open != nil && now.Sub(t.heard) >= f.Map.TelemetryEvery()+censusTimeout {
		// Silence is no news, so a summary of which nobody has spoken keeps its tally.
		maps.DeleteFunc(t.open.counts, func(_ plan.ID, n *count) bool { return n.nodes == 0 })
		t.close(now)
	}
	if t.open != nil || now.Sub(t.began) < censusEvery {
		return
	}
	t.began = now
	t.heard = now

	// Summaries that are not known to be warm have their own part of a census, so that neither kind can crowd the other out.
	c := newCensus(f.Map)
	pl.fillCensusLocked(c, 1-recountShare, p, &t.warmingBelow, func(u *usage) bool { return !u.warmEverywhere })
	pl.fillCensusLocked(c, c.filled()+recountShare, p, &t.recountBelow, func(u *usage) bool {
		return u.warmEverywhere && (u.changed || u.counted.Before(t.nodeLost) || now.Sub(u.counted) >= recountAfter)
	})
	if len(c.counts) == 0 {
		return
	}
	t.open = c
	t.number = max(t.number+1, uint64(now.UnixNano())) // An answer to the last leader's census must not pass for one to this.
	t.question = telemetry.Census{Number: t.number, Summaries: slices.Sorted(maps.Keys(c.counts))}.Encode()
	t.awaited = map[cluster.ID]bool{}
	for node := range c.warm {
		if _, live := f.Applied[node]; live {
			t.awaited[node] = true
		}
	}
	if len(t.awaited) == 0 {
		t.close(now)
	}
}

// fillCensusLocked adds wanted summaries until c is filled that far. It goes from newer to older ones, once round the plan at most,
// and notes in below where it has stopped.
func (pl *Planner) fillCensusLocked(c *census, upTo float64, p *plan.Plan, below *plan.ID, wanted func(*usage) bool) {
	all := p.All()
	first := placeOf(p, *below)
	scan := min(len(all), censusScan*int(c.fleet.TelemetryEvery()/time.Second))
	for step := 1; step <= scan && c.filled() < upTo; step++ {
		s := all[(first-step+len(all))%len(all)]
		if u := pl.usageOf(s.ID, pl.census.began); wanted(u) {
			c.add(s, u)
		}
		*below = s.ID
	}
}
