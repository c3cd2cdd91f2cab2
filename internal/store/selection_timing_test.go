package store_test

import (
	"hash/fnv"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const (
	fleetNow = 1_800_000_000_000
	fleetAgo = fleetNow - 3_600_000
	// retiredAfter is the usual time from a series' last sample until a catalog lists it.
	retiredAfter = 15 * 60_000
)

func matchersOf(tb testing.TB, selector string) []*labels.Matcher {
	ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	require.NoError(tb, err)
	return ms
}

// fleetShards divides some metrics of the benchmark's world among eight shards, by source. Those that have ended in the last
// hour are there too. It also returns the labels of a live source.
func fleetShards(b *testing.B, shape, metrics string) (shards []*storetest.Shard, source labels.Labels) {
	w, err := world.New(world.Config{Seed: 7, Scale: 0.5, Shape: shape})
	require.NoError(b, err)
	s := storetest.NewStore(b)
	for id := range 8 {
		shards = append(shards, storetest.Open(b, s, cluster.ShardID(id)))
	}
	matches := w.Select(matchersOf(b, `{__name__=~"`+metrics+`"}`), fleetAgo, fleetNow)
	write := func(ended bool) {
		for _, m := range matches {
			last := m.Run.Source.Time(m.Run.To - 1)
			if (last < fleetNow-retiredAfter) != ended {
				continue
			}
			hash := fnv.New32()
			_, _ = hash.Write(m.Labels.Bytes(nil))
			shards[hash.Sum32()>>8%8].Write(func(out *batch.Builder) {
				for _, t := range m.Templates {
					ref := out.Define(world.SeriesLabels(m.Labels, t))
					out.Float(ref, m.Run.Source.Time(m.Run.From), 1)
					out.Float(ref, last, 2)
				}
			})
			if m.Labels.Has("pod") && last > fleetNow-world.Interval {
				source = m.Labels
			}
		}
	}
	write(true)
	for _, sh := range shards {
		sh.RetireAll()
		sh.Flush()
	}
	write(false)
	return shards, source
}

// evictCaches reads more memory than the processor's caches hold.
func evictCaches(room []byte) {
	for i := 0; i < len(room); i += 64 {
		room[i]++
	}
}

// BenchmarkSelection times selections from eight shards with cold caches. "first" is the first after a restart, which builds
// the index.
func BenchmarkSelection(b *testing.B) {
	const buckets = "http_request_duration_seconds_bucket"
	type query struct {
		name, selector string
		by             []string
		from           int64
	}
	run := func(shards []*storetest.Shard, queries []query) {
		room := make([]byte, 256<<20)
		for _, q := range queries {
			ms := matchersOf(b, q.selector)
			for _, way := range []string{"first", "handles", "strips"} {
				b.Run(q.name+"/"+way, func(b *testing.B) {
					var spent time.Duration
					series := 0
					for b.Loop() {
						for i := 0; way == "first" && i < len(shards); i++ {
							shards[i].Reopen()
						}
						evictCaches(room)
						began := time.Now()
						for _, sh := range shards {
							series += drain(b, sh.Selection(ms, q.from, math.MaxInt64).ForOneRead(q.by), way != "handles")
						}
						spent += time.Since(began)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(spent)/float64(series), "ns/series")
					b.ReportMetric(float64(spent.Microseconds())/float64(b.N*len(shards)), "µs/shard")
				})
			}
		}
	}
	const minuteAgo = fleetNow - 60_000
	shards, source := fleetShards(b, "", buckets+"|http_requests_total|container_memory_working_set_bytes|up")
	pod := source.Get("pod")
	run(shards, []query{
		{"buckets", buckets, []string{"job", "le"}, minuteAgo},
		{"buckets,hour", buckets, []string{"job", "le"}, fleetAgo},
		{"errors", `http_requests_total{code=~"5.."}`, []string{"namespace"}, minuteAgo},
		{"by-pod", "http_requests_total", []string{"pod"}, minuteAgo},
		{"pairs", "container_memory_working_set_bytes", []string{"namespace"}, minuteAgo},
		{"singles", "up", []string{"job"}, minuteAgo},
		{"all-labels", "http_requests_total", nil, minuteAgo},
		{"pod", buckets + `{pod="` + pod + `"}`, []string{"le"}, minuteAgo},
		{"pod,hour", buckets + `{pod="` + pod + `"}`, []string{"le"}, fleetAgo},
		{"instance", `up{instance=~"` + source.Get("instance") + `"}`, nil, minuteAgo},
		{"regexp", buckets + `{pod=~"` + source.Get("job") + `-.*"}`, []string{"le"}, minuteAgo},
	})
	shards, _ = fleetShards(b, world.Huge, "kube_state_1")
	run(shards, []query{
		{"huge", "kube_state_1", []string{"job"}, minuteAgo},
		{"huge-one", `kube_state_1{object="777"}`, nil, minuteAgo},
	})
}

// drain takes all of a selection, with each series' class or else its labels, and counts them.
func drain(b *testing.B, sel *store.Selection, byStrip bool) (total int) {
	pick := sel.PickSeries
	if byStrip {
		pick = sel.Pick
	}
	for p := new(store.Picked); ; total += p.Len() {
		if err := pick(p, 512); err != nil {
			b.Fatal(err)
		}
		if p.Len() == 0 {
			return total
		}
		for k, strip := range p.Strips {
			if p.Classes(k)[strip.Mask.First()] != 0 {
				continue
			}
			if k == 0 {
				p.WarmLabels(0, len(p.Strips))
			}
			for i := range strip.Mask.All {
				p.Labels(k, i)
			}
		}
	}
}
