package controller

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const (
	// maxObservations is a few seconds' worth from the largest fleet.
	maxObservations = 4096
	// The planner's notes are logged every noteEvery, or at noteRate bytes a second if that is less.
	noteEvery = 5 * time.Second
	noteRate  = 16 << 10
)

// observation is telemetry on its way to the planner. A round of a large plan can hold the planner for longer than a
// member waits for its heartbeat's reply, and a member that gives up comes back with a full report.
type observation struct {
	from      cluster.Member
	telemetry []byte
}

// enqueue never waits, and reports whether there was room.
func (t *term) enqueue(o observation) bool {
	select {
	case t.observations <- o:
		return true
	default:
		return false
	}
}

func (t *term) keepObserving() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case o := <-t.observations:
			t.planner.Observe(o.from, o.telemetry)
		}
	}
}

func (t *term) keepPlanning() {
	ticker := time.NewTicker(leader.Tick)
	defer ticker.Stop()
	for noteAt := time.Now().Add(noteEvery); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		var (
			p     *plan.Plan
			owed  bool
			fleet plan.Fleet
		)
		t.do(func(l *leader.Leader, now time.Time) { p, owed = l.MayPlan(now); fleet = l.Fleet() })
		if p == nil {
			continue
		}
		published, err := t.planRound(p, owed, fleet)
		if !published && time.Now().After(noteAt) {
			notes := t.planner.Notes(p)
			noteAt = time.Now().Add(max(noteEvery, time.Duration(len(notes))*time.Second/noteRate))
			err = t.commit(entry{Planner: notes}, feed.Update{})
		}
		if err != nil {
			t.cfg.Logger.Error("cannot commit for the planner", "err", err)
		}
	}
}

func (t *term) planRound(p *plan.Plan, owed bool, fleet plan.Fleet) (publish bool, err error) {
	now := time.Now()
	d := p.Next(now.UnixMilli())
	if owed {
		d.Reason = "in place of a version that was lost with the disks that held it"
	} else {
		d, publish = t.planner.Round(now, p, fleet)
		if !publish {
			return false, nil
		}
	}
	if _, err := p.Apply(d); err != nil {
		return true, err
	}
	t.do(func(l *leader.Leader, _ time.Time) { l.Publishing(d) })
	t.planned.Store(new(time.Now()))
	if err := t.commit(entry{}, feed.Update{Plan: adopt.Update{Deltas: [][]byte{d.Encode()}}}); err != nil {
		return true, err
	}
	t.cfg.Logger.Info("published a plan", "version", d.Version, "changes", len(d.Changes))
	return true, nil
}
