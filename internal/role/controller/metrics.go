package controller

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/leader"
)

type metrics struct {
	beats, telemetryBytes, sentBytes, views, adoptions prometheus.Counter
	terms, markedDown, moves, widenings                prometheus.Counter
	commitSeconds                                      prometheus.Histogram
}

func newMetrics(c *Controller) *metrics {
	const prefix = "tidemark_controller_"
	with := promauto.With(c.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string, value func(*cluster.Map) int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			if m := c.Map(); m != nil {
				return float64(value(m))
			}
			return 0
		})
	}
	gauge("leader", "1 on the leading controller.", func(*cluster.Map) int {
		if c.Leads() {
			return 1
		}
		return 0
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "in_group", Help: "1 if this controller has caught up, knows of a leader and can write its log."},
		func() float64 {
			if c.Ready() && c.Fit() == nil {
				return 1
			}
			return 0
		})
	// Only a leader is sure to have replayed its log, so another's version could seem to fall after a restart.
	version := func(of string, value func() uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + of + "_version", Help: "The newest committed " + of + " version, or NaN if this controller does not lead.",
		}, func() float64 {
			if !c.Leads() {
				return math.NaN()
			}
			return float64(value())
		})
	}
	version("map", func() uint64 { return c.Map().Stamp().Version })
	version("plan", func() uint64 { return c.Plan().Version })
	gauge("shards_moving", "Shards on their way to other nodes.", leader.Moves)
	gauge("shards_short", "Shards with fewer live replicas in sync than the cluster keeps.", shortShards)
	gauge("members_down", "Members whose heartbeats have stopped.", membersDown)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "raft_term", Help: "Raft's term, which rises by one with each election, won or not."},
		func() float64 { return float64(c.group.CurrentTerm()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "plan_age_seconds", Help: "Time since this controller last began to commit a plan version, or NaN if it never has.",
	}, func() float64 {
		if at := c.planned.Load(); at != nil {
			return time.Since(*at).Seconds()
		}
		return math.NaN()
	})
	registerShortages(c, with)
	return &metrics{
		terms:          counter("elections_won_total", "Times that this controller became the leader."),
		markedDown:     counter("marked_down_total", "Times that it marked a node or a gateway as down."),
		widenings:      counter("widenings_total", "Moves of a metric to more shards that it began."),
		moves:          counter("moves_total", "Shard moves that it began."),
		beats:          counter("heartbeats_total", "Heartbeats received."),
		telemetryBytes: counter("telemetry_bytes_total", "Bytes of demand digests and summary reports received."),
		sentBytes:      counter("update_bytes_total", "Bytes of map and plan updates sent to members."),
		views:          counter("views_total", "Proposed views that were accepted."),
		adoptions:      counter("adoptions_total", "Times that a member had a newer map or plan than the log."),
		commitSeconds:  with.NewHistogram(prometheus.HistogramOpts{Name: prefix + "commit_seconds", Help: "Time to commit a log entry."}),
	}
}

func shortShards(m *cluster.Map) int {
	st := controlapi.StatusOf(m, nil)
	return st.Short()
}

func membersDown(m *cluster.Map) (n int) {
	for id := range m.Members {
		if !m.Live(id) {
			n++
		}
	}
	return n
}

// registerShortages exports the leader's forecast. Other controllers export 0.
func registerShortages(c *Controller, with promauto.Factory) {
	headroom := func() (h cluster.Headroom) {
		if t := c.term.Load(); t != nil {
			t.do(func(l *leader.Leader, _ time.Time) { h = l.Headroom() })
		}
		return h
	}
	for when, shortage := range map[string]func() cluster.Shortage{
		"now":        func() cluster.Shortage { return headroom().Now },
		"after_loss": func() cluster.Shortage { return headroom().AfterLoss },
	} {
		gauge := func(resource string, bytes func() int64) {
			with.NewGaugeFunc(prometheus.GaugeOpts{
				Name:        "tidemark_controller_shortage_bytes",
				Help:        "Disk or --memory that new nodes need in all, so that every copy has a place: now, or after the loss of any one node.",
				ConstLabels: prometheus.Labels{"when": when, "resource": resource},
			}, func() float64 { return float64(bytes()) })
		}
		gauge("disk", func() int64 { return shortage().DiskBytes })
		gauge("memory", func() int64 { return shortage().MemoryBytes })
	}
}
