package summary

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// among returns a division whose first three keepers are replicas.
func among(number uint64, ids ...cluster.ID) *cluster.Division {
	d := &cluster.Division{Number: number}
	for i, id := range ids {
		d.Keepers = append(d.Keepers, cluster.Keeper{ID: id, Replica: i < 3})
	}
	return d
}

// divide gives the first shard a division and a handover, either of which may be nil.
func (w *world) divide(division, handover *cluster.Division) {
	m := w.Map().Clone()
	m.Shards[0].Division = division
	m.Shards[0].Handover = handover
	w.cluster.Store(m)
}

func manyExpressions(w *world) map[plan.ID]*leaf.Leaf {
	leaves := map[plan.ID]*leaf.Leaf{}
	for i := range int64(24) {
		l := *sumOf(true, "service")
		l.Series, l.Reach = fmt.Sprintf("rate(_[%ds])", 40+i), (40+i)*second
		made := leaf.New(l)
		leaves[w.add(made, plan.Window{Step: step, Span: 10 * minute})] = made
	}
	return leaves
}

// requireOnly demands right answers from the summaries that this node keeps on the first shard, and none from the others.
// Those would pass for summaries with no series there.
func requireOnly(w *world, leaves map[plan.ID]*leaf.Leaf) (kept int) {
	w.Helper()
	for id, l := range leaves {
		a := w.read(id, l, w.last(10*minute, step))
		require.NoError(w, w.compare(a))
		isKept := w.Map().Shards[0].Keeps("self", plan.AffinityOf(l))
		require.Equal(w, isKept, a.attests[0].Status == shardapi.OK, l)
		require.Equal(w, shardapi.OK, a.attests[1].Status, "the other shard is not divided")
		if isKept {
			kept++
		}
	}
	for _, h := range w.AllHoldings() {
		require.True(w, h.Serving, "the planner would wait for it")
	}
	return kept
}

func TestANodeKeepsItsAllotmentThroughHandovers(t *testing.T) {
	w := newWorld(t, 2, Config{})
	born := 0
	bear := func() {
		for range 6 {
			born++
			w.fill(named("m", "service", fmt.Sprint(born%3), "instance", fmt.Sprint(born)), w.now()-12*minute, func(i int64) float64 { return float64(i * int64(born)) })
		}
	}
	bear()
	first, next := among(1, "a", "b", "c", "self", "d"), among(2, "self", "e", "f")
	w.divide(first, nil)
	leaves := manyExpressions(w)
	instants := w.add(sumOf(true), plan.Window{})
	w.settle()
	before := requireOnly(w, leaves)
	require.Positive(t, before)
	require.Less(t, before, len(leaves)/2)
	require.Equal(t, []cluster.ShardID{0, 1}, w.Warm())
	w.served(instants, sumOf(true), leaf.Instant(w.now()))
	bear()
	w.settle()
	requireOnly(w, leaves)

	w.divide(first, next)
	w.tick(t.Context())
	require.Empty(t, w.TakenOver())
	require.Equal(t, []cluster.ShardID{1}, w.Relieve(nil), "a peer must not stop yet")
	for id, l := range leaves {
		a := w.read(id, l, w.last(10*minute, step))
		require.Equal(t, first.Gives("self", plan.AffinityOf(l)), a.whole(), l)
	}
	bear()
	w.settle()
	require.Equal(t, map[cluster.ShardID]uint64{0: 2}, w.TakenOver())
	both := requireOnly(w, leaves)
	require.Greater(t, both, before)

	w.divide(next, nil)
	w.tick(t.Context())
	require.Less(t, requireOnly(w, leaves), both)

	held := w.Bytes()
	w.divide(among(3, "e", "f"), nil)
	w.settle()
	require.Zero(t, requireOnly(w, leaves))
	require.Less(t, w.Bytes(), held)

	w.divide(nil, nil)
	w.settle()
	require.Equal(t, len(leaves), requireOnly(w, leaves))
}

func TestAHolderWithNoAllotmentIsNotWarm(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fleet(20, 2*minute)
	manyExpressions(w)
	w.divide(among(1, "a", "b"), nil)
	w.settle()
	require.Empty(t, w.Warm())
	w.divide(among(1, "a", "b"), among(2, "a", "b", "self"))
	w.tick(t.Context())
	require.Empty(t, w.Warm())
	w.settle()
	require.Equal(t, []cluster.ShardID{0}, w.Warm())
}
