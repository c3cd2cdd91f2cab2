package planner_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/traffic"
	harborline "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/shared/split"
)

// The replay's model of CPU time, in seconds. It has no result cache.
const (
	perSample     = 7e-9   // on the exact path and in backfill
	perSeriesStep = 300e-9 // to seal one step, or to read the live edge
	warmCopies    = 2

	replayLength, replayPeriod = 2 * time.Hour, planner.MinLife
)

// shape is a summary that a request could have to itself.
type shape struct {
	leaf   *leaf.Leaf
	window plan.Window
	size   demand.Size
	cost   telemetry.Budget
}

func (s *shape) scan(span int64) float64 {
	return float64(s.size.Series*((span+s.leaf.Reach)/harborline.Interval)) * perSample
}

func (s *shape) backfill() float64 { return warmCopies * s.scan(s.window.Span) }

func (s *shape) upkeep(d time.Duration) float64 { return s.cost.Upkeep.Seconds() * d.Minutes() }

// request is one leaf of one of the benchmark's queries.
type request struct {
	*shape
	at         time.Time
	grid, root leaf.Grid
	course     leaf.Course
}

func (r request) miss() float64 { return r.scan(r.grid.End() - r.grid.Start) }

func (r request) hit() float64 { return float64(r.size.Series) * perSeriesStep }

type replay struct {
	fleet    *harborline.World
	layout   *cluster.Map
	start    time.Time
	shapes   map[string]*shape
	requests []request
}

func (rp *replay) size(l *leaf.Leaf, now time.Time) (size demand.Size) {
	groups := map[uint64]bool{}
	for _, m := range rp.fleet.Select(l.Matchers, now.UnixMilli()-harborline.Interval, now.UnixMilli()) {
		for _, t := range m.Templates {
			size.Series++
			groups[l.GroupLabels(harborline.SeriesLabels(m.Labels, t)).Hash()] = true
		}
	}
	size.Groups = int64(len(groups))
	return size
}

func (rp *replay) shape(l *leaf.Leaf, w plan.Window, now time.Time) *shape {
	key := string(w.Append([]byte(l.Key())))
	if rp.shapes[key] == nil {
		size := rp.size(l, now)
		rp.shapes[key] = &shape{l, w, size, planner.Estimate(l, size, w, rp.layout)}
	}
	return rp.shapes[key]
}

func newReplay(b *testing.B, seed uint64) *replay {
	fleet, err := harborline.New(harborline.Config{Seed: seed, Scale: 0.1})
	require.NoError(b, err)
	rp := &replay{fleet: fleet, start: time.Unix(1_800_000_000, 0), shapes: map[string]*shape{}, layout: &cluster.Map{Layout: placement.Default(), Copies: 3}}
	rp.layout.Shards = slices.Repeat([]cluster.Shard{{Warm: []cluster.ID{"n"}}}, rp.layout.Layout.Shards)
	schedule, p := traffic.New(traffic.Config{World: fleet, Seed: seed, Start: rp.start, PerMinute: 4000}), parser.NewParser(parser.Options{})
	for e := schedule.Next(); e.At.Sub(rp.start) < replayLength; e = schedule.Next() {
		for _, r := range e.Requests {
			if r.Class == traffic.Lookup {
				continue
			}
			times := split.Times{Start: cmp.Or(r.Query.Start, r.Query.End), End: r.Query.End, Step: r.Query.Step, Lookback: 300_000}
			q, err := split.New(p, r.Query.Expr, times)
			require.NoError(b, err)
			for _, part := range q.Parts {
				root := leaf.Between(times.Start, times.End, times.Step)
				g, _ := part.Grids(root)
				windows := demand.Windows(g, e.At.UnixMilli())
				rp.requests = append(rp.requests, request{rp.shape(part.Leaf, windows[len(windows)-1], e.At), e.At, g, root, q.Course(part, root)})
			}
		}
	}
	return rp
}

// bill is what a policy cost.
type bill struct {
	seconds     float64
	hits, built int
}

func (b *bill) answer(r request, hit bool) {
	if hit {
		b.seconds, b.hits = b.seconds+r.hit(), b.hits+1
	} else {
		b.seconds += r.miss()
	}
}

func (b *bill) build(s *shape) { b.seconds, b.built = b.seconds+s.backfill(), b.built+1 }

// choose packs the budget with the shapes that gain the most per byte over the requests, given those already built.
func choose(requests []request, over time.Duration, budget int64, built map[*shape]bool) map[*shape]bool {
	gain := map[*shape]float64{}
	for _, r := range requests {
		gain[r.shape] += r.miss() - r.hit()
	}
	for s := range gain {
		gain[s] -= s.upkeep(over)
		if !built[s] {
			gain[s] -= s.backfill()
		}
	}
	chosen := map[*shape]bool{}
	for _, s := range slices.SortedFunc(maps.Keys(gain), func(a, b *shape) int {
		return cmp.Compare(gain[b]/float64(b.cost.Bytes), gain[a]/float64(a.cost.Bytes))
	}) {
		if gain[s] > 0 && s.cost.Bytes <= budget {
			chosen[s], budget = true, budget-s.cost.Bytes
		}
	}
	return chosen
}

