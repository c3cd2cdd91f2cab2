package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/plan"
)

func registerPlanMetrics(reg prometheus.Registerer, applied func() *plan.Plan) {
	gauge := func(name, help string, value func(*plan.Plan) float64) {
		promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if p := applied(); p != nil {
				return value(p)
			}
			return 0
		})
	}
	one := map[bool]float64{true: 1}
	gauge("tidemark_plan_summaries", "Summaries in the applied plan.", func(p *plan.Plan) float64 { return float64(p.Len()) })
	gauge("tidemark_plan_budget_full", "1 if some repeated queries have no summary for lack of room.", func(p *plan.Plan) float64 { return one[p.Policy.BudgetFull] })
	gauge("tidemark_plan_frozen", "1 if an operator has frozen the plan.", func(p *plan.Plan) float64 { return one[p.Policy.Frozen] })
}
