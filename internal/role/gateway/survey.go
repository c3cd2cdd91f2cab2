package gateway

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/role/process"
)

const (
	// surveyTimeout is how long a member has to give its figures.
	surveyTimeout = 2 * time.Second
	// surveyKeeps is how long they serve further callers, however many those are.
	surveyKeeps = 2 * time.Second
)

// surveyor asks every node and gateway for the plan's figures while no leader has them.
type surveyor struct {
	process *process.Process
	agent   *member.Agent

	mu   sync.Mutex
	last *planner.Survey // nil once it is too old
	of   uint64          // its plan's version
}

func (s *surveyor) report(p *plan.Plan, sel planner.Selection) (any, error) {
	m := s.agent.Map()
	if m == nil {
		return planner.Describe(p, sel), nil
	}
	return s.survey(p, m).Report(sel)
}

func (s *surveyor) survey(p *plan.Plan, m *cluster.Map) *planner.Survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil || s.of < p.Version {
		made := planner.NewSurvey(p, m, s.agent.Skew(), s.askAll(m), s.process.Logger)
		s.last = made
		s.of = p.Version
		time.AfterFunc(surveyKeeps, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.last == made {
				s.last = nil
			}
		})
	}
	return s.last
}

func (s *surveyor) askAll(m *cluster.Map) map[cluster.ID][]byte {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	figures := map[cluster.ID][]byte{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for id, mb := range m.Members {
		if mb.Role == cluster.Controller {
			continue
		}
		calls.Go(func() {
			if b, err := s.process.Pool.Call(ctx, mb.Address, telemetry.FiguresMethod, []byte(id)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				figures[id] = b
			}
		})
	}
	calls.Wait()
	return figures
}
