package summary

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	upkeep    prometheus.Histogram
	warmup    prometheus.Counter
	evictions prometheus.Counter
	restored  prometheus.Counter
	saved     prometheus.Gauge
}

func newMetrics(reg prometheus.Registerer, k *Keeper) *metrics {
	k.guard.Register(reg, "summary")
	f := promauto.With(reg)
	gauge := func(name, help string, value func() int64) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tidemark_node_summaries", "Summaries that this node keeps.", func() int64 { return int64(len(k.state.Load().summaries)) })
	gauge("tidemark_node_summaries_refused", "Summaries of the plan that this node does not keep, mostly for lack of memory.",
		func() int64 { return int64(len(k.state.Load().refused)) })
	gauge("tidemark_node_summary_bytes", "Memory held by summaries.", k.bytes.Load)
	if k.spillFile != nil {
		gauge("tidemark_node_summary_file_bytes", "Old steps of summaries that are on disk, with their index.", k.spillFile.used.Load)
	}
	gauge("tidemark_node_summary_budget_bytes", "Memory that summaries may hold.", k.Budget)
	gauge("tidemark_node_summary_jobs", "Warm-up and repair jobs that are waiting.", func() int64 { return int64(k.warmer.len() + k.slowWarmer.len()) })
	f.NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_node_summary_examined_total", Help: "Label values, groups, strips and retired series that reads of summaries have looked at.",
	}, func() float64 { return float64(k.examined.Load()) })
	return &metrics{
		upkeep: f.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_node_summary_tick_seconds", Help: "Length of one tick of summary upkeep.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
		warmup: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_node_summary_warmup_seconds_total", Help: "Time that workers have spent on warm-up and repair.",
		}),
		restored: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_node_summary_restored_total", Help: "Summaries of a shard that took steps from what the last process saved.",
		}),
		saved: f.NewGauge(prometheus.GaugeOpts{
			Name: "tidemark_node_summaries_saved", Help: "Summaries of a shard that were in this process' last save.",
		}),
		evictions: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_node_summary_evictions_total", Help: "Summaries that lost their coverage because the budget was full.",
		}),
	}
}
