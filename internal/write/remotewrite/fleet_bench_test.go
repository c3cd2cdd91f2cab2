package remotewrite

import (
	"bytes"
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"

	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/world"
)

var fleetScale = flag.Float64("fleet-scale", 0.25, "the share of full load's 12 million series in BenchmarkFleet")

// recorder keeps the bodies of the first scrapes of a feed.
type recorder struct {
	mu     sync.Mutex
	bodies [][]byte
}

func (r *recorder) Write(_ context.Context, body []byte, _ bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bodies = append(r.bodies, body)
	time.Sleep(time.Microsecond)
	return nil
}

// fleetBodies returns about two scrapes of every source in the benchmark's fleet, as its senders send them.
func fleetBodies(v Version) [][]byte {
	w := must(world.New(world.Config{Seed: 1, Scale: *fleetScale}))
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var (
		r recorder
		f *feed.Feed
	)
	f = feed.New(feed.Config{World: w, Receiver: &r, V2: v == V2, Origin: time.Now().Add(-time.Hour).UnixMilli(), OnAck: func(feed.Ack) {
		if f.Written() > 2*int64(w.Series) {
			stop()
		}
	}})
	_ = f.Live(ctx) // The recorder refuses nothing.
	return r.bodies
}

// dealt deals the series of 1.0 bodies out to eight queues in turn, as Prometheus does, which send 2,000 at a time.
func dealt(bodies [][]byte) (out [][]byte) {
	for some := range slices.Chunk(bodies, 80) {
		var queues [8][][]byte
		n := 0
		for _, body := range some {
			for f := (fields{data: must(snappy.Decode(nil, body))}); f.next(); n++ {
				queues[n%len(queues)] = append(queues[n%len(queues)], f.data[f.start:f.at])
			}
		}
		for _, queue := range queues {
			for batch := range slices.Chunk(queue, 2000) {
				out = append(out, snappy.Encode(nil, bytes.Join(batch, nil)))
			}
		}
	}
	return out
}

// BenchmarkFleet is BenchmarkWrite with the series of tidemark-bench.
func BenchmarkFleet(b *testing.B) {
	b.Run("1.0", func(b *testing.B) { benchmarkBodies(b, V1, fleetBodies(V1), 64) })
	b.Run("2.0", func(b *testing.B) { benchmarkBodies(b, V2, fleetBodies(V2), 64) })
	b.Run("dealt", func(b *testing.B) {
		bodies := fleetBodies(V1)
		benchmarkBodies(b, V1, dealt(bodies[:len(bodies)/2]), 64)
	})
}
