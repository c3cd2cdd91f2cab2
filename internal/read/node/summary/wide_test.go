package summary

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// wideFleet is pods of 24 counters, each scraped at its own phase, on shards that checkpoint every four minutes.
type wideFleet struct {
	*world
	pods  map[cluster.ShardID][]*target
	r     *rand.Rand
	other []byte
}

type target struct {
	next   int64
	refs   [24]batch.Ref
	values [24]float64
}

func newWideFleet(b *testing.B, pods int, history int64) *wideFleet {
	f := &wideFleet{world: newWorld(b, 32, Config{}), pods: map[cluster.ShardID][]*target{}, r: rand.New(rand.NewPCG(1, 2)), other: make([]byte, 64<<20)}
	for i := range pods {
		p, id := &target{next: f.now() + interval + f.r.Int64N(interval)}, cluster.ShardID(i%32)
		for j := range p.refs {
			lset := named("m_total", "instance", strconv.Itoa(i), "job", strconv.Itoa(i%50), "route", strconv.Itoa(j))
			p.refs[j] = f.shards[id].Append(lset, p.next-interval, 0).Refs[0]
		}
		f.pods[id] = append(f.pods[id], p)
	}
	for range history / (8 * second) {
		f.advance(8 * second)
	}
	return f
}

func (f *wideFleet) advance(d int64) {
	now := f.clock.Add(d)
	for id, pods := range f.pods {
		f.shards[id].Write(func(b *batch.Builder) {
			for _, p := range pods {
				for ; p.next <= now-2*second; p.next += interval {
					t := p.next + f.r.Int64N(40)*(f.r.Int64N(3)/2)
					for j, ref := range p.refs {
						p.values[j] += float64(f.r.IntN(100))
						b.Float(ref, t, p.values[j])
					}
				}
			}
		})
		if (now+int64(id)*7500)%(4*minute) < d {
			f.shards[id].Flush()
		}
	}
}

// cool empties the processor's caches, as a node's other work does.
func (f *wideFleet) cool() {
	for i := 0; i < len(f.other); i += 64 {
		f.other[i]++
	}
}

// BenchmarkWide reads a summary of 48,000 series every 20 s for four minutes, and scans the same beside it.
func BenchmarkWide(b *testing.B) {
	const pods, rounds = 2000, 12
	f := newWideFleet(b, pods, 64*minute)
	for _, c := range []struct {
		series string
		reach  int64
		by     string
		window plan.Window
	}{
		{"_", lookback, "route", plan.Window{}},
		{"rate(_[1m])", minute, "route", plan.Window{}},
		{"rate(_[5m])", 5 * minute, "route", plan.Window{}},
		{"increase(_[1h])", hour, "route", plan.Window{}},
		{"rate(_[1m])", minute, "route", anHour()},
		{"rate(_[1m])", minute, "job", anHour()},
	} {
		l := leaf.New(leaf.Leaf{Matchers: selector("m_total"), Series: c.series, Reach: c.reach, DropName: c.series != "_", Op: leaf.Sum, Grouping: []string{c.by, "route"}})
		b.Run(c.series+"/"+c.by+"/"+c.window.String(), func(b *testing.B) {
			id := f.add(l, c.window)
			f.settle()
			var upkeep, reads, scans time.Duration
			for b.Loop() {
				for range rounds {
					for range 20 {
						f.advance(second)
						timed(&upkeep, f.settle)
					}
					g := leaf.Instant(f.now())
					if c.window.Step > 0 {
						g = f.last(minute, step)
					}
					f.cool()
					timed(&reads, func() { require.True(b, f.read(id, l, g).whole()) })
					f.cool()
					timed(&scans, func() {
						t := partial.New(l, g)
						for _, sh := range f.shards {
							_, err := scan.Into(context.Background(), t, sh.Shard, l, g)
							require.NoError(b, err)
						}
					})
				}
			}
			each := float64(b.N * rounds * pods * len(target{}.refs))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(reads)/each, "read-ns/series")
			b.ReportMetric(float64(scans)/each, "scan-ns/series")
			b.ReportMetric(float64(upkeep)/each, "upkeep-ns/series/read")
			b.ReportMetric(float64(f.bytes.Load())/pods/float64(len(target{}.refs)), "B/series")
			f.remove(id)
		})
	}
}
