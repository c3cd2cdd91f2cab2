package planner

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// BenchmarkLargeFleet times a planner with 1,000 nodes and 150,000 summaries that are each on 64 of them.
func BenchmarkLargeFleet(b *testing.B) {
	const nodes, summaries, gateways, queriesASecond = 1000, 150_000, 24, 400_000 / 60
	f := plan.Fleet{Map: &cluster.Map{Layout: placement.Default(), Copies: 3}, Applied: map[cluster.ID]uint64{}}
	for i := range f.Map.Layout.Shards {
		f.Map.Shards = append(f.Map.Shards, cluster.Shard{Warm: []cluster.ID{cluster.ID(fmt.Sprint(i % nodes)), cluster.ID(fmt.Sprint((i + 1) % nodes))}})
	}
	d, held := plan.Empty().Next(0), map[cluster.ID][]plan.Holding{}
	for i := range summaries {
		l := leaf.New(leaf.Leaf{Series: "_", Op: leaf.Sum, Matchers: []*labels.Matcher{
			labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", i%3000)), labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(i)),
		}})
		id := d.Add(plan.Empty(), l, plan.Window{Step: 15_000, Span: 3600_000}, "")
		for _, shard := range f.Map.ShardsFor(l.Matchers) {
			for _, node := range f.Map.Shards[shard].Warm {
				held[node], f.Applied[node] = append(held[node], plan.Holding{ID: id, Serving: true, Bytes: 2000, Series: 3, Groups: 1}), 1
			}
		}
	}
	p, err := plan.Empty().Apply(d)
	require.NoError(b, err)
	totals := telemetry.Report{Budget: telemetry.Budget{Bytes: 1 << 30, Upkeep: time.Minute}}
	var digests [gateways][]byte
	for g := range digests {
		var rep telemetry.Report
		for q := g; q < queriesASecond; q += gateways {
			rep.Demand.Hits = append(rep.Demand.Hits, &demand.Hit{ID: plan.ID(1 + q*7919%summaries), Use: demand.Use{Requests: 1, Dashboards: []string{"board"}}, Work: 1e6})
		}
		digests[g] = rep.Encode()
	}

	now := time.Unix(1e9, 0)
	var pl *Planner
	takeOver := func() {
		pl = New(Config{Now: func() time.Time { return now }, Logger: slog.New(slog.DiscardHandler)})
		for pl.usageOf(1, now).counted.IsZero() { // The oldest summary is counted last.
			now = now.Add(censusEvery)
			pl.Round(now, p, f)
			for node, holdings := range held {
				Tell(b, pl, node, totals, holdings)
			}
		}
	}
	timed := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc)/1e6, "live-MB")
		})
	}
	takeOver()
	timed("censuses of all, with the nodes' part", takeOver)
	timed("first round", func() {
		for _, u := range pl.usage {
			u.succeeded = false
		}
		pl.due, pl.published = time.Time{}, now.Add(-Interval)
		pl.Round(now, p, f)
	})
	timed("round", func() { pl.due, pl.published = time.Time{}, now.Add(-Interval); pl.Round(now, p, f) })
	timed("status page", func() { _, _ = pl.report(p, f, Selection{Limit: 20}, p.Version) })
	timed("search", func() { _, _ = pl.report(p, f, Selection{Limit: 20, Search: "sum", Sort: "bytes"}, p.Version) })
	var whole []byte
	timed("whole report, on the leader", func() { whole, _ = pl.report(p, f, Selection{}, p.Version) })
	timed("whole report, on the gateway", func() {
		rep, _ := ReadReport(whole, p)
		_, _ = json.Marshal(rep)
	})
	timed("round with a tenth of the nodes full", func() {
		for i := range nodes / 10 {
			pl.accounts[cluster.ID(fmt.Sprint(i))] = account{totals.Budget, 9 << 30 / 10}
		}
		r := pl.newRound(now, p, f)
		r.admit()
	})
	timed("a second of demand", func() {
		for _, digest := range digests {
			pl.Observe(cluster.Member{Role: cluster.Gateway}, digest)
		}
	})
}
