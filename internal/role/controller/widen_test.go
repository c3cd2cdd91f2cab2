package controller_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
)

// A node that hands a shard back to its first replica answers NotPrimary until the map names the other.
func TestAMoveBeginsThoughItsFirstShardIsChangingItsPrimary(t *testing.T) {
	t.Parallel()
	var plans atomic.Int32
	f := newFleet(t, 1, 0, func(f *fleet) { f.config.ExpectNodes = 1 })
	node := f.newProcess("n0", cluster.Node)
	node.hooks.Capacity = func() cluster.Capacity { return cluster.Capacity{MaxSeries: 1e6, FreeBytes: 1 << 30} }
	node.hooks.Loads = func() map[cluster.ShardID]int64 { return map[cluster.ShardID]int64{0: 100} }
	node.server.Handle(controlapi.CensusMethod, func(context.Context, []byte) ([]byte, error) {
		return controlapi.Encode(policy.Census{Sources: []policy.Source{{Job: 1, Series: 100}}, LargestPart: 25}, nil), nil
	})
	node.server.Handle(batch.WriteMethod, func(context.Context, []byte) ([]byte, error) {
		if plans.Add(1) == 1 {
			return batch.Reply{{Status: batch.NotPrimary}}.Append(nil), nil
		}
		return batch.Reply{{Status: batch.Committed, Result: batch.Result{Step: widen.Result{OK: true}}}}.Append(nil), nil
	})
	f.members = append(f.members, node)
	f.start(node)
	f.replicate(node)

	var err error
	f.until("the controller sends the plan", func() bool {
		if node.Map() == nil || !node.Connected() {
			return false
		}
		_, err = node.Widen(t.Context(), controlapi.Widen{Metric: "m"})
		if lacksLeader(err) { // A stall of the machine has cut the command off. A new leader knows nothing of its move.
			f.kill(f.controllers...)
			plans.Store(0)
			f.start(f.controllers...)
			f.leader()
			return false
		}
		return plans.Load() > 0 || fault.KindOf(err) != fault.KindRefused
	})
	require.NoError(t, err)
	require.EqualValues(t, 2, plans.Load())
}
