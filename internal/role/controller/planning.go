package controller

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const (
	// The planner's notes are logged every noteEvery, or at noteRate bytes a second if that is less.
	noteEvery = 5 * time.Second
	noteRate  = 16 << 10
)

// observe gives the planner one report at a time. The others wait parked, and so stand before no heartbeat in the queue for the core.
func (t *term) observe(ctx context.Context, header controlapi.Telemetry, report []byte) (reply controlapi.TelemetryReply, question []byte, _ error) {
	t.metrics.telemetryBytes.Add(float64(len(report)))
	select {
	case t.observing <- struct{}{}:
		defer func() { <-t.observing }()
	case <-ctx.Done():
		return reply, nil, ctx.Err()
	case <-t.ctx.Done():
		return reply, nil, errNotLeading
	}
	var from *cluster.Member
	t.do(func(l *leader.Leader, _ time.Time) { from, reply = l.Telemetry(header) })
	if from != nil {
		question = t.planner.Observe(*from, report)
	}
	return reply, question, nil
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
	t.do(func(l *leader.Leader, _ time.Time) { l.Publishing(d) })
	t.planned.Store(new(time.Now()))
	if err := t.commit(entry{}, feed.Update{Plan: adopt.Update{Deltas: [][]byte{d.Encode()}}}); err != nil {
		return true, err
	}
	t.cfg.Logger.Info("published a plan", "version", d.Version, "changes", len(d.Changes))
	return true, nil
}
