package host

import (
	"bytes"
	"context"
	"flag"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

var (
	estateRequests = flag.Int("estate-requests", 900, "how many of the estate's requests BenchmarkEstateTicks repeats")
	estateTick     = flag.Int("estate-tick", 34, "the requests in one of its ticks; the whole estate has 34 in 20 ms")
	estateProfile  = flag.String("estate-profile", "", "a file for the CPU profile of its timed part")
	estateKeys     = flag.Bool("estate-keys", true, "false makes its gateway remember series, as at level 2")
)

// estateScrapes returns some scrapes of the same requests, which come from all over the whole estate.
func estateScrapes(b *testing.B, scrapes int) (bodies [][][]byte, samples int) {
	e, err := estate.New(estate.Config{Seed: 5, Scale: 1})
	require.NoError(b, err)
	bodies = make([][][]byte, scrapes)
	now := time.Now().UnixMilli()
	for i := range *estateRequests {
		q := e.Queue(i * 29 % e.Queues())
		after, _ := q.Next(now + int64(i)*7919%60_000)
		through, _ := q.Next(after)
		body, n := q.Request(after, through)
		samples += n
		var req prompb.WriteRequest
		raw, err := snappy.Decode(nil, body)
		require.NoError(b, err)
		require.NoError(b, req.Unmarshal(raw))
		shift := now + int64(i)*15_000/int64(*estateRequests) - through
		for k := range bodies {
			for _, s := range req.Timeseries {
				s.Samples[0].Timestamp += shift
			}
			raw, err = req.Marshal()
			require.NoError(b, err)
			bodies[k] = append(bodies[k], slices.Clone(snappy.Encode(nil, raw)))
			shift = 15_000
		}
	}
	return bodies, samples
}

// BenchmarkEstateTicks takes the estate's requests through a gateway to three copies, in ticks as full as those of the whole
// estate. A small copy of the estate has emptier ticks, and so other costs. Run it with -benchtime 1x.
func BenchmarkEstateTicks(b *testing.B) {
	const warmUp, timed = 3, 5
	bodies, samples := estateScrapes(b, warmUp+timed)
	r := newRig(b, 3, 1024, nil)
	r.control.edit(func(m *cluster.Map) {
		m.Layout = placement.Default()
		if *estateKeys {
			useKeys(m)
		}
	})
	r.write()
	registry := prometheus.NewRegistry()
	w := route.New(route.Config{Registerer: registry, Source: r.control, Pool: r.pool, Timeout: time.Minute})
	defer w.Close()
	receiver := remotewrite.New(w)
	sent := func() float64 { return frameBytes(b, registry) }
	send := func(scrapes [][][]byte) {
		for tick := range slices.Chunk(slices.Concat(scrapes...), *estateTick) {
			var senders sync.WaitGroup
			for _, body := range tick {
				senders.Go(func() {
					_, err := receiver.Write(context.Background(), remotewrite.V1, bytes.NewReader(body))
					assert.NoError(b, err)
				})
			}
			senders.Wait()
		}
	}
	send(bodies[:warmUp])
	framed, logged, before := sent(), r.host(0).log.Size(), cpuTime()
	if *estateProfile != "" {
		file, err := os.Create(*estateProfile)
		require.NoError(b, err)
		defer file.Close()
		require.NoError(b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	send(bodies[warmUp:])
	b.ReportMetric(float64(cpuTime()-before)/float64(timed*samples), "cpu-ns/sample")
	b.ReportMetric((sent()-framed)/float64(timed*samples), "frame-B/sample")
	b.ReportMetric(float64(r.host(0).log.Size()-logged)/float64(timed*samples), "log-B/sample")
}

func frameBytes(b *testing.B, registry *prometheus.Registry) float64 {
	families, err := registry.Gather()
	require.NoError(b, err)
	for _, f := range families {
		if f.GetName() == "tidemark_write_frame_bytes_total" {
			return f.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}
