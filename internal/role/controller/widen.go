package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const (
	// censusTimeout allows for a shard with millions of series.
	censusTimeout = 30 * time.Second
	// stepTimeout outlasts a failover. A primary that is paused gives no reply, so one try takes at most tryTimeout.
	stepTimeout, tryTimeout = 20 * time.Second, 3 * time.Second
	stepRetry               = 100 * time.Millisecond
)

// keepWidening starts the moves that the policy asks for.
func (t *term) keepWidening() {
	for pulse.Sleep(t.ctx, time.Second) {
		var (
			fleet *policy.Fleet
			need  policy.Need
			due   bool
		)
		t.do(func(l *leader.Leader, now time.Time) { fleet, need, due = l.ReviewMetrics(now) })
		if !due {
			continue
		}
		if _, err := t.startMove(t.ctx, fleet, need); err != nil {
			t.cfg.Logger.Warn("cannot widen a metric", "metric", need.Metric, "why", need.Why, "err", err)
		}
	}
}

// widen serves an operator's command. It returns once the move has begun.
func (t *term) widen(ctx context.Context, req controlapi.Widen, _ []byte) (move controlapi.MetricMove, _ []byte, err error) {
	if req.Cancel {
		move, err = t.cancelMove(ctx, req.Metric, req.Confirm)
		return move, nil, err
	}
	var fleet *policy.Fleet
	t.do(func(l *leader.Leader, now time.Time) { fleet, err = l.ClaimWidening(now, req.Metric) })
	if err != nil {
		return move, nil, err
	}
	move, err = t.startMove(ctx, fleet, policy.Ordered(fleet, req.Metric, req.Shards))
	return move, nil, err
}

// startMove ends the leader's claim.
func (t *term) startMove(ctx context.Context, fleet *policy.Fleet, need policy.Need) (_ controlapi.MetricMove, err error) {
	var begun *controlapi.MetricMove
	var copies policy.Copies
	defer func() {
		t.do(func(l *leader.Leader, now time.Time) { l.Widened(now, need.Metric, begun, copies, err) })
	}()
	census, err := t.takeCensus(ctx, fleet, need.Metric)
	if err != nil {
		return controlapi.MetricMove{}, err
	}
	plan, err := policy.Propose(fleet, assign.RoomOf(fleet.Map, fleet.Capacities, fleet.Arriving), need, census)
	if err != nil {
		return controlapi.MetricMove{}, err
	}
	move := controlapi.MetricMove{
		Metric: need.Metric, Generation: plan.Move.From.Generation + 1, Coordinator: plan.Move.Coordinator(),
		FromShards: len(plan.Move.Sources), ToShards: len(plan.Move.To.Shards),
	}
	plan.Move.Retries = fleet.Map.Level() >= level.Grown
	on, isRepeat, err := t.sendStep(ctx, move.Coordinator, plan)
	if err == nil && !on && !isRepeat { // A repeat may have met the move that its first try began.
		return move, fault.Refused("the shards of %q are in another move, or have just ended one; try again in a few seconds", need.Metric)
	}
	copies = policy.CopiesOf(plan.Move.To, census)
	begun = &move // also after an error, since the entry may commit all the same
	if err == nil {
		t.metrics.widenings.Inc()
		t.cfg.Logger.Info("widening a metric", "metric", need.Metric, "why", need.Why, "from_shards", move.FromShards, "to_shards", move.ToShards)
	}
	return move, err
}

func (t *term) cancelMove(ctx context.Context, metric string, orSalvage bool) (move controlapi.MetricMove, err error) {
	t.do(func(l *leader.Leader, now time.Time) { move, err = l.MoveOf(now, metric) })
	if orSalvage && fault.KindOf(err) == fault.KindInvalid {
		return t.cancelSalvage(ctx, metric, err)
	}
	if err != nil {
		return move, err
	}
	version := widen.Version{Generation: move.Generation, Plan: move.Plan}
	on, _, err := t.sendStep(ctx, move.Coordinator, widen.Entry{Step: widen.Cancel, Metric: metric, Version: version})
	if err != nil {
		return move, err
	}
	// A coordinator also forgets a move that has finished. The nodes report its grid before they stop reporting the move.
	isOver := func(l *leader.Leader, now time.Time) bool {
		_, err := l.MoveOf(now, metric)
		return fault.KindOf(err) == fault.KindInvalid
	}
	if !on {
		err = t.await(ctx, isOver)
	}
	if g := t.Map().Directory().GridOf(metric); on || (g != nil && g.Version == version) {
		return move, fault.Invalid("it is too late to cancel: %q has switched to its new shards, or is about to", metric)
	}
	return move, err
}

