package store_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/storetest"
)

// worldSeries is one series of the benchmark's world.
type worldSeries struct {
	run      *world.Run
	template *world.Template
	lset     labels.Labels // until it is defined
	ref      batch.Ref
}

// nodeOfTheWorld returns the series that a few shards have at full load during some scrapes.
func nodeOfTheWorld(b *testing.B, shards int, from, to int64) [][]worldSeries {
	w, err := world.New(world.Config{Seed: 1, Scale: 1})
	require.NoError(b, err)
	layout, all := placement.Default(), make([][]worldSeries, shards)
	for name := range w.Names() {
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}
		if !slices.ContainsFunc(placement.ShardsFor[uint32](layout, ms), func(id uint32) bool { return int(id) < shards }) {
			continue
		}
		for _, m := range w.Select(ms, from*world.Interval, to*world.Interval) {
			for _, t := range m.Templates {
				if lset := world.SeriesLabels(m.Labels, t); layout.ShardOf(lset) < shards {
					all[layout.ShardOf(lset)] = append(all[layout.ShardOf(lset)], worldSeries{&m.Run, t, lset, 0})
				}
			}
		}
	}
	for _, series := range all {
		slices.SortStableFunc(series, func(a, b worldSeries) int {
			return cmp.Or(cmp.Compare(a.run.Source.ID, b.run.Source.ID), cmp.Compare(a.lset.Get("__name__"), b.lset.Get("__name__")))
		})
	}
	return all
}

// inTicks groups a shard's series as a gateway does, by the tenth of a second in which they are scraped.
func inTicks(series []worldSeries) (ticks [world.Interval / 100][]*worldSeries) {
	for i := range series {
		tick := series[i].run.Source.Time(1) / 100 % int64(len(ticks))
		ticks[tick] = append(ticks[tick], &series[i])
	}
	return ticks
}

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNode writes 80 minutes to the eight shards of one node at full load, with its checkpoints, sweeps and
// compactions. It reports the process' CPU time in each, and the mean of the live heap.
func BenchmarkNode(b *testing.B) {
	const shards, first, scrapes, perCheckpoint, perSweep = 8, 450_000_000, 1200, 150, 75
	for b.Loop() {
		node, s := nodeOfTheWorld(b, shards, first, first+scrapes), storetest.NewStore(b)
		var open []*storetest.Shard
		var ticks [][world.Interval / 100][]*worldSeries
		for id := range node {
			open = append(open, storetest.Open(b, s, cluster.ShardID(id)))
			ticks = append(ticks, inTicks(node[id]))
		}
		spent, samples, heap, weighed := map[string]time.Duration{}, 0, 0.0, 0.0
		timed := func(name string, work func()) {
			began := cpuTime(b)
			work()
			spent[name] += cpuTime(b) - began
		}
		before := liveHeap()
		for k := int64(first); k < first+scrapes; k++ {
			type entry struct {
				shard   *storetest.Shard
				data    []byte
				defined []*worldSeries
			}
			var entries []entry
			for tick := range ticks[0] {
				for id := range node {
					var w batch.Builder
					e := entry{shard: open[id]}
					for _, x := range ticks[id][tick] {
						if x.run.From <= k && k < x.run.To {
							if x.ref == 0 {
								x.ref, e.defined = w.Define(x.lset), append(e.defined, x)
							}
							scrape := x.run.Scrape(k)
							w.Float(x.ref, scrape.Time, x.template.Value(&scrape))
							samples++
						}
					}
					e.data = w.Append(nil)
					entries = append(entries, e)
				}
			}
			timed("apply", func() {
				for _, e := range entries {
					for i, ref := range e.shard.Entry(e.data).Refs {
						e.defined[i].ref = ref
					}
				}
			})
			entries = nil
			if (k-first)%perCheckpoint == perCheckpoint/2 {
				heap, weighed = heap+(liveHeap()-before)/float64(s.Stats().Series), weighed+1
			}
			for i := 0; (k-first+1)%perSweep == 0 && i < shards; i++ {
				timed("checkpoint", func() { open[i].Sweep(0) })
			}
			for i := 0; (k-first+1)%perCheckpoint == 0 && i < shards; i++ {
				timed("checkpoint", func() { open[i].Flush() })
				timed("compact", func() { require.NoError(b, open[i].Compact()) })
			}
		}
		began := cpuTime(b)
		for id := range open {
			storetest.Open(b, s, cluster.ShardID(id))
		}
		b.ReportMetric(float64(cpuTime(b)-began)/float64(s.Stats().Series), "open-ns/series")
		for name, d := range spent {
			b.ReportMetric(float64(d)/float64(samples), name+"-ns/sample")
		}
		u := s.Stats()
		b.ReportMetric(float64(u.Bytes)/float64(u.Samples), "B/sample")
		b.ReportMetric(heap/weighed, "B/series")
		b.ReportMetric(float64(u.Series), "series")
	}
}
