package controller

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

// observation is telemetry on its way to the planner. A round of a large plan can hold the planner for longer than a
// member waits for its heartbeat's reply, and a member that gives up comes back with a full report.
type observation struct {
	from      cluster.Member
	telemetry []byte
}

// maxObservations is a few seconds' worth from the largest fleet.
const maxObservations = 4096

// enqueue never waits. After a report that found no room, the member is asked for a full one.
func (l *leader) enqueue(s *session, o observation) {
	select {
	case l.observations <- o:
	default:
		l.mu.Lock()
		defer l.mu.Unlock()
		s.hasFull = false
	}
}

func (l *leader) keepObserving() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case o := <-l.observations:
			l.planner.Observe(o.from, o.telemetry)
		}
	}
}

func (l *leader) keepPlanning() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-l.ctx.Done():
			return
		case now := <-ticker.C:
			if err := l.planRound(now); err != nil {
				l.cfg.Logger.Error("cannot commit a plan version", "err", err)
			}
		}
	}
}

func (l *leader) planRound(now time.Time) error {
	l.mu.Lock()
	state, may, claimed := l.machine.state(), l.hearing.sure && l.halted == nil, l.owedLocked(now)
	l.mu.Unlock()
	if !may || state.Map == nil {
		return nil
	}
	p := state.Plan()
	d, publish := p.Next(now.UnixMilli()), true
	if p.Version < claimed {
		d.Reason = "in place of a version that was lost with the disks that held it"
	} else {
		d, publish = l.planner.Round(now, p, l.fleet(state.Map))
	}
	if !publish {
		return nil
	}
	if _, err := p.Apply(d); err != nil {
		return err
	}
	l.armHalt(d)
	l.planned.Store(new(time.Now()))
	if err := l.commit(step(feed.Update{Plan: adopt.Update{Deltas: [][]byte{d.Encode()}}})); err != nil {
		return err
	}
	l.cfg.Logger.Info("published a plan", "version", d.Version, "changes", len(d.Changes))
	l.wakeSessions(everyone)
	return nil
}

// fleet counts a live member that this term has not heard from as being at version 0, so nothing is deleted under it.
func (l *leader) fleet(m *cluster.Map) plan.Fleet {
	f := plan.Fleet{Map: m, Applied: make(map[cluster.ID]uint64, len(m.Members))}
	l.mu.Lock()
	defer l.mu.Unlock()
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
