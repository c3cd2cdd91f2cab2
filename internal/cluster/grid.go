package cluster

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/wire"
)

// The cluster's layout gives each metric a few shards. A metric that outgrows them is widened: it moves to a grid of its own. The
// grid's Shape hashes each series to a cell, and each cell is one shard. A request carries a Pin with the version of the grid
// that routed it, so that a shard can redirect a gateway that is out of date.

// A GridVersion names one placement of a metric, and the move that leads to it. The zero value is the cluster's layout.
type GridVersion struct {
	Generation uint64   // counts the metric's moves. At most one move to each generation is decided.
	Plan       Position // in the coordinator's log. It tells the decided move from cancelled ones.
}

// Append encodes v.
func (v GridVersion) Append(b []byte) []byte {
	return v.Plan.Append(binary.AppendUvarint(b, v.Generation))
}

// ReadGridVersion decodes what GridVersion.Append wrote.
func ReadGridVersion(r *wire.Reader) GridVersion {
	return GridVersion{Generation: r.Uvarint(), Plan: ReadPosition(r)}
}

// A Grid says where a widened metric's series lie. It is never modified. Package widen moves a metric to a grid.
type Grid struct {
	Metric  string
	Version GridVersion
	Shape   placement.Shape
	Shards  []ShardID // by cell
}

// Validate reports why a grid cannot be used.
func (g *Grid) Validate() error {
	if g.Metric == "" {
		return errors.New("a grid must name its metric")
	}
	if err := g.Shape.Validate(); err != nil {
		return err
	}
	if len(g.Shards) != g.Shape.Cells() {
		return fmt.Errorf("a grid of %d cells cannot lie on %d shards", g.Shape.Cells(), len(g.Shards))
	}
	if HasDuplicates(g.Shards) {
		return errors.New("a grid has a shard twice")
	}
	return nil
}

// HasDuplicates reports whether a list has some shard twice.
func HasDuplicates(shards []ShardID) bool {
	sorted := slices.Sorted(slices.Values(shards))
	return len(slices.Compact(sorted)) < len(shards)
}

func (g *Grid) appendShards(dst []ShardID, cells []int) []ShardID {
	for _, cell := range cells {
		dst = append(dst, g.Shards[cell])
	}
	return dst
}

const (
	gridMetric wire.Field = iota + 1
	gridVersion
	gridBands
	gridRows
	gridSplit // repeated
	gridShards
)

// Append encodes g.
func (g *Grid) Append(b []byte) []byte {
	b = gridMetric.AppendText(b, g.Metric)
	b = gridVersion.Append(b, g.Version.Append)
	b = gridBands.AppendUint(b, uint64(g.Shape.Bands))
	b = gridRows.AppendUint(b, uint64(g.Shape.Rows))
	for _, split := range g.Shape.Splits {
		b = gridSplit.Append(b, func(b []byte) []byte {
			b = binary.LittleEndian.AppendUint64(b, split.Job)
			b = binary.LittleEndian.AppendUint64(b, split.Instance)
			b = binary.AppendUvarint(b, uint64(split.Cells))
			return wire.AppendBool(b, split.ByLabels)
		})
	}
	return gridShards.Append(b, func(b []byte) []byte { return AppendShards(b, g.Shards) })
}

// ReadGrid decodes what Grid.Append wrote. It takes the rest of the reader, and fails the reader for an invalid grid.
func ReadGrid(r *wire.Reader) *Grid {
	g := &Grid{}
	for f := range r.Fields() {
		switch f {
		case gridMetric:
			g.Metric = r.Text()
		case gridVersion:
			g.Version = ReadGridVersion(r)
		case gridBands:
			g.Shape.Bands = ReadCount(r)
		case gridRows:
			g.Shape.Rows = ReadCount(r)
		case gridSplit:
			g.Shape.Splits = append(g.Shape.Splits, placement.Split{Job: r.Uint64(), Instance: r.Uint64(), Cells: ReadCount(r), ByLabels: r.Bool()})
		case gridShards:
			g.Shards = ReadShards(r)
		default:
			r.Skip(f)
		}
	}
	if err := g.Validate(); err != nil {
		r.Failf("%v", err)
	}
	return g
}

// MarshalText makes a grid one string in JSON, so that maps and heartbeats share its encoding and its checks with logs.
func (g *Grid) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, g.Append(nil)), nil
}

// UnmarshalText decodes what MarshalText wrote.
func (g *Grid) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := wire.NewReader(b)
	*g = *ReadGrid(r)
	return r.Done()
}

// AppendShards encodes a list of shards.
func AppendShards(b []byte, shards []ShardID) []byte {
	b = binary.AppendUvarint(b, uint64(len(shards)))
	for _, id := range shards {
		b = binary.AppendUvarint(b, uint64(id))
	}
	return b
}

// ReadShards decodes what AppendShards wrote.
func ReadShards(r *wire.Reader) (shards []ShardID) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		shards = append(shards, ShardID(ReadCount(r)))
	}
	return shards
}

// ReadCount decodes a number of shards or cells, or an index of one.
func ReadCount(r *wire.Reader) int {
	n := r.Uvarint()
	if n > math.MaxInt32 {
		r.Failf("the number %d is too large", n)
		return 0
	}
	return int(n)
}

// A Pin tells a shard by which version a gateway has routed one metric. A metric with no pin was routed by the layout,
// so requests that concern no widened metric carry nothing.
type Pin struct {
	Metric  string
	Version GridVersion
	Member  bool // the grid includes this shard. A selector without a name also asks shards outside it.
}

const (
	pinMetric wire.Field = iota + 1
	pinVersion
	pinMember
)

// Append encodes p.
func (p Pin) Append(b []byte) []byte {
	b = pinMetric.AppendText(b, p.Metric)
	b = pinVersion.Append(b, p.Version.Append)
	return pinMember.AppendBool(b, p.Member)
}

// ReadPin decodes what Pin.Append wrote. It takes the rest of the reader.
func ReadPin(r *wire.Reader) (p Pin) {
	for f := range r.Fields() {
		switch f {
		case pinMetric:
			p.Metric = r.Text()
		case pinVersion:
			p.Version = ReadGridVersion(r)
		case pinMember:
			p.Member = r.Bool()
		default:
			r.Skip(f)
		}
	}
	return p
}
