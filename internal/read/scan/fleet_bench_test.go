package scan_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

// largest returns the name of the world's largest metric of one kind.
func largest(w *world.World, kind world.Kind) (name string) {
	sizes := w.Names()
	for n, size := range sizes {
		if w.Exports(n)[0].Templates[0].Family.Kind == kind && (size > sizes[name] || size == sizes[name] && n < name) {
			name = n
		}
	}
	return name
}

// oneShard writes span milliseconds of one shard of a metric of the benchmark's world, under the name m_total.
func oneShard(b *testing.B, w *world.World, name string, spread int, span int64) *storetest.Shard {
	type series struct {
		template *world.Template
		lset     labels.Labels
		ref      batch.Ref
	}
	sh, layout := storetest.New(b), placement.Layout{Shards: 1024, Spread: spread}
	matches := w.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}, epoch, epoch+span)
	own := make([][]series, len(matches))
	for i, m := range matches {
		for _, t := range m.Templates {
			if lset := world.SeriesLabels(m.Labels, t); layout.ShardOf(lset) == layout.HomeOf(name) {
				own[i] = append(own[i], series{template: t, lset: labels.NewBuilder(lset).Set("__name__", "m_total").Labels()})
			}
		}
	}
	for k := epoch / world.Interval; k < (epoch+span)/world.Interval; k++ {
		var defined []*series
		refs := sh.Write(func(entry *batch.Builder) {
			for i, m := range matches {
				if k < m.Run.From || k >= m.Run.To {
					continue
				}
				scrape := m.Run.Scrape(k)
				for j := range own[i] {
					s := &own[i][j]
					if s.ref == 0 {
						s.ref, defined = entry.Define(s.lset), append(defined, s)
					}
					entry.Float(s.ref, scrape.Time, s.template.Value(&scrape))
				}
			}
		}).Refs
		for i, s := range defined {
			s.ref = refs[i]
		}
		checkpointIfDue(b, sh, k*world.Interval-epoch/world.Interval*world.Interval)
	}
	return sh
}

// BenchmarkFleet scans the benchmark's own data, which has late scrapes, restarts, rollouts and idle counters.
func BenchmarkFleet(b *testing.B) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.1})
	if err != nil {
		b.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		kind   world.Kind
		spread int
		series []string
	}{
		{"buckets", world.Histogram, 16, []string{"rate(_[W])", "irate(_[W])"}},
		{"counters", world.Counter, 4, []string{"rate(_[W])"}},
		{"gauges", world.Level, 1, []string{"_"}},
	} {
		b.Run(c.name, func(b *testing.B) {
			sh := oneShard(b, w, largest(w, c.kind), c.spread, 65*minute)
			for _, series := range c.series {
				l := leaf.Leaf{Op: leaf.Sum, Series: series, Reach: minute, Grouping: []string{"job", "le"}}
				l.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m_total")}
				benchmarkScan(b, sh, l, leaf.Grid{Start: epoch + 5*minute, Step: 15_000, N: 240})
				benchmarkScan(b, sh, l, leaf.Instant(epoch+65*minute))
			}
		})
	}
}
