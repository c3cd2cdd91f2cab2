package planner

import (
	"log/slog"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// A Survey adds up what the members say of a plan's summaries, for a gateway that no leader answers. It is safe for concurrent use.
type Survey struct {
	books  *Planner
	plan   *plan.Plan
	fleet  plan.Fleet
	silent []cluster.ID
}

// NewSurvey takes the telemetry with which each member has answered telemetry.FiguresMethod. skew is as in plan.Fleet.
func NewSurvey(p *plan.Plan, m *cluster.Map, skew time.Duration, figures map[cluster.ID][]byte, logger *slog.Logger) *Survey {
	s := &Survey{books: New(Config{Now: time.Now, Logger: logger}), plan: p, fleet: plan.Fleet{Map: m, Applied: map[cluster.ID]uint64{}, Skew: skew}}
	now := time.Now()
	whole := newCensus(m)
	for _, summary := range p.All() {
		whole.add(summary, s.books.usageOf(summary.ID, now))
	}
	for id, mb := range m.Members {
		if mb.Role == cluster.Controller {
			continue
		}
		rep, err := telemetry.Decode(figures[id])
		if err != nil {
			s.silent = append(s.silent, id)
			continue
		}
		s.books.observe(mb, rep)
		s.fleet.Applied[id] = p.Version
		whole.enter(id, rep)
	}
	whole.close(now)
	slices.Sort(s.silent)
	return s
}

// Report has no misses, since only a leader counts those. The selection must have passed Check.
func (s *Survey) Report(sel Selection) (Report, error) {
	b, err := s.books.report(s.plan, s.fleet, sel, s.plan.Version)
	if err != nil {
		return Report{}, err
	}
	rep, err := ReadReport(b, s.plan)
	rep.Measured = false
	rep.Surveyed = true
	rep.Silent = s.silent
	return rep, err
}
