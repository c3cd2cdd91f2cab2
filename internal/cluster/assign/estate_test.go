package assign_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/placement"
)

var (
	estateScale = flag.Float64("estate", 0, "race the layouts on so many estates")
	estateSeed  = flag.Uint64("estate-seed", 1, "the seed of that race")
)

// askCost is what asking one shard costs, in series read.
const askCost = 50

const largeNode = 26 << 30

// A sampledEstate is one in so many of an estate's live series, and some of its rules and panels.
type sampledEstate struct {
	oneIn  int64
	series []labels.Labels
	reads  []sampledRead
}

type sampledRead struct {
	matchers []*labels.Matcher
	selected []int // indexes into series
}

func sampleEstate(t *testing.T, seed uint64, scale float64, series, queries int) *sampledEstate {
	e, err := estate.New(estate.Config{Seed: seed, Scale: scale})
	require.NoError(t, err)
	s := &sampledEstate{oneIn: int64(e.Series / series)}
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	rng, byMetric := rand.New(rand.NewPCG(seed, 0)), map[string][]int{}
	for one := range e.Select(nil, 0, now.UnixMilli()-60_000, now.UnixMilli()) {
		if rng.Int64N(s.oneIn) == 0 {
			ls := one.Labels()
			byMetric[ls.Get("__name__")] = append(byMetric[ls.Get("__name__")], len(s.series))
			s.series = append(s.series, ls)
		}
	}
	schedule := traffic.New(traffic.Config{Estate: e, Seed: seed, Start: now, PerMinute: traffic.EstateRate})
	for len(s.reads) < queries {
		for _, req := range schedule.Next().Requests {
			expr, err := parser.NewParser(parser.Options{}).ParseExpr(req.Query.Expr)
			if err != nil || req.Class == traffic.AdHoc || req.Scope == "fleet" || req.Scope == "cluster" {
				continue
			}
			for _, ms := range parser.ExtractSelectors(expr) {
				name := ms[slices.IndexFunc(ms, func(m *labels.Matcher) bool { return m.Name == "__name__" })].Value
				read := sampledRead{matchers: ms}
				for _, i := range byMetric[name] {
					if labels.Selector(ms).Matches(s.series[i]) {
						read.selected = append(read.selected, i)
					}
				}
				s.reads = append(s.reads, read)
			}
		}
	}
	return s
}

// firstScrape is how a new cluster takes an estate, before anything has moved.
type firstScrape struct {
	series, reads float64 // the busiest node over the median
	largestShard  int64
	shards, nodes float64 // that a selector asks
	peers         int     // the most of any node
}

func (s *sampledEstate) placeOn(layout placement.Layout, nodes int, memory int64) firstScrape {
	return s.placeAndThen(layout, nodes, memory, func(*cluster.Map, []int64, []int64) {})
}

// settle lets the balancer work until it is content, with reads that take a core of a mean node. Copies take one round.
func settle(m *cluster.Map, loads, reads []int64) {
	r := assign.Reports{Loads: loads, HeatLasts: true, Steady: true, Capacities: map[cluster.ID]cluster.Capacity{}}
	r.Warm = func(cluster.ID, cluster.ShardID) bool { return true }
	var total int64
	for _, n := range reads {
		total += n
	}
	for _, n := range reads {
		r.Heat = append(r.Heat, n*1e6*int64(len(m.Members))/total)
	}
	for id := range m.Members {
		r.Capacities[id] = cluster.Capacity{MaxMemory: 1e10, FreeBytes: 1e12}
	}
	for before := (*cluster.Map)(nil); !m.Equal(before); {
		before = m.Clone()
		for i := range m.Shards {
			m.Shards[i].View = cluster.View{Epoch: 1, InSync: m.Shards[i].Replicas}
		}
		assign.Next(m, r)
	}
}

