package leader

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
)

// The shards move a metric by themselves (see package widen). The leader only starts a move, and publishes the grids that nodes report.

// widening is what this term knows of moves.
type widening struct {
	heard    []*cluster.Grid // and not yet in the map
	pacer    policy.Pacer
	started  map[string]controlapi.MetricMove // by metric: the last that this term has started or heard of
	claimed  bool                             // the caller is about to start one
	outgrown []policy.Need
}

// noteGrids has a new grid published at once, so that few gateways need a redirect.
func (l *Leader) noteGrids(grids []*cluster.Grid) {
	if m := l.state.Map; m != nil && slices.ContainsFunc(grids, m.Directory().Lacks) {
		l.widening.heard = cluster.NewDirectory(m.Layout).Learn(l.widening.heard).Learn(grids).Grids()
		l.effects.Round = true
	}
}

// publishGrids edits the draft of a map. Nodes repeat a grid until their own map has it, so none is lost with a draft.
func (l *Leader) publishGrids(m *cluster.Map) {
	m.Grids = m.Directory().Learn(l.widening.heard).Grids()
	l.widening.heard = nil
}

// metricMoves returns the moves under way, by metric.
func (l *Leader) metricMoves(now time.Time) (moves []controlapi.MetricMove) {
	for _, s := range l.sessions {
		if s.fresh(now) {
			moves = append(moves, s.moves...)
		}
	}
	slices.SortFunc(moves, func(a, b controlapi.MetricMove) int {
		return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(b.Generation, a.Generation), b.Plan.Compare(a.Plan), cmp.Compare(b.Waiting, a.Waiting))
	})
	var merged []controlapi.MetricMove
	for _, move := range moves {
		if len(merged) == 0 || merged[len(merged)-1].Metric != move.Metric {
			merged = append(merged, move)
		}
		// Any node may know what a move waits for, but only the coordinator's knows the phase.
		if first := &merged[len(merged)-1]; move.Phase != "" && move.Plan == first.Plan {
			first.Phase = move.Phase
			first.Postponed = move.Postponed
		}
	}
	return merged
}

// followMoves tells the pacer what the nodes report.
func (l *Leader) followMoves(now time.Time) {
	w := &l.widening
	for _, move := range l.metricMoves(now) {
		w.started[move.Metric] = move
		w.pacer.Began(l.Clock(now), move.Metric, move.Generation)
	}
	w.pacer.Observe(l.Clock(now), l.state.Map.Directory())
}

// wideningFleet returns nil until this term has had the nodes' reports. The result needs no Leader.
func (l *Leader) wideningFleet(now time.Time) *policy.Fleet {
	m := l.state.Map
	if m == nil || l.loads == nil || !l.hearing.settled || now.Sub(l.began) <= loadsKnownAfter {
		return nil
	}
	l.followMoves(now)
	f := &policy.Fleet{Map: m, Efforts: map[cluster.ID]cluster.Effort{}, Capacities: l.capacities(), Arriving: l.widening.pacer.Arriving()}
	for _, series := range l.loads {
		f.Loads = append(f.Loads, max(series, 0))
	}
	for id, s := range l.sessions {
		if !s.fresh(now) {
			continue
		}
		f.Parts = append(f.Parts, s.parts...)
		if s.effort != nil {
			f.Efforts[id] = *s.effort
		}
	}
	return f
}

// ReviewMetrics should be called every second. It returns the metric to widen now, if Config.AutoWiden is set and there is one.
// The caller must then call Widened.
func (l *Leader) ReviewMetrics(now time.Time) (*policy.Fleet, policy.Need, bool) {
	w := &l.widening
	f := l.wideningFleet(now)
	if f == nil {
		return nil, policy.Need{}, false
	}
	w.outgrown = policy.Outgrown(f)
	need, due := w.pacer.Next(l.Clock(now), w.outgrown, f.Nodes())
	if !due || !l.cfg.AutoWiden || w.claimed {
		return nil, policy.Need{}, false
	}
	w.claimed = true
	return f, need, true
}

// ClaimWidening is ReviewMetrics for an operator's command. Without an error, the caller must call Widened.
func (l *Leader) ClaimWidening(now time.Time, metric string) (*policy.Fleet, error) {
	w := &l.widening
	f := l.wideningFleet(now)
	if f == nil {
		return nil, fault.Refused("the controller has yet to hear from the nodes; try again in a few seconds")
	}
	moving := w.pacer.Moving()
	busy := !w.pacer.Allows(metric, f.Nodes())
	switch {
	case slices.Contains(moving, metric):
		return nil, fault.Refused("%q is being widened already; try again when that is done", metric)
	case busy && len(moving) > 0:
		return nil, fault.Refused("%q is being widened, and no further metric can move meanwhile; try again when that is done", moving[0])
	case busy, w.claimed:
		return nil, fault.Refused("another metric's move is about to begin, or has just ended; try again in a few seconds")
	}
	w.claimed = true
	return f, nil
}

// Widened ends a claim, with the move that may have begun, or else with why none has.
func (l *Leader) Widened(now time.Time, metric string, move *controlapi.MetricMove, copies policy.Copies, err error) {
	w := &l.widening
	w.claimed = false
	if move != nil {
		w.started[metric] = *move
		w.pacer.Planned(l.Clock(now), metric, move.Generation, copies)
	} else if fault.KindOf(err) != fault.KindInvalid || slices.ContainsFunc(w.outgrown, func(n policy.Need) bool { return n.Metric == metric }) {
		w.pacer.Failed(l.Clock(now), metric, err.Error())
	}
}

// MoveOf returns a metric's move, as the nodes report it.
func (l *Leader) MoveOf(now time.Time, metric string) (controlapi.MetricMove, error) {
	for _, move := range l.metricMoves(now) {
		if move.Metric == metric {
			return move, nil
		}
	}
	if slices.Contains(l.widening.pacer.Moving(), metric) {
		return controlapi.MetricMove{}, fault.Refused("the move of %q has only just begun or ended; try again in a second", metric)
	}
	return controlapi.MetricMove{}, fault.Invalid("%q is not being widened", metric)
}

func (l *Leader) describeWidening(now time.Time, st *controlapi.Widening) {
	w := &l.widening
	st.Automatic = l.cfg.AutoWiden
	st.Moves = l.metricMoves(now)
	for _, metric := range w.pacer.Moving() { // The reports may lag.
		reported := slices.ContainsFunc(st.Moves, func(move controlapi.MetricMove) bool { return move.Metric == metric })
		g := l.state.Map.Directory().GridOf(metric)
		switched := g != nil && g.Version.Generation >= w.started[metric].Generation
		if !reported && !switched {
			st.Moves = append(st.Moves, w.started[metric])
		}
	}
	for _, need := range w.outgrown {
		st.Outgrown = append(st.Outgrown, controlapi.OutgrownMetric{Metric: need.Metric, Why: need.Why, Failure: w.pacer.Failure(need.Metric)})
	}
}
