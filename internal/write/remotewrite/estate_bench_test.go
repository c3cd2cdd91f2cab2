package remotewrite

import (
	"bytes"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

var estateSeed = flag.Uint64("estate-seed", 5, "the seed of the estate in BenchmarkDecode")

// estateBodies returns one request each of some queues from all over the whole estate.
func estateBodies(requests int) (bodies [][]byte) {
	e := must(estate.New(estate.Config{Seed: *estateSeed, Scale: 1}))
	now := time.Now().UnixMilli()
	for i := range requests {
		queue := e.Queue(i * 7 % e.Queues())
		after, _ := queue.Next(now - int64(i)*7919%60_000)
		through, _ := queue.Next(after)
		body, _ := queue.Request(after, through)
		bodies = append(bodies, body)
	}
	return bodies
}

// BenchmarkDecode times a request from its compressed body to its keys and shards.
func BenchmarkDecode(b *testing.B) {
	b.Run("estate", func(b *testing.B) { benchmarkDecode(b, V1, estateBodies(400)) })
	b.Run("fleet", func(b *testing.B) { benchmarkDecode(b, V1, fleetBodies(V1)[:400]) })
	b.Run("fleet2.0", func(b *testing.B) { benchmarkDecode(b, V2, fleetBodies(V2)[:400]) })
}

func benchmarkDecode(b *testing.B, v Version, bodies [][]byte) {
	receiver := New(routetest.New(3).UseKeys().Writer(b, route.Config{}))
	series := 0
	before := cpuTime()
	for b.Loop() {
		for _, compressed := range bodies {
			req := must(receiver.writer.Begin(b.Context(), 1<<20))
			body := &body{Format: Format{Version: v}, receiver: receiver, compressed: compressed}
			require.NoError(b, body.decode(req))
			body.close()
			for range req.Resolved() {
				series++
			}
			req.Release()
		}
	}
	b.ReportMetric(float64(cpuTime()-before)/float64(series), "cpu-ns/series")
}

// BenchmarkFirstScrape times all that a gateway does for new series, and the model's decoding of them.
func BenchmarkFirstScrape(b *testing.B) {
	bodies := estateBodies(200)
	series := 0
	before := cpuTime()
	for b.Loop() {
		c := routetest.New(3).UseKeys()
		c.Discard = true
		receiver := New(c.Writer(b, route.Config{}))
		var senders sync.WaitGroup
		for some := range slices.Chunk(bodies, 10) {
			senders.Go(func() {
				for _, body := range some {
					must(receiver.Write(b.Context(), V1, bytes.NewReader(body)))
				}
			})
		}
		senders.Wait()
		series += c.Counts().Defines
	}
	b.ReportMetric(float64(cpuTime()-before)/float64(series), "cpu-ns/series")
}
