package memory

import "github.com/prometheus/client_golang/prometheus"

type collector struct {
	budget               *Budget
	bytes, live, denials *prometheus.Desc
}

// Register exports the budget's metrics, unless b is nil.
func (b *Budget) Register(r prometheus.Registerer) {
	if b == nil {
		return
	}
	r.MustRegister(collector{
		budget:  b,
		bytes:   prometheus.NewDesc("tidemark_memory_bytes", "Memory that each pool and cache holds, and the live heap that none has counted.", []string{"pool"}, nil),
		live:    prometheus.NewDesc("tidemark_memory_live_bytes", "Memory that the last garbage collection found in use.", nil, nil),
		denials: prometheus.NewDesc("tidemark_memory_denials_total", "Times that work was held back because the whole process was short of memory.", nil, nil),
	})
}

func (c collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c collector) Collect(out chan<- prometheus.Metric) {
	b := c.budget
	bytes := map[string]int64{"uncounted": b.uncounted.Load()}
	b.mu.Lock()
	for _, p := range b.pools {
		bytes[p.name] += p.Used()
	}
	for _, cache := range b.caches {
		bytes[cache.name] += cache.Used()
	}
	b.mu.Unlock()
	for name, n := range bytes {
		out <- prometheus.MustNewConstMetric(c.bytes, prometheus.GaugeValue, float64(n), name)
	}
	out <- prometheus.MustNewConstMetric(c.live, prometheus.GaugeValue, float64(b.live.Load()))
	out <- prometheus.MustNewConstMetric(c.denials, prometheus.CounterValue, float64(b.denials.Load()))
}
