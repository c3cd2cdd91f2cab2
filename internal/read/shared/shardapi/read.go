package shardapi

import (
	"encoding/binary"
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire"
)

// Request carries all the leaves that a gateway wants from one node.
type Request struct {
	Class sched.Class
	Reads []Read
}

// Read asks for one leaf over some shards.
type Read struct {
	Leaf    *leaf.Leaf
	Grid    leaf.Grid // the steps to return; N may be 0
	Summary plan.ID   // the summary to read, or 0 for the exact path
	Cover   leaf.Grid // the whole range that the summary must cover, besides Grid
	Shards  []Ask
	Age     time.Duration  // since the read that gave their positions began, in whole microseconds
	Kept    *partial.Kept  // nil, or what the asker has of Grid; never with a Join
	Join    *partial.Join  // nil, or what to apply to the leaf's groups
	Sieve   *partial.Sieve // nil, or which of a quantile's values to send
	Use     leaf.Use       // if set, groups are hoped to lie whole here; never with the last three
}

// Ask names a shard, and the position at which the asker last read it (zero if never).
type Ask struct {
	ID    cluster.ShardID
	Since cluster.Position
}

// Response answers a Request.
type Response struct {
	PlanVersion uint64   // applied on the node before any of the reads began
	Answers     []Answer // in the request's order
	// Took is the node's time for the request, of which it queued for a core for Waited. Both are in whole microseconds.
	Took, Waited time.Duration
	Worked       time.Duration                 // on all its cores together
	Pressure     [sched.Queries]sched.Pressure // of the node, in whole milliseconds and stretches
	CPU          int64                         // of the node, as in cluster.Effort, in whole thousandths of a core
}

// Answer answers one Read.
type Answer struct {
	// Err is why this read failed as a whole: it passed a limit or met an
	// error in evaluation. It keeps its fault kind. If set, the other fields are empty.
	Err    error
	Shards []Attest // in the read's order
	// Table is the encoded partial.Table for the read's Leaf and Grid, merged over
	// exactly the shards whose status is OK. It is empty if they have no series.
	Table []byte
	// Series and Samples count the raw series and samples that were read.
	Series, Samples int64
	Spans           []byte          // of the groups, for a read with a Use
	Pieces          []partial.Piece // in the place of Table, for a read with Kept
}

// Append encodes the request onto b.
func (r *Request) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, version, byte(r.Class)), uint64(len(r.Reads)))
	for i := range r.Reads {
		rd := &r.Reads[i]
		b = rd.Cover.Append(rd.Grid.Append(rd.Leaf.Append(b)))
		b = binary.AppendUvarint(b, uint64(rd.Summary))
		b = binary.AppendUvarint(b, uint64(len(rd.Shards)))
		for _, a := range rd.Shards {
			b = a.Since.Append(binary.AppendUvarint(b, uint64(a.ID)))
		}
		b = binary.AppendVarint(b, rd.Age.Microseconds())
		b = wire.AppendBool(b, rd.Kept != nil)
		if rd.Kept != nil {
			b = rd.Kept.Append(b)
		}
		b = wire.AppendBool(b, rd.Join != nil)
		if rd.Join != nil {
			b = rd.Join.Append(b)
		}
		b = wire.AppendBool(b, rd.Sieve != nil)
		if rd.Sieve != nil {
			b = rd.Sieve.Append(b)
		}
		b = rd.Use.Append(b)
	}
	return b
}

// Decode replaces r with the request in b.
func (r *Request) Decode(b []byte) error { return r.DecodeWith(b, leaf.Decode) }

// DecodeWith is Decode with leafOf in the place of leaf.Decode, so that a node
// need not compile the same matchers for every request.
func (r *Request) DecodeWith(b []byte, leafOf func(key []byte) (*leaf.Leaf, error)) error {
	d := newDecoder(b)
	*r = Request{Class: enum(d, sched.Queries-1), Reads: list(d, func() Read { return d.read(leafOf) })}
	return d.finish("read request")
}

