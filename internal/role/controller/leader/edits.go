package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// Propose takes those of some views that the fence allows, and calls accepted for each.
func Propose(views []cluster.Proposal, accepted func()) Edit {
	return func(l *Leader, m *cluster.Map) error {
		for _, p := range views {
			if int(p.Shard) >= len(m.Shards) {
				return fault.Invalid("there is no shard %d", p.Shard)
			}
		}
		for _, p := range views {
			if p.Resumes != nil {
				m.Shards[p.Shard].View.RaiseBase(l.commits.latest[p.Shard])
			}
			if l.term.Accept(m, p) {
				accepted()
			}
		}
		return nil
	}
}

// Retain changes the retention.
func Retain(now time.Time, req controlapi.Retain) Edit {
	return func(l *Leader, m *cluster.Map) error {
		switch asked := req.Retention.Milliseconds(); {
		case asked <= 0:
			return fault.Invalid("the retention must be above 0")
		case (asked < m.Retention || !req.Before.IsZero()) && !req.Lower:
			return fault.Invalid("a lower retention deletes samples, so it needs lower=true")
		case !req.Before.IsZero() && !req.Now:
			return fault.Invalid("before needs now=true")
		case req.Now:
			if err := l.settleDate(now, m, req); err != nil {
				return err
			}
			m.SetRetention(req.Retention, 0)
			if req.Lower {
				l.hearing.ordered = m.Keeping
			}
		default:
			m.SetRetention(req.Retention, cluster.UndoLowering+l.readings(m, l.clocks(now), 0).Lag(m))
		}
		return nil
	}
}

// MayUnseat refuses to take a controller out if that would leave the group without a live majority, which nothing could undo.
func (l *Leader) MayUnseat(now time.Time, seats, voters []cluster.ID, id cluster.ID) error {
	live, left := 0, without(voters, id)
	for _, other := range left {
		if l.sessions[other].fresh(now) {
			live++
		}
	}
	switch {
	case !slices.Contains(seats, id):
		return fault.Invalid("there is no controller %q", id)
	case 2*live <= len(left):
		return fault.Invalid("without %s, only %d of %d controllers would be up; start another first", id, live, len(left))
	}
	return nil
}
