package widen

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// Package cluster has these types, since the map holds grids too.
type (
	// Version names one placement of a metric.
	Version = cluster.GridVersion
	// Grid says where a widened metric's series lie.
	Grid = cluster.Grid
	// Pin tells a shard by which Version a gateway has routed one metric.
	Pin = cluster.Pin
)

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
	// Salvages says that To has been decided, and that the Sources are keepers. No log has such a Move.
	Salvages bool
	// Retries lets a switch that takes too long be postponed, and not cancelled. It needs level.Grown.
	Retries bool
}

// Coordinator returns the shard whose log decides the move.
func (m *Move) Coordinator() cluster.ShardID { return m.Sources[0] }

func (m *Move) participants() []cluster.ShardID { return slices.Concat(m.Sources, m.To.Shards) }

func (m *Move) validate() error {
	if len(m.Sources) == 0 || m.To == nil {
		return errors.New("a move must have sources and targets")
	}
	if err := m.To.Validate(); err != nil {
		return err
	}
	if !m.Salvages && cluster.HasDuplicates(m.participants()) {
		return fmt.Errorf("%q cannot move to a shard that holds it now", m.To.Metric)
	}
	return nil
}

// PlanOf returns the entry that starts a move, for the log of its Move.Coordinator. The targets, one for each cell, may be any
// shards that do not hold the metric now. The coordinator refuses the plan of a directory that is out of date.
func PlanOf(d cluster.Directory, metric string, shape placement.Shape, targets []cluster.ShardID) (Entry, error) {
	move := &Move{
		From:    versionOf(d.GridOf(metric)),
		Sources: d.Route(cluster.Whole(metric)).Shards,
		To:      &Grid{Metric: metric, Shape: shape, Shards: targets},
	}
	if err := move.validate(); err != nil {
		return Entry{}, err
	}
	return move.entry(Plan), nil
}