// byPeriod bills a policy that holds one set of summaries for each period.
func (rp *replay) byPeriod(next func(period []request, held map[*shape]bool) map[*shape]bool) (b bill) {
	var held map[*shape]bool
	for rest, end := rp.requests, rp.start.Add(replayPeriod); len(rest) > 0; end = end.Add(replayPeriod) {
		n, _ := slices.BinarySearchFunc(rest, end, func(r request, t time.Time) int { return r.at.Compare(t) })
		before := held
		held = next(rest[:n], held)
		for s := range held {
			b.seconds += s.upkeep(replayPeriod)
			if !before[s] {
				b.build(s)
			}
		}
		for _, r := range rest[:n] {
			b.answer(r, held[r.shape])
		}
		rest = rest[n:]
	}
	return b
}

func (rp *replay) lru(budget int64) (b bill) {
	used, now := int64(0), rp.start
	held, _ := simplelru.NewLRU(math.MaxInt32, func(s *shape, since time.Time) {
		used, b.seconds = used-s.cost.Bytes, b.seconds+s.upkeep(now.Sub(since))
	})
	for _, r := range rp.requests {
		now = r.at
		_, hit := held.Get(r.shape)
		b.answer(r, hit)
		if !hit && r.cost.Bytes <= budget {
			b.build(r.shape)
			held.Add(r.shape, now)
			for used += r.cost.Bytes; used > budget; {
				held.RemoveOldest()
			}
		}
	}
	held.Purge()
	return b
}

// planned bills the real demand table and planner. Draining summaries cost upkeep and answer, as they do on a node.
func (rp *replay) planned(b *testing.B, budget int64) (total bill) {
	now, p, held := rp.start, plan.Empty(), map[plan.ID]*shape{}
	clock := func() time.Time { return now }
	table := demand.New(demand.Config{Plan: func() *plan.Plan { return p }, Now: clock})
	pl := planner.New(planner.Config{Now: clock, Logger: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	go table.Run(ctx, func(_ context.Context, l *leaf.Leaf) (demand.Size, error) { return rp.size(l, rp.start), nil })
	node := telemetry.Report{Budget: telemetry.Budget{Bytes: budget * 5 / 4, Upkeep: time.Hour}} // the planner leaves a fifth free
	var perSecond float64
	var holdings []plan.Holding
	for _, r := range rp.requests {
		for ; now.Before(r.at); now = now.Add(time.Second) {
			total.seconds += perSecond
			pl.Observe(cluster.Member{ID: "g", Role: cluster.Gateway}, telemetry.Report{Demand: table.Digest()}.Encode())
			planner.Tell(b, pl, "n", node, holdings)
			d, ok := pl.Round(now, p, plan.Fleet{Map: rp.layout, Applied: map[cluster.ID]uint64{"n": p.Version}})
			if !ok {
				continue
			}
			var err error
			p, err = p.Apply(d)
			require.NoError(b, err)
			for _, c := range d.Changes {
				switch c.Kind {
				case plan.Delete:
					perSecond -= held[c.ID].upkeep(time.Second)
					node.Used -= held[c.ID].cost.Bytes
				case plan.Add:
					s := rp.shape(c.Leaf, c.Window, now)
					held[c.ID], perSecond = s, perSecond+s.upkeep(time.Second)
					total.build(s)
					node.Used += s.cost.Bytes
					holdings = append(holdings, plan.Holding{
						ID: c.ID, Serving: true, Bytes: s.cost.Bytes, Upkeep: s.cost.Upkeep, Series: warmCopies * s.size.Series, Groups: warmCopies * s.size.Groups,
					})
				}
			}
		}
		o := demand.Observation{Leaf: r.leaf, Grid: r.grid, Request: r.root, Course: r.course, Series: r.size.Series, Groups: r.size.Groups}
		if found := p.Candidates(r.leaf, r.grid, r.at.UnixMilli()); len(found) > 0 {
			o.Summary = found[0].ID
		}
		table.Record(o)
		total.answer(r, o.Summary != 0)
	}
	return total
}

// BenchmarkReplay bills policies for two hours of the benchmark's queries at a tenth of full load. Run it with -benchtime 1x.
func BenchmarkReplay(b *testing.B) {
	for seed := uint64(1); seed <= 2; seed++ {
		rp := newReplay(b, seed)
		for _, mib := range []int64{256, 1024, 12_288} {
			budget := mib << 20
			hindsight := choose(rp.requests, replayLength, budget, nil)
			lists := func(next func([]request, map[*shape]bool) map[*shape]bool) func() bill {
				return func() bill { return rp.byPeriod(next) }
			}
			for _, policy := range []struct {
				name string
				run  func() bill
			}{
				{"none", lists(func([]request, map[*shape]bool) map[*shape]bool { return nil })},
				{"fixed-at-start", lists(func(period []request, held map[*shape]bool) map[*shape]bool {
					if held != nil {
						return held
					}
					return choose(period, replayPeriod, budget, nil)
				})},
				{"lru", func() bill { return rp.lru(budget) }},
				{"planner", func() bill { return rp.planned(b, budget) }},
				{"hindsight-fixed", lists(func([]request, map[*shape]bool) map[*shape]bool { return hindsight })},
				{"hindsight-by-period", lists(func(period []request, held map[*shape]bool) map[*shape]bool {
					return choose(period, replayPeriod, budget, held)
				})},
			} {
				b.Run(fmt.Sprintf("seed=%d/budget=%dMiB/%s", seed, mib, policy.name), func(b *testing.B) {
					var total bill
					for b.Loop() {
						total = policy.run()
					}
					b.ReportMetric(total.seconds/replayLength.Seconds(), "cores")
					b.ReportMetric(100*float64(total.hits)/float64(len(rp.requests)), "%hits")
					b.ReportMetric(float64(total.built), "built")
				})
			}
		}
	}
}
