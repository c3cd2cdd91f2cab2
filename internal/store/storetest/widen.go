package storetest

import (
	"errors"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
)

// A Mover moves metrics between shards that have no replicas.
type Mover struct {
	Shard     func(cluster.ShardID) *Shard
	Directory cluster.Directory // after the last move
	// Before, if set, is told of each call of a move's driver before it is made.
	Before func(widen.Call)
}

// Widen takes a metric to a grid on some shards that do not hold it.
func (m *Mover) Widen(metric string, shape placement.Shape, targets []cluster.ShardID) {
	tb := m.Shard(targets[0]).tb
	plan, err := widen.PlanOf(m.Directory, metric, shape, targets)
	check(tb, err)
	coordinator := m.Shard(plan.Move.Coordinator())
	coordinator.Entry(batch.Step(plan))
	driver := widen.NewDriver(coordinator.ID)
	for {
		calls := driver.Calls(coordinator.Moves(), m.Directory, 0)
		if len(calls) == 0 {
			break
		}
		for _, call := range calls {
			if m.Before != nil {
				m.Before(call)
			}
			driver.Done(call, m.serve(call))
		}
	}
	m.Directory = m.Directory.Learn(coordinator.Moves().Grids())
	g := m.Directory.GridOf(metric)
	if g == nil || g.Version.Generation <= plan.Move.From.Generation {
		tb.Fatal("the move was cancelled")
		return
	}
	for _, id := range targets {
		target := m.Shard(id)
		if target.pins == nil {
			target.pins = map[string]cluster.Pin{}
		}
		target.pins[metric] = cluster.Pin{Metric: metric, Version: g.Version, Member: true}
	}
}

func (m *Mover) serve(call widen.Call) widen.Result {
	shard := m.Shard(call.Shard)
	switch call.Action {
	case widen.Warm:
		return widen.Result{OK: true}
	case widen.Append:
		return shard.Entry(batch.Step(call.Entry)).Step
	}
	slice, err := shard.NextSlice(call.Entry.Metric, call.Entry.From)
	check(shard.tb, err)
	load, ok := slice.NextLoad(call, slice.Before)
	if !ok {
		return widen.Result{}
	}
	cell := slices.Index(call.Move.To.Shards, call.Target)
	samples, err := slice.Copy(load.To, call.Move.To.Shape, []int{cell}, func([][]byte) error { return errors.New("the slice is too large for a test") })
	check(shard.tb, err)
	load.Samples = samples[0]
	return m.Shard(call.Target).Entry(batch.Step(load)).Step
}
