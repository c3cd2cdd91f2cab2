package summary

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

// outranked gives every shard another warm replica, which gateways prefer for a leaf.
func (w *world) outranked(l *leaf.Leaf, state cluster.State) {
	rank := func(id cluster.ID) uint64 { return plan.AffinityOf(l).Rank(cluster.NodeHash(id)) }
	other := cluster.ID("other")
	for i := 0; rank(other) < rank("self"); i++ {
		other = cluster.ID("other" + strconv.Itoa(i))
	}
	m, both := *w.Map(), []cluster.ID{"self", other}
	m.Members, m.Shards = map[cluster.ID]cluster.Member{other: {State: state}}, nil
	for range w.shards {
		m.Shards = append(m.Shards, cluster.Shard{Warm: both, View: cluster.View{InSync: both}})
	}
	w.cluster.Store(&m)
}

func TestAStandbyPutsBackfillOffUntilItIsNeeded(t *testing.T) {
	l, window := sumOf(true, "service"), plan.Window{Step: step, Span: 20 * minute}
	for name, need := range map[string]func(w *world, id plan.ID){
		"the beat": func(w *world, _ plan.ID) { w.pass(standbyBeat, minute, nil) },
		"the other is down": func(w *world, _ plan.ID) {
			w.outranked(l, cluster.Down)
			w.pass(pollEvery, pollEvery, nil)
		},
		"the other is about to stop": func(w *world, _ plan.ID) {
			require.Empty(w, w.Relieve(nil))
			w.settle()
			require.Equal(w, []cluster.ShardID{0}, w.Relieve(nil))
		},
		"reads keep coming": func(w *world, id plan.ID) {
			w.pass(callsInARow*10*second, 10*second, func() { w.read(id, l, w.last(minute, step)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, Config{})
			w.fleet(eagerSeries, 2*minute)
			w.outranked(l, cluster.Up)
			w.settle()
			id := w.add(l, window)
			w.settle()
			require.False(t, w.read(id, l, w.last(20*minute, step)).whole())
			w.pass(10*second, pollEvery, nil)
			require.False(t, w.read(id, l, w.last(20*minute, step)).whole(), "one stray read started the backfill")
			require.True(t, w.parts()[0].idle(w.now()))
			require.True(t, w.AllHoldings()[0].Serving, "the planner would wait for it")

			need(w, id)
			w.served(id, l, w.last(20*minute, step))
		})
	}
}

func TestAShardThatOpensPutsNothingOff(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(eagerSeries, 2*minute)
	w.outranked(l, cluster.Up)
	id := w.add(l, anHour())
	w.settle()
	require.Equal(t, []cluster.ShardID{0}, w.Warm())
	w.served(id, l, w.last(hour, step))
}

func TestAStoppingPeerWaitsOnlyForWhatItHas(t *testing.T) {
	for name, putOff := range map[string]bool{"the backfill was put off": true, "the shard has just opened": false} {
		t.Run(name, func(t *testing.T) {
			l := sumOf(true)
			node := func(backfill time.Duration) *world {
				w := newWorld(t, 1, Config{BackfillLimit: func() time.Duration { return backfill }})
				w.fleet(eagerSeries, 2*minute)
				w.outranked(l, cluster.Up)
				if putOff {
					w.settle()
				}
				w.add(l, plan.Window{Step: step, Span: 20 * minute})
				w.settle()
				return w
			}
			staying, cold, warm := node(0), node(0), node(time.Hour)
			warm.pass(standbyBeat, minute, nil)
			require.Equal(t, []cluster.ShardID{0}, staying.Relieve(cold.Lacks(nil)))
			require.Empty(t, staying.Relieve(warm.Lacks(nil)))
		})
	}
}

func TestAStoppingPeerHurriesOnlyItsOwnShards(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(eagerSeries, 2*minute)
	w.outranked(l, cluster.Up)
	w.settle()
	w.add(l, anHour())
	w.settle()
	w.Relieve(Lacks{1: nil})
	require.True(t, w.parts()[0].putsOff())
}

// After a flood a node has many such summaries, and a peer that has just restarted needs minutes for them.
func TestAStoppingNodeWaitsForNoSummaryThatNobodyReads(t *testing.T) {
	stopping := newWorld(t, 1, Config{})
	restarted := newWorld(t, 1, Config{BackfillLimit: func() time.Duration { return 0 }})
	var id plan.ID
	for _, w := range []*world{stopping, restarted} {
		w.fleet(2, 10*minute)
		id = w.add(sumOf(true), anHour())
		w.pass(3*minute, minute, nil)
	}
	require.NotEmpty(t, restarted.Relieve(stopping.Lacks(map[plan.ID]bool{id: true})))
	require.Empty(t, restarted.Relieve(stopping.Lacks(nil)))
}

func TestAReturningReplicaWarmsAsRepairOnceItIsInSync(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(eagerSeries, 2*minute)
	w.outranked(l, cluster.Up)
	id := w.add(l, plan.Window{Step: step, Span: 20 * minute})
	edit := func(change func(*cluster.Shard)) {
		m := w.Map().Clone()
		change(&m.Shards[0])
		w.cluster.Store(m)
		w.settle()
	}
	both := w.Map().Shards[0].Warm
	edit(func(s *cluster.Shard) { s.Warm = both[1:] })
	edit(func(s *cluster.Shard) { s.Warm, s.Cold, s.View.InSync = both, both[:1], both[1:] })
	require.Empty(t, w.Warm(), "it is catching up")
	require.Empty(t, w.parts())

	edit(func(s *cluster.Shard) { s.View.InSync = both })
	w.served(id, l, w.last(20*minute, step))
	warmUp := job{feed: w.parts()[0].feed}
	require.Equal(t, sched.Repair, warmUp.class())

	edit(func(s *cluster.Shard) { s.View.InSync = both[:1] })
	require.Equal(t, sched.WarmUp, warmUp.class(), "queries wait for it once the other has gone")
}
