package summary

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	harborline "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
)

var (
	planFile = flag.String("plan", "", "for BenchmarkHotShard: a saved answer of /api/v1/plan at full load")
	planSeed = flag.Uint64("plan-seed", 29, "the seed of the run that made that plan")
)

// wideRead is the number of members from which a read is timed.
const wideRead = 10_000

// replay writes one shard's part of one metric of the benchmark's world.
type replay struct {
	w       *world
	matches []harborline.Match
	own     [][]replayed       // by match
	waits   [2][]time.Duration // of wide reads: instants, and ranges
	next    int64              // the number of the next scrape
}

type replayed struct {
	template *harborline.Template
	lset     labels.Labels
	ref      batch.Ref
}

func newReplay(w *world, metric string, history int64) *replay {
	all, err := harborline.New(harborline.Config{Seed: *planSeed, Scale: 1})
	require.NoError(w, err)
	r := &replay{w: w, matches: all.Select(selector(metric), w.now()-history, w.now()+hour), next: (w.now() - history) / harborline.Interval}
	r.own = make([][]replayed, len(r.matches))
	for i, m := range r.matches {
		for _, t := range m.Templates {
			if lset, layout := harborline.SeriesLabels(m.Labels, t), placement.Default(); layout.ShardOf(lset) == layout.HomeOf(metric) {
				r.own[i] = append(r.own[i], replayed{template: t, lset: lset})
			}
		}
	}
	for t := w.now() - history; t <= w.now(); t += harborline.Interval {
		r.writeUntil(t)
		if (w.now()-t)%(10*minute) == 2*minute {
			w.shards[0].Flush()
			require.NoError(w, w.shards[0].Compact())
		}
		if (w.now()-t)%(5*minute) == 3*minute {
			w.sweep(never)
		}
	}
	return r
}

// writeUntil writes the samples of the second before t, and all before it that are missing.
func (r *replay) writeUntil(t int64) {
	var defined []*replayed
	refs := r.w.shards[0].Write(func(b *batch.Builder) {
		for i, m := range r.matches {
			r.scrapes(i, m, t, func(scrape *harborline.Scrape) {
				for j := range r.own[i] {
					s := &r.own[i][j]
					if s.ref == 0 {
						s.ref, defined = b.Define(s.lset), append(defined, s)
					}
					b.Float(s.ref, scrape.Time, s.template.Value(scrape))
				}
			})
		}
	}).Refs
	for i, s := range defined {
		s.ref = refs[i]
	}
}

func (r *replay) scrapes(i int, m harborline.Match, until int64, each func(*harborline.Scrape)) {
	for k := max(m.Run.From, r.next); len(r.own[i]) > 0 && k < m.Run.To; k++ {
		scrape := m.Run.Scrape(k)
		if scrape.Time > until {
			return
		}
		each(&scrape)
		r.matches[i].Run.From = k + 1
	}
}

// addSaved adds the saved plan's summaries of one metric.
func addSaved(w *world, metric string) {
	text, err := os.ReadFile(*planFile)
	require.NoError(w, err)
	var saved struct {
		Summaries []struct {
			Expr   string
			Window plan.Window
		}
	}
	require.NoError(w, json.Unmarshal(text, &saved))
	w.change(func(p *plan.Plan, d *plan.Delta) {
		for _, s := range saved.Summaries {
			q, err := split.New(parser.NewParser(parser.Options{}), s.Expr, split.Times{Lookback: lookback})
			if err == nil && len(q.Parts) == 1 && q.Parts[0].Leaf.Metric() == metric && s.Window.Until == 0 {
				d.Add(p, q.Parts[0].Leaf, s.Window, "")
			}
		}
	})
}

