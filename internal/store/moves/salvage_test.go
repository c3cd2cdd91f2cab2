package moves_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// copyOf returns a shard's present state in another store.
func copyOf(t *testing.T, sh *storetest.Shard) *storetest.Shard {
	sh.Flush()
	e, err := sh.Export()
	require.NoError(t, err)
	defer e.Close()
	other := storetest.Open(t, storetest.NewStore(t), sh.ID)
	im, err := other.Store.Import(sh.ID, false)
	require.NoError(t, err)
	defer im.Close()
	require.NoError(t, im.Fetch(t.Context(), e.Listing, e.Serve))
	other.Shard, err = im.Commit()
	require.NoError(t, err)
	return other
}

// salvage runs all shards' drivers in a random order, with some failovers, until nothing is left to do.
func (c *moving) salvage(rng *rand.Rand, between func()) {
	drivers := map[cluster.ShardID]*widen.Driver{}
	isBusy := func(sh *storetest.Shard) bool {
		s := sh.Moves()
		return len(s.Moves())+len(s.Salvaging())+len(s.Salvages(sh.ID, c.directory)) > 0
	}
	for now := time.Duration(0); slices.ContainsFunc(c.shards, isBusy); now += time.Second {
		require.Less(c.t, now, time.Hour, "the salvage does not end")
		sh := c.shards[rng.IntN(len(c.shards))]
		if drivers[sh.ID] == nil || rng.IntN(40) == 0 {
			sh.Reopen()
			drivers[sh.ID] = widen.NewDriver(sh.ID)
		}
		c.adopt(sh.ID)
		for _, call := range drivers[sh.ID].Calls(sh.Moves(), c.directory, now) {
			between()
			c.adopt(call.Shard)
			var result widen.Result
			if call.Action != widen.Copy || rng.IntN(10) > 0 {
				result = c.serve(call)
			}
			drivers[sh.ID].Done(call, result)
		}
	}
}

func (c *moving) adopt(id cluster.ShardID) {
	for _, e := range c.shards[id].Moves().Salvages(id, c.directory) {
		c.step(id, e)
	}
}

// The first sources go back to before their Release, and each other shard to any step of up to three moves, or not at all.
func TestAMetricIsSalvagedFromTheShardsThatItHasLeft(t *testing.T) {
	const metric = "size"
	for seed := range max(*seeds, suite.Size[uint64](4, 24)) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			rng, c := rand.New(rand.NewPCG(seed, 3)), newMoving(t)
			requests := storetest.RandomReplicas(rng, storetest.Scrapes{
				Replicas: [][]string{{"a", "b"}, {""}}[seed%2], Targets: 8, Start: hoursAgo(5), Interval: 60_000, Count: 60, FaultOneIn: 40,
			})
			later := requests[len(requests)/2:]
			for _, r := range requests[:len(requests)/2] {
				c.send(r)
			}
			for instance := range 8 {
				lset, at := ofInstance(metric, 100+instance), hoursAgo(1)
				c.write(lset, func(b *batch.Builder) {
					b.Float(b.Define(lset), at, 1)
					b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records(nil).Append(exemplar.Exemplar{T: at}, 0)})
				})
			}

			old := map[cluster.ShardID]*storetest.Shard{}
			sources := c.directory.Route(cluster.Whole(metric)).Shards
			for _, sh := range c.shards {
				if slices.Contains(sources, sh.ID) || rng.IntN(3) > 0 {
					old[sh.ID] = copyOf(t, sh)
				}
			}
			c.between = func(widen.Call) {
				sh := c.shards[rng.IntN(len(c.shards))]
				if hasLeft := slices.Contains(sources, sh.ID) && sh.Moves().GridOf(metric) != nil; !hasLeft && rng.IntN(15) == 0 {
					old[sh.ID] = copyOf(t, sh)
				}
			}
			for range 1 + seed%3 {
				require.True(t, c.drive(c.plan(metric)))
			}
			for id, sh := range old {
				c.shards[id] = sh
			}

			grid := c.directory.GridOf(metric)
			refusesWrites := func(id cluster.ShardID) bool {
				return c.shards[id].Moves().AdmitDefine(metric, c.directory.Route(nil).Pins(id)).Verdict != widen.Proceed
			}
			c.salvage(rng, func() {
				if len(later) > 0 && !slices.ContainsFunc(grid.Shards, refusesWrites) {
					c.send(later[0])
					later = later[1:]
				}
			})
			c.requireSame()
			c.free()
			c.requireSame()
			c.between = func(widen.Call) {}
			require.True(t, c.drive(c.plan(metric)))
			c.requireSame()
		})
	}
}

