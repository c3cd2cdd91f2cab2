package route

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	floats, histograms, exemplars prometheus.Counter
	defines, frames, frameBytes   prometheus.Counter
	resends, hurried, repeated    prometheus.Counter
	rejected, droppedExemplars    *prometheus.CounterVec
	held                          prometheus.Gauge
	roundTime                     prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer, series *table) metrics {
	f := promauto.With(reg)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "tidemark_write_" + name, Help: help}
	}
	f.NewGaugeFunc(prometheus.GaugeOpts(opts("known_series", "Series of OTLP and of loads whose shard and ref this gateway remembers.")),
		func() float64 { return float64(series.len()) })
	samples := f.NewCounterVec(opts("samples_total", "Samples acknowledged."), []string{"type"})
	return metrics{
		floats:     samples.WithLabelValues("float"),
		histograms: samples.WithLabelValues("histogram"),
		exemplars:  f.NewCounter(opts("exemplars_total", "Exemplars acknowledged.")),
		defines:    f.NewCounter(opts("defined_series_total", "Series sent to a shard with their labels.")),
		frames:     f.NewCounter(opts("frames_total", "Frames sent to nodes.")),
		frameBytes: f.NewCounter(opts("frame_bytes_total", "Bytes in the frames sent to nodes.")),
		resends:    f.NewCounter(opts("resent_entries_total", "Shard entries sent again after a fault or a change of primary.")),
		hurried:    f.NewCounter(opts("hurried_requests_total", "Requests that got a shorter tick, since their senders were behind.")),
		repeated:   f.NewCounter(opts("repeated_requests_total", "Requests that took a further round, since a shard did not know one of their series.")),
		rejected:   f.NewCounterVec(opts("rejected_samples_total", "Samples that can never be stored."), []string{"reason"}),
		held:       f.NewGauge(prometheus.GaugeOpts(opts("held_bytes", "Memory reserved by write requests in progress."))),
		roundTime: f.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_write_round_seconds", Help: "Time from building a round's frames until all have committed or failed.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
		}),
		droppedExemplars: f.NewCounterVec(opts("dropped_exemplars_total", "Exemplars that can never be stored."), []string{"reason"}),
	}
}
