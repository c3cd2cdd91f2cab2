package widen

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// A Version names one placement of a metric, and the move that leads to it. The zero value is the cluster's layout.
type Version struct {
	Generation uint64           // counts the metric's moves. At most one move to each generation is decided.
	Plan       cluster.Position // in the coordinator's log. It tells the decided move from cancelled ones.
}

// A Grid says where a widened metric's series lie. It is never modified.
type Grid struct {
	Metric  string
	Version Version
	Shape   placement.Shape
	Shards  []cluster.ShardID // by cell
}

func (g *Grid) validate() error {
	if g.Metric == "" {
		return errors.New("a grid must name its metric")
	}
	if err := g.Shape.Validate(); err != nil {
		return err
	}
	if len(g.Shards) != g.Shape.Cells() {
		return fmt.Errorf("a grid of %d cells cannot lie on %d shards", g.Shape.Cells(), len(g.Shards))
	}
	if hasDuplicates(g.Shards) {
		return errors.New("a grid has a shard twice")
	}
	return nil
}

func (g *Grid) appendShards(dst []cluster.ShardID, cells []int) []cluster.ShardID {
	for _, cell := range cells {
		dst = append(dst, g.Shards[cell])
	}
	return dst
}

// versionOf takes nil for the cluster's layout.
func versionOf(g *Grid) Version {
	if g == nil {
		return Version{}
	}
	return g.Version
}

// A Move takes a metric from all of its shards to others. It is never modified.
type Move struct {
	From    Version
	Sources []cluster.ShardID
	To      *Grid
}

// Coordinator returns the shard whose log decides the move.
func (m *Move) Coordinator() cluster.ShardID { return m.Sources[0] }

func (m *Move) participants() []cluster.ShardID { return slices.Concat(m.Sources, m.To.Shards) }

func (m *Move) validate() error {
	if len(m.Sources) == 0 || m.To == nil {
		return errors.New("a move must have sources and targets")
	}
	if err := m.To.validate(); err != nil {
		return err
	}
	if hasDuplicates(m.participants()) {
		return fmt.Errorf("%q cannot move to a shard that holds it now", m.To.Metric)
	}
	return nil
}

func hasDuplicates(shards []cluster.ShardID) bool {
	sorted := slices.Sorted(slices.Values(shards))
	return len(slices.Compact(sorted)) < len(shards)
}
