package serve

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

func smallRead() shardapi.Read {
	l := *rateBy(leaf.Sum)
	l.Matchers = append(matching("pod", "1-1"), l.Matchers...)
	return readOf(leaf.New(l))
}

func BenchmarkRead(b *testing.B) {
	for _, cores := range []int{1, 8} {
		n := newNode(b, 10_000, Config{Cores: sched.New(cores)})
		for name, rd := range map[string]shardapi.Read{"small": smallRead(), "large": readOf(rateBy(leaf.Sum))} {
			b.Run(fmt.Sprintf("%s/cores=%d", name, cores), func(b *testing.B) {
				for b.Loop() {
					n.ask(b, sched.Fresh, rd)
				}
			})
		}
	}
}

// BenchmarkSmallAmongLarge times a small read, from when it was due, while 16 clients send large ones.
func BenchmarkSmallAmongLarge(b *testing.B) {
	n, small := newNode(b, 10_000, Config{Cores: sched.Process()}), smallRead()
	ctx, cancel := context.WithCancel(b.Context())
	var clients sync.WaitGroup
	for range 16 {
		clients.Go(func() {
			for ctx.Err() == nil {
				_, _ = n.Read(ctx, &shardapi.Request{Reads: []shardapi.Read{readOf(rateBy(leaf.Sum))}})
			}
		})
	}
	var waits []time.Duration
	for b.Loop() {
		due := time.Now().Add(2 * time.Millisecond)
		time.Sleep(time.Until(due))
		n.ask(b, sched.Fresh, small)
		waits = append(waits, time.Since(due))
	}
	cancel()
	clients.Wait()
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkFirstLoad times some panels of one expression that arrive 2 ms apart.
func BenchmarkFirstLoad(b *testing.B) {
	const series, panels = 30_000, 3
	l := *rateBy(leaf.Sum)
	l.Series = "irate(_[5m])"
	for _, cores := range []int{1, 2} {
		n := newNode(b, series/3, Config{Cores: sched.New(cores)})
		b.Run(fmt.Sprint("cores=", cores), func(b *testing.B) {
			for b.Loop() {
				var all sync.WaitGroup
				for range panels {
					all.Go(func() { n.ask(b, sched.Fresh, readOf(leaf.New(l))) })
					time.Sleep(2 * time.Millisecond)
				}
				all.Wait()
			}
		})
	}
}
