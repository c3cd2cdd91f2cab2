package member

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (a *Agent) registerMetrics() {
	gauge := func(name, help string, value func() uint64) {
		promauto.With(a.cfg.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			a.mu.Lock()
			defer a.mu.Unlock()
			return float64(value())
		})
	}
	gauge("tidemark_member_map_version", "The version of the shard map in use.", func() uint64 { return a.Map().Stamp().Version })
	promauto.With(a.cfg.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_member_plan_version", Help: "The plan version in use, or NaN until the member has caught up.",
	}, func() float64 {
		if p := a.Plan(); p != nil {
			return float64(p.Version)
		}
		return math.NaN()
	})
	promauto.With(a.cfg.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_member_plan_age_seconds", Help: "Time since the member began to use its plan version, or NaN until it has caught up.",
	}, func() float64 {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.shownAt.IsZero() {
			return math.NaN()
		}
		return time.Since(a.shownAt).Seconds()
	})
	gauge("tidemark_member_controller_connected", "1 while a leading controller answers heartbeats.", func() uint64 {
		if a.leader == nil {
			return 0
		}
		return 1
	})
}
