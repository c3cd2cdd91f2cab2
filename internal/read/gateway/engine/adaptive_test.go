package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/suite"
)

var adaptations = flag.Uint64("adaptations", suite.Size[uint64](1, 2), "how many boards of random queries to repeat")

// awkwardRanges and awkwardInstants are the forms that shards cannot evaluate whole, or whose times move unusually.
var (
	awkwardRanges = []string{
		`g and on (pod) topk(3, avg_over_time(g[3m] @ end()))`,
		`g and on (pod) topk(3, g @ start())`,
		`g - g @ start()`,
		`max_over_time(sum(g)[3m:30s] @ end())`,
		`max_over_time(sum(g)[3m:30s] @ start())`,
		`quantile_over_time(scalar(max(g)) / 20, g[2m])`,
		`quantile_over_time(scalar(max(g)) / 20, g[2m] @ end())`,
		`quantile_over_time(0.5 + (time() > bool 1700006100) / 4, g{job="j1"}[2m])`,
		`predict_linear(c_total[3m], scalar(max(g)))`,
		`predict_linear(c_total[3m] offset 1m, time() % 60)`,
		`predict_linear(g[3m] @ end(), 600)`,
		`predict_linear(g[3m] @ 1700006000, 600)`,
		`max_over_time(quantile_over_time(scalar(count(meta)) / 9, g2[1m])[3m:30s])`,
		`topk(scalar(count(g @ 1700006000) or vector(2)), g)`,
		`max_over_time((g @ end())[2m:30s] offset 1m)`,
		`max_over_time(sum_over_time(g[2m:20s] @ start())[2m:30s] @ end())`,
		`sum(increase(c_total[1m] anchored))`,
		`rate(c_total[1m] smoothed offset 30s) + on (pod) group_left () g smoothed`,
		`timestamp(g offset 1m @ end())`,
		`sum(g) + sum(max_over_time(sum(g)[20s:2m]))`,
	}
	awkwardInstants = []string{`g[5m]`, `g2[10s]`, `mixed[2m] offset 3m`, `{pod="p2"}[1m] @ 1700006000`, `c_total[2d]`, `rate(c_total[1m])[3m:]`}
)

// A habit is one of the ways of repeating a query that promise 5 covers.
type habit struct {
	name    string
	request func(now int64) engine.Request
}

func sliding(step, align int64) func(int64) engine.Request {
	return func(now int64) engine.Request {
		end := now - now%align
		return engine.Request{Start: end - 8*minute, End: end, Step: step}
	}
}

func verbatim(req engine.Request) func(int64) engine.Request {
	return func(int64) engine.Request { return req }
}

func habits() (ranges, instants []habit) {
	ranges = []habit{
		{"aligned", sliding(15*second, 15*second)}, {"aligned to long steps", sliding(4*minute, 4*minute)}, {"whole seconds", sliding(minute, second)},
		{"verbatim", verbatim(engine.Request{Start: noon - 7*minute - 123, End: noon - 77, Step: 20 * second})},
		{"verbatim and old", verbatim(engine.Request{Start: noon - 22*minute, End: noon - 17*minute, Step: minute})},
	}
	return ranges, []habit{
		{"now", func(now int64) engine.Request { return engine.Request{Start: now, End: now} }},
		{"verbatim instant", verbatim(engine.Request{Start: noon - 3*minute - 5, End: noon - 3*minute - 5})},
	}
}

// TestEveryFormGetsSummaries is promise 5, with the real demand table and planner: whatever its form, a query that is
// repeated comes to be answered from summaries alone, and stays so.
func TestEveryFormGetsSummaries(t *testing.T) {
	suite.Large(t)
	ranges, instants := habits()
	for i, h := range slices.Concat(ranges, instants) {
		t.Run(h.name, func(t *testing.T) {
			t.Parallel()
			queries := awkwardRanges
			if i >= len(ranges) {
				queries = slices.Concat(queries, awkwardInstants)
			}
			repeat(newSteadyCrossing(t, uint64(i)), h, queries)
		})
	}
	for seed := *firstSeed; seed < *firstSeed+*adaptations; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newSteadyCrossing(t, seed)
			var queries []string
			for _, p := range c.board[:c.panels] {
				if p.step > 0 || seed%2 == 0 {
					queries = append(queries, p.requests(noon)[0].Query)
				}
			}
			repeat(c, oracle.Pick(c.r, [][]habit{instants, ranges}[seed%2]...), queries)
		})
	}
}

