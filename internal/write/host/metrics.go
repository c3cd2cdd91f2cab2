package host

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/write/replica"
)

type metrics struct {
	views, refused, reloads, checkpoints, copies, copiedBytes, diskErrors prometheus.Counter
	refusedSeries, movedBytes, recalledKeys                               prometheus.Counter
	appendSeconds, applySeconds, movePause                                prometheus.Histogram
}

func newMetrics(h *Host) *metrics {
	with := promauto.With(h.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "tidemark_replication_" + name + "_total", Help: help})
	}
	take := func() (c replica.ShardCounts) {
		h.step(func(n *replica.Node) { c = n.Census() })
		return c
	}
	census := func(name, help string, labels prometheus.Labels, pick func(replica.ShardCounts) int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_replication_" + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(pick(take())) })
	}
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_replication_failovers_total", Help: "Views that this node has proposed because a member seemed to have failed.",
	}, func() float64 { return float64(take().Failovers) })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_store_damaged_shards_total", Help: "Times that a shard's files or the log were found damaged.",
	}, func() float64 { return float64(h.damages.Load()) })
	const shardsHelp = "Shards that this node holds or is meant to."
	census("shards", shardsHelp, prometheus.Labels{"state": "primary"}, func(c replica.ShardCounts) int { return c.Leading })
	census("shards", shardsHelp, prometheus.Labels{"state": "backup"}, func(c replica.ShardCounts) int { return c.Backing })
	census("shards", shardsHelp, prometheus.Labels{"state": "catching_up"}, func(c replica.ShardCounts) int { return c.CatchingUp })
	census("waiting_bytes", "Bytes of writes that are not yet committed or refused.", nil, func(c replica.ShardCounts) int { return c.WaitingBytes })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_wal_bytes", Help: "Size of the write-ahead log."},
		func() float64 { return float64(h.log.Size()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_series_limit", Help: "Series that this node has room for, if they take as much memory as its present ones."},
		func() float64 { return float64(h.series.max.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_series_memory_bytes", Help: "Memory of the series, their recent samples and their indexes."},
		func() float64 { return float64(h.HeldMemory()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_series_counted", Help: "Series that count against the limit."},
		func() float64 { return float64(h.series.counted.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_replication_copy_limit_bytes_per_second", Help: "The rate that live writes leave to copies of shards."},
		h.copies.pace.Rate)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_replication_known_keys", Help: "Series that this node resolves by key, as their primary."},
		func() float64 { return float64(h.knownKeys()) })
	return &metrics{
		recalledKeys:  counter("recalled_keys", "Keys computed from stored labels, on becoming a shard's primary."),
		refusedSeries: with.NewCounter(prometheus.CounterOpts{Name: "tidemark_series_refused_total", Help: "Times that a new series was refused at the limit."}),
		views:         counter("views_proposed", "Views that this node has sent to the controller."),
		refused:       counter("refused_entries", "Log entries refused for backpressure or a stalled shard."),
		reloads:       counter("reloads", "Shards reloaded because a new epoch dropped entries that they had applied."),
		checkpoints:   counter("checkpoints", "Checkpoints published."),
		copies:        counter("copies", "Shards copied from a peer."),
		copiedBytes:   counter("copied_bytes", "Bytes of checkpoints copied from peers."),
		diskErrors:    counter("disk_errors", "Failed writes to the log or of checkpoints."),
		movedBytes:    counter("moved_bytes", "Bytes of samples sent to the new shards of metrics that are being widened."),
		movePause: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_widen_pause_seconds", Help: "Time for which a metric's writes waited while it switched to other shards.",
			Buckets: prometheus.ExponentialBuckets(0.016, 2, 8),
		}),
		applySeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_replication_apply_seconds", Help: "Time to apply one shard's entries that a write waits for.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}),
		appendSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_wal_append_seconds", Help: "Time to write and fsync one group of log entries.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}),
	}
}
