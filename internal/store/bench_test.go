package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// fleet is a slice of a node: shards of 1,200 series in 100 metrics of Zipf sizes, far more than the caches hold.
type fleet struct {
	*rand.Rand
	store  *store.Store
	shards []*storetest.Shard
	refs   [][]batch.Ref
	values [][]float64
	now    int64
}

const fleetSeries, ticksPerCheckpoint = 1200, 75

func fleetLabels(shard, i, of int) labels.Labels {
	metric := int(math.Pow(100, float64(i)/float64(of))) // sizes fall as 1/rank
	pod := (shard*of + i) * 7919 % 100_003
	return labels.FromStrings("__name__", fmt.Sprint("harbor_http_requests_total_", metric), "cluster", fmt.Sprint("eu-west-", pod%3),
		"instance", fmt.Sprintf("10.0.%d.%d:9100", pod/256, pod%256), "job", fmt.Sprint("service-", pod%300), "namespace", fmt.Sprint("team-", pod%20),
		"pod", fmt.Sprintf("service-%d-%08x", pod%300, pod*2654435761%(1<<32)), "status", fmt.Sprint(200+i%5))
}

func newFleet(b testing.TB, shards, series int) *fleet {
	f := &fleet{Rand: rand.New(rand.NewPCG(1, 5)), store: storetest.NewStore(b), now: 1_700_000_000_000}
	for id := range shards {
		sh := storetest.Open(b, f.store, cluster.ShardID(id))
		refs := sh.Write(func(w *batch.Builder) {
			for i := range series {
				w.Define(fleetLabels(id, i, series))
			}
		}).Refs
		f.Shuffle(series, func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
		f.shards, f.refs, f.values = append(f.shards, sh), append(f.refs, refs), append(f.values, make([]float64, series))
	}
	return f
}

// nextValue gives a quarter constants, half integer counters, a fifth decimal gauges, and a twentieth noise.
func (f *fleet) nextValue(i int, v float64) float64 {
	switch kind := i % 20; {
	case kind < 5:
		return 1
	case kind < 10:
		return v + float64(f.IntN(20)/19)
	case kind < 15:
		return v + float64(100+f.IntN(60))
	case kind < 19:
		return math.Round(4000+f.NormFloat64()*100) / 100
	}
	return 40 + f.NormFloat64()
}

// tick returns the entries of one scrape, with size samples in each; entry i is for shard i modulo their number.
func (f *fleet) tick(size int) (entries [][]byte) {
	var w batch.Builder
	f.now += step
	for from := 0; from < len(f.refs[0]); from += size {
		for id, refs := range f.refs {
			w.Reset()
			for i := from; i < min(from+size, len(refs)); i++ {
				f.values[id][i] = f.nextValue(i, f.values[id][i])
				w.Float(refs[i], f.now+int64(i*3+f.IntN(8))-step, f.values[id][i])
			}
			entries = append(entries, w.Append(nil))
		}
	}
	return entries
}

func (f *fleet) apply(b testing.TB, entries [][]byte) {
	var res batch.Result
	for i, e := range entries {
		sh := f.shards[i%len(f.shards)]
		if err := sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, e, &res); err != nil || len(res.Rejects) > 0 {
			b.Fatal(err, res.Rejects)
		}
	}
}

// run ingests some scrapes, with a checkpoint every five minutes.
func (f *fleet) run(b testing.TB, ticks int) {
	for i := range ticks {
		f.apply(b, f.tick(len(f.refs[0])))
		if (i+1)%ticksPerCheckpoint == 0 {
			for _, sh := range f.shards {
				sh.Flush()
				require.NoError(b, sh.Compact())
			}
		}
	}
}

func perItem(b *testing.B, items int, unit string) {
	b.ReportMetric(float64(b.Elapsed())/float64(items), unit)
}

func BenchmarkApply(b *testing.B) {
	for _, size := range []int{75, 600} {
		b.Run(fmt.Sprint("entry=", size), func(b *testing.B) {
			f := newFleet(b, 1024, fleetSeries)
			f.run(b, 8)
			for b.Loop() {
				b.StopTimer()
				entries := f.tick(size)
				b.StartTimer()
				f.apply(b, entries)
			}
			perItem(b, b.N*1024*fleetSeries, "ns/sample")
		})
	}
}

// BenchmarkHistory sends 100 samples a series in each entry, before or after what the series have.
func BenchmarkHistory(b *testing.B) {
	for name, offset := range map[string]int64{"append": 0, "backfill": -1e10} {
		b.Run(name, func(b *testing.B) {
			f := newFleet(b, 1, fleetSeries)
			f.run(b, ticksPerCheckpoint)
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				if i%10 == 0 {
					f.shards[0].Flush()
				}
				var w batch.Builder
				for j, ref := range f.refs[0] {
					for k := range 100 {
						f.values[0][j] = f.nextValue(j, f.values[0][j])
						w.Float(ref, f.now+offset+int64((i*100+k+1)*step+f.IntN(8)), f.values[0][j])
					}
				}
				entry := w.Append(nil)
				b.StartTimer()
				f.apply(b, [][]byte{entry})
			}
			perItem(b, b.N*100*fleetSeries, "ns/sample")
		})
	}
}