// A second loss takes the shards back to the start of a salvage. Only a series' own shard has a receipt for its deletion.
func TestKeepersRepeatDeletionsOnlyOnTheSeriesOfOtherCells(t *testing.T) {
	const metric, instances = "size", 40
	c, at := newMoving(t), hoursAgo(1)
	writeAll := func(at int64) {
		for instance := range instances {
			lset := ofInstance(metric, instance)
			c.write(lset, func(b *batch.Builder) {
				b.Float(b.Define(lset), at, 1)
				b.Exemplars(exemplar.Series{Labels: lset, Records: exemplar.Records(nil).Append(exemplar.Exemplar{T: at}, 0)})
			})
		}
	}
	writeAll(at - 1)
	writeAll(at)
	old := map[cluster.ShardID]*storetest.Shard{}
	for _, sh := range c.shards {
		old[sh.ID] = copyOf(t, sh)
	}
	first := c.directory.Route(cluster.Whole(metric)).Shards
	require.True(t, c.drive(c.plan(metric)))
	between := c.directory.GridOf(metric)
	isUsed := func(id cluster.ShardID) bool {
		return slices.Contains(first, id) || slices.Contains(between.Shards, id)
	}
	third := slices.DeleteFunc(c.directory.Route(nil).Shards, isUsed)[:1]
	back, err := widen.PlanOf(c.directory, metric, between.Shape, slices.Concat(first[:1], third, first[1:]))
	require.NoError(t, err)
	require.True(t, c.step(back.Move.Coordinator(), back).OK)
	require.True(t, c.drive(c.shards[back.Move.Coordinator()].Moves().Moves()[0]))
	for id, sh := range old {
		c.shards[id] = sh
		c.adopt(id)
	}

	d := batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole(metric)}, MinT: at, MaxT: at + 1}
	c.twin.Entry(d.Append(nil))
	for instance := range instances {
		lset, one := ofInstance(metric, instance), d
		one.Selectors = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", lset.Get("instance"))}}
		own, _ := c.directory.ShardOf(lset)
		c.shards[own].Entry(one.Append(nil))
	}
	writeAll(at + 1) // after the deletion, and in its range
	d.Pins = c.directory.Route(nil).Pins(first[0])
	for _, sh := range c.shards {
		for _, entry := range d.Predated(sh.ID, sh.Moves(), c.directory, false) {
			sh.Entry(entry)
		}
	}
	c.salvage(rand.New(rand.NewPCG(1, 1)), func() {})
	c.requireSame()
}

// The old shards are keepers when the deletion comes, and the members lose their copies only afterwards.
func TestAKeeperGivesOutNothingThatWasDeletedWhileItKeptIt(t *testing.T) {
	const metric = "size"
	c, at := newMoving(t), hoursAgo(1)
	for instance := range 20 {
		c.append(ofInstance(metric, instance), at-1)
		c.append(ofInstance(metric, instance), at)
	}
	old := map[cluster.ShardID]*storetest.Shard{}
	for _, sh := range c.shards {
		old[sh.ID] = copyOf(t, sh)
	}
	move := c.plan(metric)
	require.True(t, c.drive(move))
	for _, id := range move.Sources {
		c.shards[id] = old[id]
		c.adopt(id)
	}

	d := batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole(metric)}, MinT: at, MaxT: at, AlsoFormer: true}
	c.twin.Entry(d.Append(nil))
	route := widen.RouteOfDeletion(c.directory, d.Selectors)
	for _, id := range route.Shards {
		d.Pins = route.Pins(id)
		stamped := batch.Stamp{Fence: c.shards[id].Fence()}.Append(nil, d.Append(nil))
		require.Equal(t, widen.Proceed, c.shards[id].Entry(stamped).Verdict)
	}
	for _, id := range move.To.Shards {
		c.shards[id] = old[id]
	}
	c.salvage(rand.New(rand.NewPCG(1, 1)), func() {})
	c.requireSame()
}
