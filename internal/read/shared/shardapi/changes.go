package shardapi

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// ChangesMethod takes a ChangesRequest, and returns a ChangesResponse. It needs level.Grown.
var ChangesMethod = rpc.Method{Name: "repair.changes", Lane: rpc.Read}

// ChangesRequest asks which samples have been written or deleted since some positions.
type ChangesRequest struct{ Watches []Watch }

// Watch asks each of some shards about all of some selectors.
type Watch struct {
	Selectors [][]*labels.Matcher
	Until     int64 // later writes are of no interest
	Shards    []Ask
}

// ChangesResponse has one item for each shard of each watch, in the request's order.
type ChangesResponse struct{ Shards []ShardChanges }

// ShardChanges is one shard's answer to a Watch.
type ShardChanges struct {
	OK bool // If not, nothing else is set.
	// Position has committed, so every later read has what was written up to it. The other fields cover at least that much.
	Position cluster.Position
	Floor    int64
	Deleting bool // a deletion has been prepared, and other replicas may have applied it
	// Written has the oldest sample of each selector that has got any up to Watch.Until, as MinT.
	Written []SelectorRange
	Deleted []SelectorRange
}

// SelectorRange is some times of one of a Watch's selectors. Both ends are included.
type SelectorRange struct {
	Selector   int
	MinT, MaxT int64
}

const (
	changesWatch wire.Field = 440 // repeated
	changesShard wire.Field = 441 // repeated
)

// Append encodes the request onto b.
func (r *ChangesRequest) Append(b []byte) []byte {
	for i := range r.Watches {
		b = changesWatch.Append(b, r.Watches[i].append)
	}
	return b
}

func (w *Watch) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(w.Selectors)))
	for _, ms := range w.Selectors {
		b = wire.AppendMatchers(b, ms)
	}
	return AppendAsks(binary.AppendVarint(b, w.Until), w.Shards)
}

// AppendAsks encodes some shards' positions.
func AppendAsks(b []byte, asks []Ask) []byte {
	b = binary.AppendUvarint(b, uint64(len(asks)))
	for _, ask := range asks {
		b = ask.Since.Append(binary.AppendUvarint(b, uint64(ask.ID)))
	}
	return b
}

// ReadAsks decodes what AppendAsks wrote.
func ReadAsks(r *wire.Reader) []Ask {
	d := decoder{r}
	return list(d, func() Ask { return Ask{ID: d.shard(), Since: cluster.ReadPosition(r)} })
}

// Decode replaces r with the request in b.
func (r *ChangesRequest) Decode(b []byte) error {
	*r = ChangesRequest{}
	d := newDecoder(b)
	for f := range d.Fields() {
		if f == changesWatch {
			r.Watches = append(r.Watches, Watch{Selectors: list(d, d.Matchers), Until: d.Varint(), Shards: ReadAsks(d.Reader)})
		} else {
			d.Skip(f)
		}
	}
	return d.finish("request for changes")
}

// Append encodes the response onto b.
func (r *ChangesResponse) Append(b []byte) []byte {
	for i := range r.Shards {
		b = changesShard.Append(b, r.Shards[i].append)
	}
	return b
}

func (c *ShardChanges) append(b []byte) []byte {
	b = c.Position.Append(wire.AppendBool(b, c.OK))
	b = wire.AppendBool(binary.AppendVarint(b, c.Floor), c.Deleting)
	for _, ranges := range [][]SelectorRange{c.Written, c.Deleted} {
		b = binary.AppendUvarint(b, uint64(len(ranges)))
		for _, r := range ranges {
			b = binary.AppendUvarint(b, uint64(r.Selector))
			b = binary.AppendVarint(binary.AppendVarint(b, r.MinT), r.MaxT)
		}
	}
	return b
}

// Decode replaces r with the response in b. The caller must check the numbers of the selectors.
func (r *ChangesResponse) Decode(b []byte) error {
	*r = ChangesResponse{}
	d := newDecoder(b)
	oneRange := func() SelectorRange { return SelectorRange{int(d.Uvarint()), d.Varint(), d.Varint()} }
	for f := range d.Fields() {
		if f != changesShard {
			d.Skip(f)
			continue
		}
		r.Shards = append(r.Shards, ShardChanges{
			OK: d.Bool(), Position: cluster.ReadPosition(d.Reader), Floor: d.Varint(), Deleting: d.Bool(),
			Written: list(d, oneRange), Deleted: list(d, oneRange),
		})
	}
	return d.finish("changes")
}
