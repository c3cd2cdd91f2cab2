package headroom

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
)

// refresh gives 250,000 panels 500,000 queries a minute.
const refresh = 30 * time.Second

// A panel is a leaf of one of the benchmark's dashboards, over the last hour.
type panel struct {
	leaf      *leaf.Leaf
	dashboard string
	misses    int
	third     atomic.Int64  // when it missed for the third time, or 0
	version   atomic.Uint64 // the first that served it, or 0
}

// noteServed must come soon after the first version that serves the panel, since a later summary may replace that version's.
func (p *panel) noteServed(by *plan.Plan, now time.Time) {
	if p.version.Load() != 0 {
		return
	}
	if found := by.Candidates(p.leaf, lastHour(now), now.UnixMilli()); len(found) > 0 {
		p.version.Store(slices.MinFunc(found, func(a, b *plan.Summary) int { return cmp.Compare(a.Since, b.Since) }).Since)
	}
}

// newPanels returns panels that all have different leaves.
func newPanels(b *testing.B, count int) (panels []*panel) {
	w, err := world.New(world.Config{Seed: *seed, Scale: 1})
	require.NoError(b, err)
	schedule := traffic.New(traffic.Config{World: w, Seed: *seed, Start: time.Now(), PerMinute: 100 * traffic.FullRate, NoAlerts: true})
	p := parser.NewParser(parser.Options{})
	known := map[string]bool{}
	for dashboard := 0; len(panels) < count; dashboard++ {
		for _, r := range schedule.Next().Requests {
			if r.Class != traffic.Panel || known[r.Query.Expr] {
				continue
			}
			known[r.Query.Expr] = true
			q, err := split.New(p, r.Query.Expr, split.Times{Start: cmp.Or(r.Query.Start, r.Query.End), End: r.Query.End, Step: r.Query.Step, Lookback: 300_000})
			require.NoError(b, err)
			for _, part := range q.Parts {
				if !known[part.Leaf.Key()] {
					known[part.Leaf.Key()] = true
					l, err := leaf.Decode([]byte(part.Leaf.Key())) // so that they share regular expressions
					require.NoError(b, err)
					panels = append(panels, &panel{leaf: l, dashboard: fmt.Sprint("dashboard-", dashboard)})
				}
			}
		}
	}
	return panels[:count]
}

func lastHour(now time.Time) leaf.Grid {
	end := now.UnixMilli() / 15_000 * 15_000
	return leaf.Between(end-3600_000, end, 15_000)
}

// ask sends a leaf to any gateway, and reports whether it missed.
func ask(gateways []*mock, l *leaf.Leaf, dashboard string) bool {
	g := gateways[rand.IntN(len(gateways))]
	now := time.Now()
	o := demand.Observation{Leaf: l, Grid: lastHour(now), Request: lastHour(now), Series: 100, Groups: 4, Dashboard: dashboard}
	if found := g.fleet.Plan().Candidates(l, o.Grid, now.UnixMilli()); len(found) > 0 {
		o.Summary = found[0].ID
	}
	g.demand.Record(o)
	return o.Summary == 0
}

// keepAsking opens the panels evenly over some time, and refreshes them. It also sends shapes that never repeat.
func keepAsking(ctx context.Context, gateways []*mock, panels []*panel, opening time.Duration) {
	began := time.Now()
	var sent []int // by refresh: how many panels have had it
	for unique := 0; sleep(ctx, 10*time.Millisecond); {
		passed := time.Since(began)
		if passed >= time.Duration(len(sent))*refresh {
			sent = append(sent, 0)
		}
		for n := range sent {
			due := min(len(panels), int(time.Duration(len(panels))*(passed-time.Duration(n)*refresh)/opening))
			for _, p := range panels[sent[n]:due] {
				if !ask(gateways, p.leaf, p.dashboard) {
					p.noteServed(gateways[0].fleet.Plan(), time.Now())
					continue
				}
				p.misses++
				if p.misses == 3 {
					p.third.Store(time.Now().UnixMilli())
				}
			}
			sent[n] = due
		}
		for ; unique < int(passed.Seconds()*float64(*adHoc)); unique++ {
			ask(gateways, leaf.New(leaf.Leaf{Matchers: cluster.Whole(fmt.Sprint("ad_hoc_", unique)), Series: "_", Reach: 300_000, Op: leaf.Sum}), "")
		}
	}
}
