package ruler

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/schedule"
)

// replayTimeout is how long one step of a Replay may hold up its group.
const replayTimeout = 10 * time.Second

// Replay is a second evaluation of an alerting rule that may have run ahead of its senders, or of the rules that it reads.
// It waits for both as a recording rule does, and announces the firings that the first evaluation missed. It changes no active alert,
// and writes no samples.
type Replay struct {
	Done   int64         `json:"done"`
	Alerts []alert.Alert `json:"alerts,omitempty"` // as of Done
}

// replay takes the Replay of an evaluated task one step further. After an error the rule's next task tries again.
func (r *round) replay(ctx context.Context, t *task) {
	state := &t.result.State
	if state.Replay == nil || r.uptime.Down(r.now) {
		return
	}
	pace := &t.memory.replayPace
	span, _ := pace.Next(schedule.Situation{
		Grid: r.group.Grid, Done: state.Replay.Done, Inputs: min(t.Span.Last(), t.inputsUntil),
		Series: max(len(state.Replay.Alerts), len(state.Alerts)), Now: r.now, Uptime: r.uptime,
	})
	if span.N == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	span, err := r.cfg.Final(ctx, eval.Task{Rule: t.Rule, Span: span}, r.senders(t))
	if err != nil {
		return
	}
	again := eval.Task{Rule: t.Rule.InHindsight(), Span: span, Reserve: t.first.Reserve, MaxSamples: taskPoints}
	res, err := r.cfg.Alert(ctx, again, state.Replay.Alerts, nil)
	if err != nil {
		pace.Refused()
		return
	}
	span.N = res.Steps
	pace.Succeeded(span, 0)
	t.result.Replayed = res.Resolved
	state.Replay = &Replay{Done: span.Last(), Alerts: res.Active}
	if span.Last() == t.Span.Last() && covers(state.Alerts, res.Active) {
		state.Replay = nil
	}
}

// covers reports whether each replayed alert has a live one that fires no later from now on.
func covers(live, replayed []alert.Alert) bool {
	byLabels := make(map[uint64]alert.Alert, len(live))
	for _, a := range live {
		byLabels[a.Labels.Hash()] = a
	}
	return !slices.ContainsFunc(replayed, func(a alert.Alert) bool {
		twin, ok := byLabels[a.Labels.Hash()]
		return !ok || (twin.State() == alert.Pending && twin.ActiveAt > a.ActiveAt)
	})
}

// announceMissed adds the firings that a Replay has found, unless Alertmanagers have heard of that firing or a later one.
func (s *State) announceMissed(id uint64, replayed []alert.Alert, now int64) {
	firedUntil := map[uint64]int64{}
	for _, n := range s.Resolved {
		if n.Rule == id {
			firedUntil[n.Labels.Hash()] = n.ResolvedAt
		}
	}
	missed := slices.DeleteFunc(replayed, func(a alert.Alert) bool { return a.FiredAt <= firedUntil[a.Labels.Hash()] })
	for i := range missed {
		missed[i].NoticedAt = now
	}
	s.resolve(id, missed, now)
}
