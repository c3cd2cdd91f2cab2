package chain

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/wire"
)

const modelShards = 4

// modelShard is a shard at one position.
type modelShard struct {
	position cluster.Position
	files    []string
	grids    map[string]*cluster.Grid
	readyFor map[string]*cluster.Grid
	// whole has the generation under which the shard has all its series of a metric. It is saved as the inventory.
	whole map[string]uint64
}

// modelCluster has two metrics, each on two shards. A move takes one to the other two shards, so the two often swap.
type modelCluster struct {
	name, lineage string
	shards        []*modelShard
	grids         map[string]*cluster.Grid // the latest that each metric has, or is moving to
	steps         map[string][]func()      // what is left of its move
	drafts        [][]Draft                // by shard, oldest first
}

var modelMetrics = []string{"a", "b"}

// newModelCluster starts from a cut's grids, or from none.
func newModelCluster(name string, epoch uint32, grids []*cluster.Grid) *modelCluster {
	c := &modelCluster{name: name, lineage: "first", steps: map[string][]func(){}, drafts: make([][]Draft, modelShards)}
	c.grids = map[string]*cluster.Grid{"a": {Shards: []cluster.ShardID{0, 1}}, "b": {Shards: []cluster.ShardID{2, 3}}}
	for range modelShards {
		s := &modelShard{position: cluster.Position{Epoch: epoch}, grids: map[string]*cluster.Grid{}, readyFor: map[string]*cluster.Grid{}, whole: map[string]uint64{}}
		for _, g := range grids {
			c.grids[g.Metric] = g
			s.grids[g.Metric] = g
		}
		c.shards = append(c.shards, s)
	}
	for metric, g := range c.grids {
		for _, id := range g.Shards {
			c.shards[id].whole[metric] = g.Version.Generation
		}
	}
	return c
}

// move takes the next step of a metric's move.
func (c *modelCluster) move(metric string) {
	if len(c.steps[metric]) == 0 {
		c.planMove(metric)
	}
	c.steps[metric][0]()
	c.steps[metric] = c.steps[metric][1:]
}

func (c *modelCluster) planMove(metric string) {
	from := c.grids[metric]
	to := &cluster.Grid{Metric: metric, Shape: placement.Shape{Bands: 1, Rows: 2}}
	to.Version = cluster.GridVersion{Generation: from.Version.Generation + 1, Plan: cluster.Position{Epoch: c.shards[0].position.Epoch, Index: 1}}
	for _, id := range from.Shards {
		to.Shards = append(to.Shards, (id+2)%modelShards)
	}
	c.grids[metric] = to
	add := func(ids []cluster.ShardID, step func(*modelShard)) {
		for _, id := range ids {
			c.steps[metric] = append(c.steps[metric], func() { step(c.shards[id]) })
		}
	}
	add(to.Shards, func(s *modelShard) {
		s.readyFor[metric] = to
		s.whole[metric] = to.Version.Generation
	})
	add(from.Shards, func(s *modelShard) {
		s.grids[metric] = to
		delete(s.whole, metric)
	})
	add(to.Shards, func(s *modelShard) {
		s.grids[metric] = to
		delete(s.readyFor, metric)
	})
}

// checkpoint changes a shard's files as flushes, compaction, retention and deletions do. Names are few, so they come back.
func (c *modelCluster) checkpoint(id int, now int64, r *rand.Rand) {
	s := c.shards[id]
	s.position.Index++
	s.files = slices.DeleteFunc(s.files, func(string) bool { return r.IntN(4) == 0 })
	if name := fmt.Sprint("f", r.IntN(6)); !slices.Contains(s.files, name) {
		s.files = append(s.files, name)
	}
	d := Draft{Cluster: c.name, Content: func(ref Ref) io.Reader { return strings.NewReader(ref.Name) }}
	d.Checkpoint = Checkpoint{
		Position: s.position, Through: now, Inventory: wire.EncodeJSON(s.whole), Grids: sortedGrids(s.grids), ReadyFor: sortedGrids(s.readyFor),
		Lineage: c.lineage, Settings: cluster.Settings{Layout: placement.Layout{Shards: modelShards, Spread: 2}},
	}
	for _, name := range s.files {
		d.Objects = append(d.Objects, Ref{Name: name, Size: int64(len(name))})
	}
	c.drafts[id] = append(c.drafts[id], d)
}

func sortedGrids(byMetric map[string]*cluster.Grid) (grids []*cluster.Grid) {
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		grids = append(grids, byMetric[metric])
	}
	return grids
}
