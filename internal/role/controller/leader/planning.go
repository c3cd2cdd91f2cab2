package leader

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/plan"
)

// MayPlan returns the plan to write the next version of, or nil if none may be written now. If owed is set, a member
// cannot go on without a later version, which should be an empty one.
func (l *Leader) MayPlan(now time.Time) (p *plan.Plan, owed bool) {
	if !l.hearing.sure || l.halted != nil || l.state.Map == nil || l.awaitsLaterPlan(now) { // A beat may have come since the last round.
		return nil, false
	}
	p = l.state.Plan()
	for _, s := range l.sessions {
		// It used a version that no disk has any more, or has a history of its own that reaches this far.
		owed = owed || (s.fresh(now) && (s.witnessed > p.Version || (s.forked && s.have.Plan >= p.Version)))
	}
	return p, owed
}

// Telemetry notes a report for the planner. It returns the sender, or nil if the report is a repeat, or a full one must come first.
func (l *Leader) Telemetry(t controlapi.Telemetry) (from *cluster.Member, reply controlapi.TelemetryReply) {
	s := l.sessions[t.ID]
	if s == nil || s.boot != t.Boot {
		return nil, controlapi.TelemetryReply{WantFull: true}
	}
	if s.telemetry.accept(t.Number, t.Full) && s.telemetry.unbroken {
		from = new(s.member)
	}
	return from, controlapi.TelemetryReply{WantFull: !s.telemetry.unbroken}
}

// Fleet counts a live member that this term has not heard from as being at version 0, so nothing is deleted under it.
func (l *Leader) Fleet() plan.Fleet {
	m := l.state.Map
	if m == nil {
		return plan.Fleet{}
	}
	f := plan.Fleet{Map: m, Applied: make(map[cluster.ID]uint64, len(m.Members)), Skew: l.nodesClock.skew(l.lastRound.UnixMilli(), l.lastRound)}
	for id, mb := range m.Members {
		switch s := l.sessions[id]; {
		case mb.Role == cluster.Controller || mb.State == cluster.Down:
		case s == nil:
			f.Applied[id] = 0
		case !s.forked:
			f.Applied[id] = s.applied
		}
	}
	return f
}
