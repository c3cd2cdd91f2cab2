package shardapi

import (
	"encoding/binary"
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// The fields of a Request, and those that follow the leaf, grids, shards and age of a Read in it.
const (
	requestClass wire.Field = 1
	requestRead  wire.Field = 2 // repeated

	requestPermitsStamp wire.Field = 900

	readSummary   wire.Field = 1
	readKept      wire.Field = 2
	readJoin      wire.Field = 3
	readSieve     wire.Field = 4
	readUse       wire.Field = 5
	readPin       wire.Field = 6 // repeated
	readByNews    wire.Field = 7
	readFloor     wire.Field = 45
	readLoss      wire.Field = 145
	readWitnessed wire.Field = 900
)

// The fields of a Response, and of an Answer in it.
const (
	responsePressure    wire.Field = 1
	responseEffort      wire.Field = 2
	responsePlanVersion wire.Field = 3
	responseAnswer      wire.Field = 4 // repeated

	responsePermitsStamp wire.Field = 900
	responsePermits      wire.Field = 901
	responseConfirming   wire.Field = wire.Optional + 902

	answerError    wire.Field = 1
	answerShards   wire.Field = 2
	answerCounts   wire.Field = 3
	answerTable    wire.Field = 4
	answerSpans    wire.Field = 5
	answerPiece    wire.Field = 6 // repeated
	answerSuspects wire.Field = 7
	answerGrid     wire.Field = 8 // repeated
	answerFormer   wire.Field = 185
	answerUptime   wire.Field = wire.Optional + 25
)

// Append encodes the request onto b.
func (r *Request) Append(b []byte) []byte {
	b = requestClass.AppendUint(b, uint64(r.Class))
	for i := range r.Reads {
		b = requestRead.Append(b, r.Reads[i].append)
	}
	return requestPermitsStamp.AppendUint(b, r.PermitsStamp)
}

// Decode replaces r with the request in b.
func (r *Request) Decode(b []byte) error { return r.DecodeWith(b, leaf.Decode) }

// DecodeWith is Decode with leafOf in the place of leaf.Decode, so that a node
// need not compile the same matchers for every request.
func (r *Request) DecodeWith(b []byte, leafOf func(key []byte) (*leaf.Leaf, error)) error {
	*r = Request{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case requestClass:
			r.Class = d.class()
		case requestPermitsStamp:
			r.PermitsStamp = d.Uvarint()
		case requestRead:
			wire.Extend(&r.Reads).decode(d, leafOf)
		default:
			d.Skip(f)
		}
	}
	return d.finish("read request")
}

func (d decoder) class() sched.Class { return wire.Enum(d.Reader, sched.Queries-1) }

func (rd *Read) append(b []byte) []byte {
	b = rd.Leaf.Append(b)
	b = rd.Grid.Append(b)
	b = rd.Cover.Append(b)
	b = binary.AppendUvarint(b, uint64(len(rd.Shards)))
	for _, a := range rd.Shards {
		b = a.Since.Append(binary.AppendUvarint(b, uint64(a.ID)))
	}
	b = binary.AppendVarint(b, rd.Age.Microseconds())
	b = readSummary.AppendUint(b, uint64(rd.Summary))
	if rd.Kept != nil {
		b = readKept.Append(b, rd.Kept.Append)
	}
	if rd.Join != nil {
		b = readJoin.Append(b, rd.Join.Append)
	}
	if rd.Sieve != nil {
		b = readSieve.Append(b, rd.Sieve.Append)
	}
	if rd.Use.By != leaf.ByAnything {
		b = readUse.Append(b, rd.Use.Append)
	}
	b = rd.Pins.append(b, readPin)
	b = readByNews.AppendBool(b, rd.ByNews)
	b = readWitnessed.AppendBool(b, rd.Witnessed)
	b = readFloor.AppendInt(b, rd.Floor)
	return readLoss.AppendBool(b, rd.Leaf.Op.Adds())
}

func (rd *Read) decode(d decoder, leafOf func([]byte) (*leaf.Leaf, error)) {
	var err error
	rd.Leaf, err = leafOf(d.Bytes())
	d.Fail(err)
	rd.Grid = leaf.ReadGrid(d.Reader)
	rd.Cover = leaf.ReadGrid(d.Reader)
	rd.Shards = list(d, func() Ask { return Ask{ID: d.shard(), Since: cluster.ReadPosition(d.Reader)} })
	rd.Age = d.microseconds()
	recordsLoss := false
	for f := range d.Fields() {
		switch f {
		case readSummary:
			rd.Summary = plan.ID(d.Uvarint())
		case readKept:
			rd.Kept = partial.ReadKept(d.Reader)
		case readJoin:
			rd.Join = partial.ReadJoin(d.Reader, rd.Leaf, rd.Grid)
		case readSieve:
			rd.Sieve = partial.ReadSieve(d.Reader, rd.Leaf, rd.Grid)
		case readPin:
			rd.Pins = append(rd.Pins, d.pin())
		case readFloor:
			rd.Floor = d.Varint()
		case readLoss:
			recordsLoss = d.Bool()
		case readByNews:
			rd.ByNews = d.Bool()
		case readWitnessed:
			rd.Witnessed = d.Bool()
		case readUse:
			rd.Use = partial.ReadUse(d.Reader, rd.Leaf)
		default:
			d.Skip(f)
		}
	}
	if rd.Leaf != nil && rd.Leaf.Op.Adds() && !recordsLoss { // The asker would take the record of lost digits for a rounding error.
		d.Failf("a read asks for the sums of feature level 1")
	}
	switch {
	case rd.Kept != nil && rd.Join != nil:
		d.Failf("a read in pieces has a join")
	case rd.Use.By != leaf.ByAnything && (rd.Kept != nil || rd.Join != nil || rd.Sieve != nil):
		d.Failf("a read with a use has more")
	}
}

