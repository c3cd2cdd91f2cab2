package scan_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store/storetest"
)

// largest returns the name of the world's largest metric of one kind.
func largest(w *world.World, kind world.Kind) (name string) {
	sizes := w.Names()
	for n, size := range sizes {
		if w.Exports(n)[0].Templates[0].Family.Kind == kind && (size > sizes[name] || (size == sizes[name] && n < name)) {
			name = n
		}
	}
	return name
}

// sending says which samples of the world are written, and how.
type sending struct {
	span  int64 // milliseconds
	every int64 // one scrape in so many is kept, and those that end a series
	split bool  // a third of the series come one scrape late, as from a slow queue of a Prometheus
}

// oneShard writes one shard of a metric of the benchmark's world, under the name m_total.
// A source's series are on one of spread shards.
func oneShard(b *testing.B, w *world.World, name string, spread int, how sending) *storetest.Shard {
	matches := w.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}, epoch, epoch+how.span)
	matches = slices.DeleteFunc(matches, func(m world.Match) bool { return xxhash.Sum64String(m.Labels.Get("instance"))%uint64(spread) != 0 })
	return writeWorld(b, matches, how, func(lset labels.Labels) labels.Labels {
		return labels.NewBuilder(lset).Set("__name__", "m_total").Labels()
	})
}

func writeWorld(b *testing.B, matches []world.Match, how sending, relabel func(labels.Labels) labels.Labels) *storetest.Shard {
	type series struct {
		template *world.Template
		lset     labels.Labels
		ref      batch.Ref
		queued   promql.FPoint
	}
	sh, span, every := storetest.New(b), how.span, how.every
	slices.SortStableFunc(matches, func(a, b world.Match) int { return cmp.Compare(a.Run.From, b.Run.From) })
	own, running, begun := make([][]series, len(matches)), []int(nil), 0
	for k := epoch / world.Interval; k < (epoch+span)/world.Interval; k += every {
		for ; begun < len(matches) && matches[begun].Run.From <= k; begun++ {
			m := matches[begun]
			for _, t := range m.Templates {
				own[begun] = append(own[begun], series{template: t, lset: relabel(world.SeriesLabels(m.Labels, t))})
			}
			running = append(running, begun)
		}
		var defined []*series
		refs := sh.Write(func(entry *batch.Builder) {
			running = slices.DeleteFunc(running, func(i int) bool {
				run := matches[i].Run
				scrape := run.Scrape(min(k, run.To-1))
				for j := range own[i] {
					s := &own[i][j]
					if s.ref == 0 {
						s.ref, defined = entry.Define(s.lset), append(defined, s)
					}
					if s.queued.T != 0 {
						entry.Float(s.ref, s.queued.T, s.queued.F)
					}
					point := promql.FPoint{T: scrape.Time, F: s.template.Value(&scrape)}
					if how.split && s.lset.Hash()%3 == 0 && k < run.To-1 {
						s.queued = point
					} else {
						entry.Float(s.ref, point.T, point.F)
					}
				}
				return k >= run.To-1
			})
		}).Refs
		for i, s := range defined {
			s.ref = refs[i]
		}
		// Over days, a checkpoint follows as many samples as it does live.
		age := (k*world.Interval - epoch) / every
		checkpointIfDue(b, sh, age)
		if age*every%(10*minute) == 0 {
			sh.Sweep(epoch - 8*24*60*minute)
		}
	}
	u := sh.Usage()
	b.Logf("%d live series, %.3f bytes a sample in %d files", u.Series, float64(u.Bytes)/float64(u.Samples), u.Files)
	return sh
}

func fleetLeaf(series string, reach int64) leaf.Leaf {
	return leaf.Leaf{
		Op: leaf.Sum, Series: series, Reach: reach, Grouping: []string{"job", "le"},
		Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m_total")},
	}
}

// BenchmarkFleet scans the benchmark's own data, which has late scrapes, restarts, rollouts and idle counters.
func BenchmarkFleet(b *testing.B) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.1})
	if err != nil {
		b.Fatal(err)
	}
	const span = 108*minute + 20_000 // a large file, a middling one, two small ones, and 80 s in memory
	now, hour := leaf.Instant(epoch+span), leaf.Grid{Start: epoch + span - 60*minute, Step: 15_000, N: 241}
	for _, c := range []struct {
		name   string
		kind   world.Kind
		spread int
		series []string
	}{
		{"buckets", world.Histogram, 6, []string{"rate(_[W])", "irate(_[W])"}},
		{"counters", world.Counter, 3, []string{"rate(_[W])"}},
		{"split", world.Counter, 3, []string{"rate(_[W])"}},
		{"seconds", world.Seconds, 3, []string{"rate(_[W])"}},
		{"gauges", world.Level, 1, []string{"_"}},
	} {
		b.Run(c.name, func(b *testing.B) {
			sh := oneShard(b, w, largest(w, c.kind), c.spread, sending{span, 1, c.name == "split"})
			for _, series := range c.series {
				benchmarkScan(b, sh, fleetLeaf(series, minute), hour)
				benchmarkScan(b, sh, fleetLeaf(series, minute), now)
			}
			benchmarkScan(b, sh, fleetLeaf(c.series[0], 182_000), hour)
			benchmarkScan(b, sh, fleetLeaf(c.series[0], 5*minute), now)
			if c.name == "counters" { // one series of each scrape, in every file
				l := fleetLeaf("increase(_[W])", 60*minute)
				l.Matchers = append(l.Matchers, labels.MustNewMatcher(labels.MatchEqual, "route", "/healthz"), labels.MustNewMatcher(labels.MatchEqual, "code", "500"))
				benchmarkScan(b, sh, l, now)
				benchmarkScan(b, sh, l, hour)
			}
		})
	}
}

// BenchmarkHistory scans a day and a week of the largest counter, with its churn, as a panel of about 700 steps does.
func BenchmarkHistory(b *testing.B) {
	const day = 24 * 60 * minute
	for _, c := range []struct {
		name                     string
		scale                    float64
		span, every, step, reach int64
	}{
		{"day_at_4s", 0.01, day, 1, 2 * minute, 2 * minute},
		{"day_at_120s", 0.1, day, 30, 2 * minute, 8 * minute},
		{"week_at_120s", 0.05, 7 * day, 30, 15 * minute, 17 * minute},
	} {
		b.Run(c.name, func(b *testing.B) {
			w, err := world.New(world.Config{Seed: 1, Scale: c.scale})
			if err != nil {
				b.Fatal(err)
			}
			sh := oneShard(b, w, largest(w, world.Counter), 24, sending{span: c.span, every: c.every})
			benchmarkScan(b, sh, fleetLeaf("rate(_[W])", c.reach), leaf.Between(epoch, epoch+c.span, c.step))
			benchmarkScan(b, sh, fleetLeaf("increase(_[W])", day), leaf.Between(epoch, epoch+c.span, 60*minute))
		})
	}
}
