package ruler

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	evaluations, failures, missed, retries prometheus.Counter
	repeated, revised                      prometheus.Counter
	delay                                  prometheus.Histogram
}

// counts are those of one round. They are exported only if the round counts.
type counts struct {
	failures, missed, retries int
	times                     []int64 // of its evaluations
}

func (r *Ruler) newMetrics() metrics {
	f := promauto.With(r.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("tidemark_rule_groups", "Groups that this gateway evaluates.", func() float64 { return float64(len(r.owned())) })
	gauge("tidemark_rule_lag_seconds", "How long this gateway's oldest unfinished evaluation has been due.", r.lag)
	gauge("tidemark_rules_failing", "Rules of this gateway whose last evaluation failed.", r.failing)
	return metrics{
		evaluations: counter("tidemark_rule_evaluations_total", "Evaluations of rules, failed ones included."),
		failures:    counter("tidemark_rule_evaluation_failures_total", "Evaluations that failed, and would fail again."),
		missed:      counter("tidemark_rule_evaluations_missed_total", "Evaluations that were given up, because the rule is slower than its interval or was over a day behind."),
		retries:     counter("tidemark_rule_evaluation_retries_total", "Attempts that were refused or timed out, and will be repeated."),
		repeated:    counter("tidemark_rule_repair_evaluations_total", "Evaluations of recording rules that were repeated, because samples may have come late."),
		revised:     counter("tidemark_rule_repaired_samples_total", "Recorded samples that such an evaluation has replaced, added or ended."),
		delay: f.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_rule_evaluation_delay_seconds", Help: "From an evaluation's time until its samples and state were stored.",
			Buckets: []float64{0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 15, 30, 60, 300},
		}),
	}
}

func (c *counts) add(t *task) {
	c.missed += t.missed
	c.failures += t.tally.Failed
	if t.rejected != nil && t.tally.Failed == 0 {
		c.failures++
	}
	for i := range t.Span.N {
		c.times = append(c.times, t.Span.At(i))
	}
}

func (m metrics) count(c counts, now time.Time) {
	m.evaluations.Add(float64(len(c.times)))
	m.failures.Add(float64(c.failures))
	m.missed.Add(float64(c.missed))
	m.retries.Add(float64(c.retries))
	for _, t := range c.times {
		m.delay.Observe(now.Sub(time.UnixMilli(t)).Seconds())
	}
}

func (r *Ruler) lag() float64 {
	now := r.Now().UnixMilli()
	oldest := now
	for _, p := range r.owned() {
		for _, rule := range p.group.Rules {
			oldest = min(oldest, rule.Group.Grid.After(p.state.Of(rule).Done)+p.usualWait)
		}
	}
	return float64(now-oldest) / 1000
}

func (r *Ruler) failing() (rules float64) {
	for _, p := range r.owned() {
		for _, rule := range p.group.Rules {
			if state := p.state.Of(rule); state.Error != "" && !state.Stalled {
				rules++
			}
		}
	}
	return rules
}
