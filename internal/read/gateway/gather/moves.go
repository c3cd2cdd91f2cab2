package gather

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// A metric can move to other shards while it is read (see package widen). Every round is routed by one directory, and pins
// its reads to that. If a shard knows a newer grid, the round ends with ErrMoved, and nothing that it has read is used.

// ErrMoved ends a read that must keep to its map. Cluster then returns a map that has the metric's new grid.
var ErrMoved = errors.New("a metric has moved to other shards")

// knownMap returns the source's map, with the grids of all redirects so far.
func (g *Gatherer) knownMap() *cluster.Map { return g.atlas.Map(g.cfg.Source.Map()) }

// Grids returns those of the map and of all redirects so far. The map must be known.
func (g *Gatherer) Grids() []*cluster.Grid { return g.knownMap().Grids }

// ShardOf returns the shard of a series, as far as the map and all redirects so far tell. The map must be known.
func (g *Gatherer) ShardOf(lset labels.Labels) cluster.ShardID { return g.knownMap().ShardOf(lset) }

// checkRedirect returns ErrMoved if a reply has a grid that is newer than the round's.
func (r *readRound) checkRedirect(grids []*cluster.Grid) error {
	if !slices.ContainsFunc(grids, r.directory.Lacks) {
		return nil
	}
	r.g.atlas.Learn(r.g.cfg.Source.Map(), grids)
	r.g.redirects.Inc()
	return ErrMoved
}

// followMoves calls read, and again with a newer map after each redirect. It gives back what a failed call has charged.
// Each redirect raises a generation, so the loop ends.
func (g *Gatherer) followMoves(m *cluster.Map, charge func(int) error, read func(*cluster.Map, func(int) error) error) error {
	for {
		charged := 0
		err := read(m, func(bytes int) error {
			charged += bytes
			return charge(bytes)
		})
		if !errors.Is(err, ErrMoved) {
			return err
		}
		if charged != 0 {
			_ = charge(-charged) // Giving back cannot fail.
		}
		m = g.knownMap()
	}
}