// charged adds the process' CPU time during f to total, and names f in profiles.
func charged(name string, total *time.Duration, f func()) {
	used := func() time.Duration {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for a bad argument
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	before := used()
	pprof.Do(context.Background(), pprof.Labels("phase", name), func(context.Context) { f() })
	*total += used() - before
}

// BenchmarkHotShard keeps a real plan's summaries of one metric on one of its shards at full load. It warms them all at
// once, reads each in full every 30 s, and then leaves them unread, as the second warm replica is. Use -benchtime 1x.
func BenchmarkHotShard(b *testing.B) {
	if *planFile == "" {
		b.Skip("it needs -plan")
	}
	for _, metric := range []string{"http_request_duration_seconds_bucket", "http_requests_total"} {
		b.Run(metric, func(b *testing.B) {
			w := newWorld(b, 1, Config{})
			r := newReplay(w, metric, 70*minute)
			addSaved(w, metric)
			var start, backfill, upkeep, reads, idle, other time.Duration
			before := heapInUse()
			charged("start", &start, func() {
				for w.tick(b.Context()); w.state.Load().feeds[0].unstarted(); {
					w.warmOnce(context.Background())
				}
			})
			charged("backfill", &backfill, w.settle)
			r.run(minute, "other", &other, &other)
			clear(r.waits[:])
			r.run(2*minute, "upkeep", &upkeep, &reads)
			heap, members := heapInUse()-before, 0
			for _, p := range w.parts() {
				members += p.series
			}
			b.ReportMetric(float64(w.bytes.Load())/1e6, "charged-MB")
			r.run(attentiveFor+lazyEvery, "other", &other, nil)
			r.run(wideIdleEvery, "idle", &idle, nil)
			var stop, restart time.Duration
			charged("save", &stop, func() { w.restart(func() {}) })
			r.writeUntil(w.clock.Add(5*second) - 500)
			charged("restart", &restart, w.settle)
			b.ReportMetric(stop.Seconds()*1e3, "save-ms")
			b.ReportMetric(restart.Seconds()*1e3, "restart-ms")
			b.ReportMetric(float64(w.shards[0].Usage().Series), "series")
			b.ReportMetric(float64(members), "members")
			for i, kind := range []string{"instant", "range"} {
				slices.Sort(r.waits[i])
				b.ReportMetric(r.waits[i][len(r.waits[i])/2].Seconds()*1e3, kind+"-p50-ms")
				b.ReportMetric(r.waits[i][len(r.waits[i])*9/10].Seconds()*1e3, kind+"-p90-ms")
			}
			b.ReportMetric(heap/1e6, "heap-MB")
			b.ReportMetric(start.Seconds()*1e3, "start-ms")
			b.ReportMetric(backfill.Seconds()*1e3, "backfill-ms")
			b.ReportMetric(upkeep.Seconds()*1e3/2, "upkeep-ms/min")
			b.ReportMetric(reads.Seconds()*1e3/2, "reads-ms/min")
			b.ReportMetric(idle.Seconds()*1e3/4, "idle-ms/min")
		})
	}
}

// run lets time pass second by second, with reads unless reads is nil.
func (r *replay) run(d int64, name string, upkeep, reads *time.Duration) {
	w := r.w
	for range d / second {
		r.writeUntil(w.clock.Add(second) - 500)
		charged(name, upkeep, w.settle)
		if reads == nil {
			continue
		}
		charged(name+"-reads", reads, func() {
			for _, s := range w.Plan().All() {
				g := leaf.Instant(s.Window.Edge(w.now()) - int64(s.ID)%500) // so that no two share their values
				if s.Window.Step > 0 {
					g = s.Window.Stored(w.now())
					g = g.Slice(max(g.N-8, 0), g.N)
				}
				if (int64(s.ID)+w.now()/second)%30 == 0 {
					began := time.Now()
					a := w.read(s.ID, s.Leaf, g)
					require.True(w, a.whole())
					if a.cost.Series >= wideRead {
						r.waits[min(s.Window.Step, 1)] = append(r.waits[min(s.Window.Step, 1)], time.Since(began))
					}
				}
			}
		})
	}
}