// Append encodes the response onto b.
func (r *Response) Append(b []byte) []byte {
	if r.Pressure != [sched.Queries]sched.Pressure{} {
		b = responsePressure.Append(b, r.appendPressure)
	}
	b = responseEffort.Append(b, r.appendEffort)
	b = responsePlanVersion.AppendUint(b, r.PlanVersion)
	b = responseConfirming.AppendInt(b, r.Confirming.Microseconds())
	b = responsePermitsStamp.AppendUint(b, r.PermitsStamp)
	b = appendPermits(b, responsePermits, r.Permits)
	for i := range r.Answers {
		a := &r.Answers[i]
		b = responseAnswer.AppendLarge(b, a.tableBytes(), a.append)
	}
	return b
}

// Decode replaces r with the response in b.
func (r *Response) Decode(b []byte) error {
	*r = Response{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case responsePressure:
			r.Pressure = d.pressure()
		case responseEffort:
			r.CPU = d.cpu()
			r.Worked = d.microseconds()
			r.Took = d.microseconds()
			r.Waited = d.microseconds()
		case responsePlanVersion:
			r.PlanVersion = d.Uvarint()
		case responseConfirming:
			r.Confirming = d.microseconds()
		case responsePermitsStamp:
			r.PermitsStamp = d.Uvarint()
		case responsePermits:
			r.Permits = d.permits()
		case responseAnswer:
			wire.Extend(&r.Answers).decode(d)
		default:
			d.Skip(f)
		}
	}
	return d.finish("read response")
}

// LoadIn returns the Pressure and the CPU that an encoded Response begins with, and none if that is malformed.
func LoadIn(response []byte) (pressure [sched.Queries]sched.Pressure, cpu int64) {
	d := newDecoder(response)
	for f := range d.Fields() {
		switch f {
		case responsePressure:
			pressure = d.pressure()
		case responseEffort:
			return pressure, d.cpu()
		default:
			d.Skip(f)
		}
	}
	return pressure, 0
}

func (r *Response) appendEffort(b []byte) []byte {
	b = binary.AppendVarint(b, r.CPU/1000)
	b = binary.AppendVarint(b, r.Worked.Microseconds())
	b = binary.AppendVarint(b, r.Took.Microseconds())
	return binary.AppendVarint(b, r.Waited.Microseconds())
}

func (d decoder) cpu() int64 { return 1000 * int64(int32(d.Varint())) }

func (d decoder) microseconds() time.Duration { return time.Duration(d.Varint()) * time.Microsecond }

func (r *Response) appendPressure(b []byte) []byte {
	for _, p := range r.Pressure {
		b = binary.AppendVarint(b, p.Backlog.Milliseconds())
		b = binary.AppendVarint(b, int64(math.Ceil(p.Stretch)))
	}
	return b
}

func (d decoder) pressure() (of [sched.Queries]sched.Pressure) {
	for i := range of {
		of[i] = sched.Pressure{Backlog: time.Duration(d.Varint()) * time.Millisecond, Stretch: float64(int32(d.Varint()))}
	}
	return of
}

func (a *Answer) tableBytes() int {
	size := len(a.Table)
	for i := range a.Pieces {
		size += len(a.Pieces[i].Known) + len(a.Pieces[i].Table)
	}
	return size
}

func (a *Answer) append(b []byte) []byte {
	if a.Err != nil {
		return answerError.Append(b, func(b []byte) []byte {
			return append(append(b, byte(fault.KindOf(a.Err))), a.Err.Error()...)
		})
	}
	b = answerShards.Append(b, func(b []byte) []byte { return appendAttests(b, a.Shards) })
	b = answerCounts.Append(b, func(b []byte) []byte { return binary.AppendVarint(binary.AppendVarint(b, a.Series), a.Samples) })
	b = answerTable.AppendBytes(b, a.Table)
	b = answerSpans.AppendBytes(b, a.Spans)
	b = answerSuspects.AppendBytes(b, a.Suspects.Append(nil))
	for i := range a.Pieces {
		piece := &a.Pieces[i]
		b = answerPiece.AppendLarge(b, len(piece.Known)+len(piece.Table), piece.Append)
	}
	b = a.Uptime.append(b, answerUptime)
	return appendGrids(b, answerGrid, a.Grids)
}

func (a *Answer) decode(d decoder) {
	for f := range d.Fields() {
		switch f {
		case answerError:
			a.Err = fault.New(wire.Enum(d.Reader, fault.KindLimit), "%s", d.Rest())
		case answerShards:
			a.Shards = d.attests()
		case answerCounts:
			a.Series = d.Varint()
			a.Samples = d.Varint()
		case answerTable:
			a.Table = d.Rest()
		case answerSuspects:
			a.Suspects = suspect.ReadList(d.Reader)
		case answerGrid:
			a.Grids = append(a.Grids, cluster.ReadGrid(d.Reader))
		case answerUptime:
			a.Uptime = Uptime(d.Uvarint())
		case answerFormer: // 0.5.0 sends it for a while after its own upgrade. Its sums are valid all the same.
			d.Bool()
		case answerSpans:
			a.Spans = d.Rest()
		case answerPiece:
			a.Pieces = append(a.Pieces, partial.ReadPiece(d.Reader))
		default:
			d.Skip(f)
		}
	}
}
