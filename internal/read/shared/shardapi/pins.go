package shardapi

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Pins say by which grids a read was routed. A grid, here, is the placement of a metric that has been widened to more
// shards, and not a leaf.Grid of times. A shard that knows a newer grid answers Moved, so a gateway with an old map cannot
// miss series. A read that selects no widened metric has no pins.
type Pins []Pin

// A Pin is one metric's cluster.Pin for all the shards of a read.
type Pin struct {
	Metric  string
	Version cluster.GridVersion
	Members []cluster.ShardID // those of the read's shards that the grid includes
}

// PinsFor returns the pins for asking some shards of a route that has these grids.
func PinsFor(grids []*cluster.Grid, asked []cluster.ShardID) (pins Pins) {
	for _, g := range grids {
		pin := Pin{Metric: g.Metric, Version: g.Version}
		for _, id := range asked {
			if slices.Contains(g.Shards, id) {
				pin.Members = append(pin.Members, id)
			}
		}
		pins = append(pins, pin)
	}
	return pins
}

// Of returns the pins for one of the read's shards.
func (ps Pins) Of(shard cluster.ShardID) (pins []cluster.Pin) {
	for _, p := range ps {
		pins = append(pins, cluster.Pin{Metric: p.Metric, Version: p.Version, Member: slices.Contains(p.Members, shard)})
	}
	return pins
}

func (ps Pins) append(b []byte, f wire.Field) []byte {
	for i := range ps {
		b = f.Append(b, ps[i].append)
	}
	return b
}

func (p *Pin) append(b []byte) []byte {
	b = wire.AppendString(b, p.Metric)
	b = p.Version.Append(b)
	return cluster.AppendShards(b, p.Members)
}

func (d decoder) pin() Pin {
	return Pin{Metric: d.String(), Version: cluster.ReadGridVersion(d.Reader), Members: cluster.ReadShards(d.Reader)}
}

func appendGrids(b []byte, f wire.Field, grids []*cluster.Grid) []byte {
	for _, g := range grids {
		b = f.Append(b, g.Append)
	}
	return b
}