// BenchmarkResend sends 80 minutes of a small shard again, while they are still in memory.
func BenchmarkResend(b *testing.B) {
	const series, samples, perEntry = 12, 1200, 50
	f := newFleet(b, 1, series)
	var entries [][]byte
	for from := 0; from < samples; from += perEntry {
		var w batch.Builder
		for i := range series * perEntry {
			w.Float(f.refs[0][i%series], int64(from+i/series)*step, float64(i))
		}
		entries = append(entries, w.Append(nil))
	}
	for f.apply(b, entries); b.Loop(); {
		f.apply(b, entries)
	}
	perItem(b, b.N*series*samples, "ns/sample")
}

func BenchmarkCheckpoint(b *testing.B) {
	f := newFleet(b, 1, 10*fleetSeries)
	for b.Loop() {
		b.StopTimer()
		f.run(b, ticksPerCheckpoint-1)
		b.StartTimer()
		cp, err := f.shards[0].Checkpoint()
		require.NoError(b, err)
		cp.Abort()
	}
	perItem(b, b.N*10*fleetSeries*(ticksPerCheckpoint-1), "ns/sample")
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkMemory weighs series half way between two checkpoints, which is the average over a node's shards.
func BenchmarkMemory(b *testing.B) {
	before := liveHeap()
	f := newFleet(b, 1024, fleetSeries)
	f.run(b, ticksPerCheckpoint/2)
	f.refs, f.values = nil, nil
	size := liveHeap() - before
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(size/1024/fleetSeries, "B/series")
	b.ReportMetric(float64(fleetLabels(1, 1, fleetSeries).ByteSize()), "label-B/series")
	runtime.KeepAlive(f)
}

// BenchmarkRead reads every series of 64 shards that hold 117 minutes: a file of 80, one of 20, three of 5, and 2 in memory.
func BenchmarkRead(b *testing.B) {
	f := newFleet(b, 64, fleetSeries)
	f.run(b, 23*ticksPerCheckpoint+30)
	var series [][]store.Series
	for _, sh := range f.shards {
		series = append(series, liveSeries(sh.Shard))
	}
	u := f.store.Stats()
	b.Logf("%.2f B a sample in %d files", float64(u.Bytes)/float64(u.Samples), u.Files)
	var out store.Samples
	load := func(sh *store.Shard, s store.Series, mint, maxt int64) error { return sh.Load(s, mint, maxt, &out) }
	stats := func(sh *store.Shard, s store.Series, mint, maxt int64) error {
		_, _, err := sh.Stats(s, mint, maxt)
		return err
	}
	for _, c := range []struct {
		name     string
		read     func(*store.Shard, store.Series, int64, int64) error
		from, to int64 // seconds ago
	}{
		{"load/last_minute", load, 60, 0}, {"load/minute_in_file", load, 240, 180}, {"load/hour", load, 3600, 0},
		{"stats/last_minute", stats, 60, 0}, {"stats/hour", stats, 3600, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				for _, s := range series[i%len(series)] {
					if err := c.read(f.shards[i%len(series)].Shard, s, f.now-c.from*1000, f.now-c.to*1000); err != nil {
						b.Fatal(err)
					}
				}
			}
			perItem(b, b.N*fleetSeries, "ns/series")
		})
	}
	b.Run("newest", func(b *testing.B) {
		var times []int64
		for i := 0; b.Loop(); i++ {
			times = f.shards[i%len(series)].Newest(times[:0], series[i%len(series)])
		}
		perItem(b, b.N*fleetSeries, "ns/series")
	})
}

// BenchmarkSelect asks for a metric of 15,000 series, live and then retired.
func BenchmarkSelect(b *testing.B) {
	f := newFleet(b, 1, 100_000)
	f.run(b, 1)
	sh, name := f.shards[0], labels.MustNewMatcher(labels.MatchEqual, "__name__", "harbor_http_requests_total_1")
	for _, state := range []string{"live", "retired"} {
		for _, m := range []*labels.Matcher{
			name,
			labels.MustNewMatcher(labels.MatchEqual, "pod", fleetLabels(0, 5, 100_000).Get("pod")),
			labels.MustNewMatcher(labels.MatchEqual, "job", "service-7"),
			labels.MustNewMatcher(labels.MatchRegexp, "job", "service-1.*7"),
			labels.MustNewMatcher(labels.MatchRegexp, "pod", "service-7-.*"),
		} {
			b.Run(state+"/"+m.Name+m.Type.String(), func(b *testing.B) {
				var found []store.Series
				for b.Loop() {
					found, _ = sh.Select(found[:0], []*labels.Matcher{name, m}, 0, math.MaxInt64)
				}
				b.ReportMetric(float64(len(found)), "series")
			})
		}
		sh.RetireAll()
		sh.Flush()
	}
}
