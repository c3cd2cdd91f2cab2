package rpc

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// traffic counts one side's connections and frames.
type traffic struct{ opened, closed, frames, bytes atomic.Uint64 }

func (t *traffic) received(f frame) {
	t.frames.Add(1)
	t.bytes.Add(uint64(headerSize + len(f.method) + len(f.payload)))
}

// RegisterMetrics exports what a process's server and pool have counted.
func RegisterMetrics(reg prometheus.Registerer, s *Server, p *Pool) {
	counter := func(name, help string, parts ...*atomic.Uint64) {
		promauto.With(reg).NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_rpc_" + name, Help: help}, func() (sum float64) {
			for _, part := range parts {
				sum += float64(part.Load())
			}
			return sum
		})
	}
	s.reads.Register(reg, "call")
	counter("accepted_connections_total", "Connections that other members have opened to this one.", &s.traffic.opened)
	counter("dials_total", "Attempts to connect to another member, failed ones included.", &p.traffic.opened)
	counter("received_frames_total", "Calls, replies and messages from other members.", &s.traffic.frames, &p.traffic.frames)
	counter("received_bytes_total", "Bytes of the frames from other members.", &s.traffic.bytes, &p.traffic.bytes)
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_rpc_open_connections", Help: "Connections with other members, in both directions.",
	}, func() float64 {
		closed := s.traffic.closed.Load() + p.traffic.closed.Load() // first, so that the result is never negative
		return float64(s.traffic.opened.Load() + p.traffic.opened.Load() - closed)
	})
}