// cancelSalvage lets a metric's shards go on without the history that they have yet to get after a loss. If they lack none, it returns notMoving.
func (t *term) cancelSalvage(ctx context.Context, metric string, notMoving error) (controlapi.MetricMove, error) {
	m := t.Map()
	grid := m.Directory().GridOf(metric)
	if grid == nil {
		return controlapi.MetricMove{}, notMoving
	}
	for _, id := range grid.Shards {
		wasGathering, _, err := t.sendStep(ctx, id, widen.Entry{Step: widen.Gathered, Metric: metric, Version: grid.Version})
		if err != nil {
			return controlapi.MetricMove{}, err
		}
		if wasGathering {
			t.cfg.Logger.Warn("a shard goes on without some of a metric's history, as an operator has asked", "metric", metric, "shard", id)
			notMoving = nil
		}
	}
	return controlapi.MetricMove{Metric: metric, Generation: grid.Version.Generation, FromShards: len(grid.Shards), ToShards: len(grid.Shards)}, notMoving
}

// takeCensus asks the primaries of a metric's shards.
func (t *term) takeCensus(ctx context.Context, fleet *policy.Fleet, metric string) (total policy.Census, _ error) {
	m := fleet.Map
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	byNode := map[cluster.ID][]cluster.ShardID{}
	for _, id := range m.ShardsFor(cluster.Whole(metric)) {
		primary := m.Shards[id].View.Primary
		byNode[primary] = append(byNode[primary], id)
	}
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	for node, shards := range byNode {
		calls.Go(func() error {
			msg := controlapi.Encode(controlapi.WantCensus{Metric: metric, Shards: shards}, nil)
			census, _, err := controlapi.Call[policy.Census](ctx, t.cfg.Pool, m.Members[node].Address, controlapi.CensusMethod, msg)
			if err != nil {
				return fault.Refused("node %q did not count the metric's series: %v", node, err)
			}
			if census.Memory == 0 {
				census.Memory = fleet.Capacities[node].MemoryOf(census.Series())
			}
			mu.Lock()
			defer mu.Unlock()
			total = total.Plus(census)
			return nil
		})
	}
	err := calls.Wait()
	return total, err
}

// sendStep logs a step on a shard, whichever node leads it meanwhile. It reports whether the move is on afterwards, and whether an
// earlier try may have logged the step too.
func (t *term) sendStep(ctx context.Context, shard cluster.ShardID, step widen.Entry) (on, isRepeat bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		on, err := t.tryStep(ctx, shard, step)
		if err == nil {
			return on, isRepeat, nil
		}
		isRepeat = true
		if !pulse.Sleep(ctx, stepRetry) || t.ctx.Err() != nil {
			return false, true, fault.Refused("shard %d may not have taken the step: %v; see `tidemark status`, and try again", shard, err)
		}
	}
}

func (t *term) tryStep(ctx context.Context, shard cluster.ShardID, step widen.Entry) (on bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	m := t.Map()
	primary := m.Members[m.Shards[shard].View.Primary]
	frame := batch.Frame{{Shard: shard, Data: batch.Step(step)}}
	data, err := t.cfg.Pool.Call(ctx, primary.Address, batch.WriteMethod, frame.Append(nil))
	if err != nil {
		return false, err
	}
	var reply batch.Reply
	if err := reply.Decode(data); err != nil {
		return false, err
	}
	if len(reply) != 1 || reply[0].Status != batch.Committed {
		return false, fmt.Errorf("node %q has not committed it", primary.ID)
	}
	return reply[0].Result.Step.OK, nil
}