func newSteadyCrossing(t *testing.T, seed uint64) *crossing {
	s := scaleOf(0)
	s.panels = 40
	return s.crossing(t, seed)
}

// repeat asks for each query about every ten seconds. Three misses, a plan version and the promised minute take under two.
// Until a range has slid once it cannot be told from a verbatim one, so that time starts with its first move.
func repeat(c *crossing, h habit, queries []string) {
	g := c.gateway(engine.Config{HotReads: math.MaxInt})
	pl := planner.New(planner.Config{Now: c.Now, Logger: slog.New(slog.DiscardHandler)})
	step, records := h.request(noon).Step, make([]missRecord, len(queries))
	for due := noon + step + 2*minute; c.now.Load() < due+7*minute; c.now.Add(9*second + c.r.Int64N(2*second)) {
		c.deliver()
		c.upkeep()
		for i, query := range queries {
			now := c.now.Load()
			req := h.request(now)
			req.Query, req.Lookback = query, engine.DefaultLookback
			res, err := g.Query(c.tb.Context(), req)
			if c.r.IntN(6) == 0 {
				c.judge(req, []reply{{"cached", res, err}}, c.prometheus(c.series, req))
			}
			about := fmt.Sprintf("%s, after %d s: %s", h.name, (now-noon)/second, query)
			switch {
			case slices.Contains(awkwardRanges, query) || slices.Contains(awkwardInstants, query):
				require.NoError(c.tb, err, about)
				require.True(c.tb, now <= due || res.Trace.Path == engine.PathSummary, "%s\n%+v", about, res.Trace)
			case err == nil:
				require.NoError(c.tb, records[i].add(&res.Trace, now, step, now > due), "%s\n%+v", about, res.Trace)
			}
		}
		c.follow(pl, g)
	}
}

// A missRecord judges a random query. That may first fail for a while, have no step of a subquery in its range, or meet
// data that changes its leaves, so each leaf has its own clock. That starts at its third miss, as promised.
type missRecord struct {
	times map[string][]int64 // of each leaf's misses
	late  int                // answers that were due from summaries and were not
}

func (m *missRecord) add(trace *engine.Trace, now, step int64, due bool) error {
	if m.times == nil {
		m.times = map[string][]int64{}
	}
	late := m.late
	for _, l := range trace.Leaves {
		if l.Path == engine.PathSummary || l.Shards == 0 || strings.Contains(l.Reason, "nothing to read") {
			continue
		}
		times := slices.Compact(append(m.times[l.Expr], now))
		m.times[l.Expr] = times
		if len(times) > 3 && now > times[2]+step+70*second {
			return fmt.Errorf("%s still misses, as at %v", l.Expr, times)
		}
		if due {
			m.late = late + 1
		}
	}
	if m.late > 14 { // a third of them
		return errors.New("it keeps getting new leaves that miss")
	}
	return nil
}

// follow does a controller's work once, and waits for what it adds to be warm.
func (c *crossing) follow(pl *planner.Planner, g *gateway) {
	pl.Observe(cluster.Member{ID: "g", Role: cluster.Gateway}, telemetry.Report{Demand: g.demand.Digest()}.Encode())
	fleet := plan.Fleet{Map: c.m, Applied: map[cluster.ID]uint64{}}
	for _, n := range c.nodes {
		fleet.Applied[n.id] = n.Plan().Version
		budget := telemetry.Budget{Bytes: 1 << 40, Upkeep: 1000 * time.Hour}
		rep := telemetry.Report{Budget: budget}
		if question := pl.Observe(c.m.Members[n.id], rep.Encode()); question != nil {
			census, err := telemetry.DecodeCensus(question)
			require.NoError(c.tb, err)
			rep.Answer(census, n.keeper.AllHoldings())
			pl.Observe(c.m.Members[n.id], rep.Encode())
		}
	}
	if next, ok := pl.Round(c.Now(), c.Plan(), fleet); ok {
		c.publish(c.nodes, func(_ *plan.Plan, d *plan.Delta) { *d = next })
	}
	c.upkeep()
	require.Eventually(c.tb, func() bool { return !slices.ContainsFunc(c.nodes, (*node).warming) }, 5*time.Minute, time.Millisecond)
}
