package sched

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Register adds the metrics of each class.
func (c *Cores) Register(reg prometheus.Registerer) {
	for class := range classes {
		labels := prometheus.Labels{"class": class.String()}
		promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tidemark_core_backlog_seconds", Help: "How long the work that waits for a core would take to clear.", ConstLabels: labels,
		}, func() float64 { return c.PressureOf(class).Backlog.Seconds() })
		promauto.With(reg).NewCounterFunc(prometheus.CounterOpts{
			Name: "tidemark_core_seconds_total", Help: "Time in turns on a core. Work that ends in its first turn is left out.", ConstLabels: labels,
		}, func() float64 {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.queues[class].worked.Seconds()
		})
	}
}
