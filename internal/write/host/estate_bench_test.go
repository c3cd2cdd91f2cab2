package host

import (
	"bytes"
	"cmp"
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
	estateRequests = flag.Int("estate-requests", 720, "how many of the estate's requests BenchmarkEstateTicks repeats")
	estateTick     = flag.Int("estate-tick", 51, "the requests in one of its ticks; the whole estate has 51 in 30 ms")
	estateProfile  = flag.String("estate-profile", "", "a file for the CPU profile of its timed part")
	estateKeys     = flag.Bool("estate-keys", true, "false makes its gateway remember series, as at level 2")
)

// estateScrapes returns some scrapes of the same requests, which come from all over the whole estate. The first has each
// source's series together, as a load of history does. In the others they are dealt out to their agent's queues.
func estateScrapes(b *testing.B, scrapes int) (bodies [][][]byte, samples int) {
	e, err := estate.New(estate.Config{Seed: 5, Scale: 1})
	require.NoError(b, err)
	encode := func(series []prompb.TimeSeries, later int64) []byte {
		for _, s := range series {
			s.Samples[0].Timestamp += later
		}
		raw, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
		require.NoError(b, err)
		return slices.Clone(snappy.Encode(nil, raw))
	}
	agents, now := *estateRequests/estate.QueuesPerAgent, time.Now().UnixMilli()
	bodies = make([][][]byte, scrapes)
	for k := 1; k < scrapes; k++ {
		bodies[k] = make([][]byte, agents*estate.QueuesPerAgent)
	}
	for agent := range agents {
		firstQueue := agent * estate.QueuesPerAgent % e.Queues()
		after, _ := e.Queue(firstQueue).Next(now + int64(agent)*7919%60_000)
		through, _ := e.Queue(firstQueue).Next(after)
		queues := make([]prompb.WriteRequest, estate.QueuesPerAgent)
		var together []prompb.TimeSeries
		for i := range queues {
			body, n := e.Queue(firstQueue+i).Request(after, through)
			raw, err := snappy.Decode(nil, body)
			require.NoError(b, err)
			require.NoError(b, queues[i].Unmarshal(raw))
			together, samples = append(together, queues[i].Timeseries...), samples+n
		}
		slices.SortFunc(together, func(x, y prompb.TimeSeries) int {
			return cmp.Or(cmp.Compare(x.Samples[0].Timestamp, y.Samples[0].Timestamp), slices.CompareFunc(x.Labels, y.Labels, compareLabel))
		})
		for some := range slices.Chunk(together, 2000) {
			bodies[0] = append(bodies[0], encode(some, now-through))
		}
		for i := range queues {
			at := i*agents + agent
			for k := 1; k < scrapes; k++ {
				bodies[k][at] = encode(queues[i].Timeseries, 15_000)
			}
		}
	}
	return bodies, samples
}

func compareLabel(x, y prompb.Label) int { return cmp.Compare(x.Value, y.Value) }

// BenchmarkEstateTicks takes the estate's requests through a gateway to three copies, in ticks as full as those of the whole
// estate. A small copy of the estate has emptier ticks, and so other costs. It leaves out checkpoints. Run it with -benchtime 1x.
func BenchmarkEstateTicks(b *testing.B) {
	const warmUp, timed = 4, 6
	bodies, samples := estateScrapes(b, warmUp+timed)
	r := newRig(b, 3, 1024, func(cfg *Config) { cfg.CheckpointEvery = 100 * time.Hour })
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
	applyAll := func() {
		for i := range r.nodes {
			for _, s := range r.host(i).slots.all() {
				r.host(i).catchUp(s)
			}
		}
	}
	send(bodies[:warmUp])
	applyAll()
	framed, logged, before := sent(), r.host(0).log.Size(), cpuTime()
	if *estateProfile != "" {
		file, err := os.Create(*estateProfile)
		require.NoError(b, err)
		defer file.Close()
		require.NoError(b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	send(bodies[warmUp:])
	applyAll()
	b.ReportMetric(float64(cpuTime()-before)/float64(timed*samples), "cpu-ns/sample")
	b.ReportMetric((sent()-framed)/float64(timed*samples), "frame-B/sample")
	b.ReportMetric(float64(r.host(0).log.Size()-logged)/float64(timed*samples), "log-B/sample")

	before = cpuTime()
	for _, s := range r.host(0).slots.all() {
		s.keys.table.Store(nil)
		r.host(0).recallKeys(r.control.Map(), s.id)
	}
	b.ReportMetric(float64(cpuTime()-before)/float64(max(r.host(0).knownKeys(), 1)), "recall-ns/series")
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