func (s *sampledEstate) placeAndThen(layout placement.Layout, nodes int, memory int64, then func(m *cluster.Map, loads, reads []int64)) (f firstScrape) {
	m := &cluster.Map{Layout: layout, Members: map[cluster.ID]cluster.Member{}}
	for i := range nodes {
		id := cluster.ID(fmt.Sprint("node-", i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up, Zone: fmt.Sprint("zone-", i%3), Memory: memory}
	}
	assign.First(m)
	shardOf := make([]cluster.ShardID, len(s.series))
	loads, heats := make([]int64, layout.Shards), make([]int64, layout.Shards)
	for i, ls := range s.series {
		shardOf[i] = m.ShardOf(ls)
		loads[shardOf[i]] += s.oneIn
	}
	for _, read := range s.reads {
		asked := map[cluster.ID]bool{}
		for _, id := range m.ShardsFor(read.matchers) {
			heats[id] += askCost
			asked[m.Shards[id].Replicas[0]] = true
			f.shards += 1 / float64(len(s.reads))
		}
		f.nodes += float64(len(asked)) / float64(len(s.reads))
		for _, i := range read.selected {
			heats[shardOf[i]] += s.oneIn
		}
	}
	then(m, loads, heats)
	f.series = skewOf(m, loads, assign.MaxCopies)
	f.reads = skewOf(m, heats, 2)
	f.largestShard = slices.Max(loads)
	peers := map[cluster.ID]map[cluster.ID]bool{}
	for _, sh := range m.Shards {
		for _, a := range sh.Replicas {
			if peers[a] == nil {
				peers[a] = map[cluster.ID]bool{}
			}
			for _, b := range sh.Replicas {
				peers[a][b] = true
			}
			f.peers = max(f.peers, len(peers[a])-1)
		}
	}
	return f
}

// skewOf returns the busiest node over the median, if the first so many replicas bear each shard's load.
func skewOf(m *cluster.Map, loads []int64, replicas int) float64 {
	byNode := map[cluster.ID]int64{}
	for s, load := range loads {
		for _, id := range m.Shards[s].Replicas[:replicas] {
			byNode[id] += load
		}
	}
	var all []int64
	for id := range m.Members {
		all = append(all, byNode[id])
	}
	slices.Sort(all)
	return float64(all[len(all)-1]) / float64(all[(len(all)-1)/2])
}

func (f firstScrape) String() string {
	return fmt.Sprintf("series %.2f, reads %.2f, largest shard %4.1f million, asks %4.1f shards on %4.1f primaries, %d peers",
		f.series, f.reads, float64(f.largestShard)/1e6, f.shards, f.nodes, f.peers)
}

// This is the race of journal/first-scrape.md.
func TestRaceOfLayoutsOnTheEstate(t *testing.T) {
	if *estateScale == 0 {
		t.Skip("needs -estate")
	}
	s := sampleEstate(t, *estateSeed, *estateScale, 500_000, 4000)
	for _, nodes := range []int{6, 9, 18, 30, 60, 75, 90} {
		t.Logf("%2d nodes, as grown from three, settled: %v", nodes, s.placeAndThen(placement.Default(), nodes, 0, settle))
		t.Logf("%2d nodes, as founded, settled:          %v", nodes, s.placeAndThen(placement.Default().ForDense(nodes), nodes, largeNode, settle))
		for _, spread := range []int{8, 16, 24, 32, 48, 64} {
			layout := placement.Default()
			layout.Spread = spread
			t.Logf("%2d nodes, spread %2d, bundles whole:  %v", nodes, spread, s.placeOn(layout, nodes, 0))
			t.Logf("%2d nodes, spread %2d, bundles parted: %v", nodes, spread, s.placeOn(layout, nodes, largeNode))
		}
	}
}

// A tenth of an estate has the same shares of metrics and jobs as ten estates.
func TestLargeNodesTakeAnEstateEvenlyBeforeAnythingMoves(t *testing.T) {
	t.Parallel()
	s := sampleEstate(t, 1, 0.1, 100_000, 1000)
	for _, nodes := range []int{6, 9, 12, 30, 60, 90} {
		f := s.placeOn(placement.Default().ForDense(nodes), nodes, largeNode)
		t.Logf("%2d nodes: %v", nodes, f)
		require.Less(t, f.series, 1.7, "%d nodes", nodes)
		require.Less(t, f.reads, 2.0, "%d nodes", nodes)
		require.Equal(t, 2, f.peers)
	}
}
