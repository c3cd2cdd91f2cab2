package remotewrite

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/write/routetest"
)

// scrapes returns requests of 2,000 series with eight labels, one sample each.
func scrapes(v Version, requests int) (bodies [][]byte) {
	rng := rand.New(rand.NewPCG(1, 1))
	for r := range requests {
		points := make([]point, 2000)
		for i := range points {
			pod := r*20 + i/100
			points[i] = point{[]string{
				"__name__", fmt.Sprintf("http_server_%d_requests_total", (pod%40*25+i%100)/4), "cluster", "eu-west-1", "code", fmt.Sprint(200 + i%4),
				"instance", fmt.Sprintf("10.%d.%d.7:9090", pod/256, pod%256), "job", fmt.Sprint("service-", pod%300), "namespace", "logistics",
				"path", fmt.Sprint("/api/route/", i%100), "pod", fmt.Sprintf("service-%d-7d9f8c6b5-%05x", pod%300, pod),
			}, 1_700_000_000_000 + int64(pod*37%4000), float64(rng.IntN(1e7))}
			if i%3 == 0 {
				points[i].v = 100 * rng.Float64()
			}
		}
		bodies = append(bodies, snappy.Encode(nil, encode(v, points...)))
	}
	return bodies
}

// history returns requests of 500 series with 200 samples each.
func history(requests int) (bodies [][]byte) {
	for r := range requests {
		var req prompb.WriteRequest
		for i := range 500 {
			s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: fmt.Sprint("m", i)}, {Name: "pod", Value: fmt.Sprint(r)}}}
			for step := range int64(200) {
				s.Samples = append(s.Samples, prompb.Sample{Timestamp: 1_700_000_000_000 + 4000*step, Value: float64(step*77 + 1)})
			}
			req.Timeseries = append(req.Timeseries, s)
		}
		bodies = append(bodies, snappy.Encode(nil, must(req.Marshal())))
	}
	return bodies
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWrite measures all that a gateway does for known series between the
// sockets, against nodes that answer in 5 ms.
func BenchmarkWrite(b *testing.B) {
	b.Run("1.0", func(b *testing.B) { benchmarkBodies(b, V1, scrapes(V1, 1500), 64) })
	b.Run("2.0", func(b *testing.B) { benchmarkBodies(b, V2, scrapes(V2, 1500), 64) })
	b.Run("history", func(b *testing.B) { benchmarkBodies(b, V1, history(40), 4) })
}

func benchmarkBodies(b *testing.B, v Version, bodies [][]byte, connections int) {
	benchmarkOn(b, newRig(b), v, bodies, connections)
}

func benchmarkOn(b *testing.B, r rig, v Version, bodies [][]byte, connections int) {
	r.Discard = true
	r.Before = func(context.Context, string) error { time.Sleep(5 * time.Millisecond); return nil }
	var samples atomic.Int64
	sendAll := func() {
		var (
			next atomic.Int64
			wg   sync.WaitGroup
		)
		for range connections {
			wg.Go(func() {
				for i := int(next.Add(1)); i <= len(bodies); i = int(next.Add(1)) {
					samples.Add(int64(must(r.Write(b.Context(), v, bytes.NewReader(bodies[i-1]))).Floats))
				}
			})
		}
		wg.Wait()
	}
	sendAll()
	runtime.GC()
	samples.Store(0)
	cpu, before := cpuTime(), r.Counts()
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("series", "known")))
	for b.Loop() {
		sendAll()
	}
	report(b, float64(samples.Load()), cpuTime()-cpu, before, r.Counts())
}

func report(b *testing.B, samples float64, cpu time.Duration, before, after routetest.Counts) {
	b.ReportMetric(float64(cpu.Nanoseconds())/samples, "cpu-ns/sample")
	b.ReportMetric(samples/b.Elapsed().Seconds()/1e6, "Msamples/s")
	b.ReportMetric(float64(after.Bytes-before.Bytes)/samples, "frame-B/sample")
}

// BenchmarkGeneratedDecoder is the usual way in: unmarshal, build labels, hash them.
func BenchmarkGeneratedDecoder(b *testing.B) {
	body, scratch := scrapes(V1, 1)[0], labels.NewScratchBuilder(8)
	for b.Loop() {
		var req prompb.WriteRequest
		if err := req.Unmarshal(must(snappy.Decode(nil, body))); err != nil {
			b.Fatal(err)
		}
		for _, s := range req.Timeseries {
			s.ToLabels(&scratch, nil).Hash()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/2000, "ns/sample")
}
