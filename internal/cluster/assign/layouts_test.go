package assign

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/traffic"
	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

var raceLayouts = flag.Bool("layouts", false, "compare layouts at full load, which takes minutes")

// A filling is a fleet's live series in one layout.
type filling struct {
	placement.Layout
	loads   []int64
	metrics map[string]map[int]int // series by shard
	grids   []*cluster.Grid
}

// fill places the fleet's series in each of some layouts.
func fill(data *bench.World, layouts ...placement.Layout) (all []*filling) {
	for _, l := range layouts {
		all = append(all, &filling{Layout: l, loads: make([]int64, l.Shards), metrics: map[string]map[int]int{}})
	}
	for _, s := range data.Sources {
		source := s.Labels(0)
		for _, t := range s.Service.Templates {
			ls, name := bench.SeriesLabels(source, t), t.Labels.Get("__name__")
			for _, f := range all {
				if f.metrics[name] == nil {
					f.metrics[name] = map[int]int{}
				}
				shard := f.ShardOf(ls)
				f.metrics[name][shard]++
				f.loads[shard]++
			}
		}
	}
	return all
}

type selector struct {
	matchers []*labels.Matcher
	metric   string
	series   int // that it selects
}

// selectors returns those of each query in one minute at full load.
func selectors(t *testing.T, data *bench.World) (queries [][]*selector) {
	start, known := time.Unix(1_700_000_000, 0), map[string]*selector{}
	schedule := traffic.New(traffic.Config{World: data, Seed: data.Seed, Start: start, PerMinute: traffic.FullRate})
	for e := schedule.Next(); e.At.Sub(start) < time.Minute; e = schedule.Next() {
		for _, r := range e.Requests {
			expr, err := parser.NewParser(parser.Options{}).ParseExpr(r.Query.Expr)
			require.NoError(t, err)
			var query []*selector
			for _, ms := range parser.ExtractSelectors(expr) {
				key := fmt.Sprint(ms)
				if known[key] == nil {
					known[key] = newSelector(data, ms, start.UnixMilli())
				}
				query = append(query, known[key])
			}
			queries = append(queries, query)
		}
	}
	return queries
}

func newSelector(data *bench.World, ms []*labels.Matcher, now int64) *selector {
	s := &selector{matchers: ms}
	for _, m := range ms {
		if m.Name == "__name__" && m.Type == labels.MatchEqual {
			s.metric = m.Value
		}
	}
	for _, m := range data.Select(ms, now-bench.Interval, now) {
		s.series += len(m.Templates)
	}
	return s
}

// ask returns a selector's shards, and about how many of its series the fullest of them has.
func (f *filling) ask(s *selector) (shards []cluster.ShardID, largest int) {
	shards = (&cluster.Map{Layout: f.Layout, Grids: f.grids}).ShardsFor(s.matchers)
	sum := 0
	for _, id := range shards {
		n := f.metrics[s.metric][int(id)]
		sum, largest = sum+n, max(largest, n)
	}
	return shards, s.series * largest / max(sum, 1)
}

// reads gives the shards and the nodes that a query asks. The nodes are a greedy cover of the shards' warm replicas.
func (w *world) reads(f *filling, queries [][]*selector) string {
	var frames, parts []int
	shards, total, byNode := 0, 0, map[cluster.ID]int{}
	for _, q := range queries {
		var asked []cluster.ID
		part := 0
		for _, sel := range q {
			ids, largest := f.ask(sel)
			part = max(part, largest)
			for _, s := range ids {
				shards++
				if warm := w.m.Shards[s].Warm; !slices.ContainsFunc(warm, func(id cluster.ID) bool { return slices.Contains(asked, id) }) {
					id := warm[w.rng.IntN(len(warm))]
					asked, byNode[id] = append(asked, id), byNode[id]+1
				}
			}
		}
		frames, parts, total = append(frames, len(asked)), append(parts, part), total+len(asked)
	}
	slices.Sort(frames)
	slices.Sort(parts)
	n := float64(len(queries))
	return fmt.Sprintf("shards %.1f frames %.1f p99 %d busiest %.0f part p99 %d p99.9 %d", float64(shards)/n, float64(total)/n, frames[len(frames)*99/100],
		float64(slices.Max(slices.Collect(maps.Values(byNode))))/60, parts[len(parts)*99/100], parts[len(parts)*999/1000])
}

// TestBalanceOfLayouts logs the busiest node's share of the series, what a query asks, the frames a second that the
// node which is asked most gets, and the series that a query selects on its fullest shard.
func TestBalanceOfLayouts(t *testing.T) {
	if !*raceLayouts {
		t.Skip("give -layouts")
	}
	for seed := range uint64(3) {
		for _, shape := range []string{"", bench.Huge, bench.Bare, bench.OneJob, bench.Federated} {
			t.Run(fmt.Sprint(seed+1, "/", shape, "fleet"), func(t *testing.T) {
				t.Parallel()
				raceBalance(t, shape, seed+1)
			})
		}
	}
}

func raceBalance(t *testing.T, shape string, seed uint64) {
	data, err := bench.New(bench.Config{Seed: seed, Scale: 1, Shape: shape})
	require.NoError(t, err)
	queries := selectors(t, data)
	for _, f := range fill(data, released, placement.Default(), placement.For(1000)) {
		for _, nodes := range []int{24, 100, 400, 1000} {
			w := newWorld(t, seed, f.Layout, nodes, nodes/4)
			w.r.Loads = f.loads
			first := w.figures().heaviest
			w.settle()
			t.Logf("%q %d %v, %d nodes: held %.2f at first, %.2f after %d copies; warm %.2f %s", shape, seed, f.Layout, nodes,
				first, w.figures().heaviest, w.copies, w.figures().warm, w.reads(f, queries))
		}
	}
}
