package serve

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	summary, exact, samples, lookup pathMetrics
	sharedScans                     prometheus.Counter
}

type pathMetrics struct {
	seconds prometheus.Observer
	samples prometheus.Counter
}

func (m *pathMetrics) observe(took time.Duration, samples int64) {
	m.seconds.Observe(took.Seconds())
	m.samples.Add(float64(samples))
}

func newMetrics(reg prometheus.Registerer, s *Service) *metrics {
	s.guard.Register(reg, "read")
	f := promauto.With(reg)
	seconds := f.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidemark_node_read_seconds", Help: "Time to answer one read on a node, queueing included.",
		Buckets: prometheus.ExponentialBuckets(25e-6, 4, 11),
	}, []string{"path"})
	samples := f.NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_node_read_samples_total", Help: "Raw samples read to answer gateways.",
	}, []string{"path"})
	f.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_node_read_memory_bytes", Help: "Memory held by the results of running reads.",
	}, func() float64 { return float64(s.memory.running.Used()) })
	sharedScans := f.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_node_shared_scans_total", Help: "Exact reads that took the result of another's scan.",
	})
	path := func(name string) pathMetrics {
		return pathMetrics{seconds.WithLabelValues(name), samples.WithLabelValues(name)}
	}
	return &metrics{summary: path("summary"), exact: path("exact"), samples: path("samples"), lookup: path("lookup"), sharedScans: sharedScans}
}