// Append encodes the response onto b.
func (r *Response) Append(b []byte) []byte {
	b = append(b, version)
	for _, p := range r.Pressure {
		b = binary.AppendVarint(binary.AppendVarint(b, p.Backlog.Milliseconds()), int64(math.Ceil(p.Stretch)))
	}
	b = binary.AppendVarint(b, r.CPU/1000)
	b = binary.AppendUvarint(binary.AppendVarint(b, r.Worked.Microseconds()), r.PlanVersion)
	b = binary.AppendUvarint(b, uint64(len(r.Answers)))
	for i := range r.Answers {
		a := &r.Answers[i]
		b = wire.AppendBool(b, a.Err != nil)
		if a.Err != nil {
			b = wire.AppendString(append(b, byte(fault.KindOf(a.Err))), a.Err.Error())
			continue
		}
		b = wire.AppendBytes(appendAttests(b, a.Shards), a.Table)
		b = binary.AppendVarint(binary.AppendVarint(b, a.Series), a.Samples)
		b = binary.AppendUvarint(wire.AppendBytes(b, a.Spans), uint64(len(a.Pieces)))
		for k := range a.Pieces {
			b = a.Pieces[k].Append(b)
		}
	}
	return binary.AppendVarint(binary.AppendVarint(b, r.Took.Microseconds()), r.Waited.Microseconds())
}

// Decode replaces r with the response in b.
func (r *Response) Decode(b []byte) error {
	d := newDecoder(b)
	*r = Response{Pressure: d.pressure(), CPU: d.cpu(), Worked: time.Duration(d.Varint()) * time.Microsecond, PlanVersion: d.Uvarint(), Answers: list(d, d.answer)}
	r.Took, r.Waited = time.Duration(d.Varint())*time.Microsecond, time.Duration(d.Varint())*time.Microsecond
	return d.finish("read response")
}

// LoadIn returns the Pressure and the CPU of an encoded Response, and none if that is malformed.
func LoadIn(response []byte) ([sched.Queries]sched.Pressure, int64) {
	d := newDecoder(response)
	return d.pressure(), d.cpu()
}

func (d decoder) cpu() int64 { return 1000 * int64(int32(d.Varint())) }

func (d decoder) pressure() (of [sched.Queries]sched.Pressure) {
	for i := range of {
		of[i] = sched.Pressure{Backlog: time.Duration(d.Varint()) * time.Millisecond, Stretch: float64(int32(d.Varint()))}
	}
	return of
}

func (d decoder) read(leafOf func([]byte) (*leaf.Leaf, error)) Read {
	l, err := leafOf(d.Bytes())
	if err != nil {
		d.Failf("leaf: %v", err)
	}
	rd := Read{
		Leaf:    l,
		Grid:    leaf.ReadGrid(d.Reader),
		Cover:   leaf.ReadGrid(d.Reader),
		Summary: plan.ID(d.Uvarint()),
		Shards:  list(d, func() Ask { return Ask{ID: d.shard(), Since: cluster.ReadPosition(d.Reader)} }),
		Age:     time.Duration(d.Varint()) * time.Microsecond,
	}
	if d.Bool() {
		rd.Kept = partial.ReadKept(d.Reader)
	}
	if d.Bool() {
		rd.Join = partial.ReadJoin(d.Reader, l, rd.Grid)
		if rd.Kept != nil {
			d.Failf("a read in pieces has a join")
		}
	}
	if d.Bool() {
		rd.Sieve = partial.ReadSieve(d.Reader, l, rd.Grid)
	}
	rd.Use = partial.ReadUse(d.Reader, l)
	if rd.Use.By != leaf.ByAnything && (rd.Kept != nil || rd.Join != nil || rd.Sieve != nil) {
		d.Failf("a read with a use has more")
	}
	return rd
}

func (d decoder) answer() Answer {
	if d.Bool() {
		return Answer{Err: fault.New(fault.Kind(d.Byte()), "%s", d.String())}
	}
	return Answer{
		Shards: d.attests(), Table: d.Bytes(), Series: d.Varint(), Samples: d.Varint(),
		Spans: d.spans(), Pieces: list(d, func() partial.Piece { return partial.ReadPiece(d.Reader) }),
	}
}

// spans returns nil for a read that had no use.
func (d decoder) spans() []byte {
	if b := d.Bytes(); len(b) > 0 {
		return b
	}
	return nil
}
