// Package telemetry encodes what members tell the planner: a gateway's demand, or a node's totals and its answer to a census.
// Losing a report delays a plan and nothing else.
package telemetry

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

const maxDecoded = 64 << 20

var (
	// CopyMethod gives a node what demand.Copies keeps.
	CopyMethod = rpc.Method{Name: "plan.copy", Lane: rpc.Bulk}
	// FiguresMethod takes a member's id, and returns a Report with all that a node holds, or all of a gateway's hits.
	FiguresMethod = rpc.Method{Name: "plan.figures", Lane: rpc.Bulk}
)

// ServeFigures answers FiguresMethod for one member. Another may have had its address.
func ServeFigures(s *rpc.Server, self string, figures func() Report) {
	s.Handle(FiguresMethod, func(_ context.Context, id []byte) ([]byte, error) {
		if string(id) != self {
			return nil, fault.Refused("this is %s", self)
		}
		return figures().Encode(), nil
	})
}

// Budget is what one node gives to summaries.
type Budget struct {
	Bytes  int64
	Upkeep time.Duration // CPU time a minute
}

// Plus returns the sum.
func (b Budget) Plus(o Budget) Budget { return Budget{b.Bytes + o.Bytes, b.Upkeep + o.Upkeep} }

// Minus returns the difference, which may be negative.
func (b Budget) Minus(o Budget) Budget { return Budget{b.Bytes - o.Bytes, b.Upkeep - o.Upkeep} }

// Report is one second's worth. Only a census makes it grow with the plan.
type Report struct {
	Demand demand.Digest
	Budget Budget
	Used   int64         // the bytes that the node's summaries take now
	Copies []demand.Copy // that a node repeats
	// Changed names some summaries whose holdings have changed notably, so that the next census asks for them.
	Changed []plan.ID
	// Census, unless it is 0, is the number of the census that Holdings answers.
	Census   uint64
	Holdings []plan.Holding
}

// The fields of a report.
const (
	reportDemand       wire.Field = 1
	reportCensus       wire.Field = 2
	reportBudgetBytes  wire.Field = 3
	reportBudgetUpkeep wire.Field = 4
	reportUsed         wire.Field = 5
	reportHolding      wire.Field = 6 // repeated
	reportCopies       wire.Field = 7
	reportChanged      wire.Field = 8
)

// Encode returns the compressed report.
func (rep Report) Encode() []byte {
	b := reportDemand.Append(nil, rep.Demand.Append)
	b = reportCensus.AppendUint(b, rep.Census)
	b = reportBudgetBytes.AppendInt(b, rep.Budget.Bytes)
	b = reportBudgetUpkeep.AppendInt(b, int64(rep.Budget.Upkeep))
	b = reportUsed.AppendInt(b, rep.Used)
	for _, h := range rep.Holdings {
		b = reportHolding.Append(b, func(b []byte) []byte { return appendHolding(b, h) })
	}
	b = reportCopies.Append(b, func(b []byte) []byte { return demand.AppendCopies(b, rep.Copies) })
	b = reportChanged.AppendBytes(b, appendIDs(nil, rep.Changed))
	return pack(b)
}

func pack(fields []byte) []byte { return s2.Encode(nil, fields) }

// unpack returns a reader of what pack took, which has failed if packed is malformed.
func unpack(packed []byte) *wire.Reader {
	size, err := s2.DecodedLen(packed)
	var fields []byte
	if err == nil && size <= maxDecoded {
		fields, err = s2.Decode(nil, packed)
	}
	r := wire.NewReader(fields)
	if err != nil || size > maxDecoded {
		r.Failf("telemetry that cannot be unpacked to %d bytes", size)
	}
	return r
}

func appendHolding(b []byte, h plan.Holding) []byte {
	b = binary.AppendUvarint(b, uint64(h.ID))
	b = wire.AppendBool(b, h.Serving)
	b = wire.AppendBool(b, h.OverBudget)
	for _, v := range [...]int64{h.From, h.Bytes, h.Series, h.Groups, int64(h.Upkeep)} {
		b = binary.AppendVarint(b, v)
	}
	return b
}

// Decode reads what Report.Encode wrote.
func Decode(packed []byte) (rep Report, _ error) {
	r := unpack(packed)
	rep.Holdings = slices.Grow(rep.Holdings, r.CountOf(reportHolding))
	for f := range r.Fields() {
		switch f {
		case reportDemand:
			rep.Demand = demand.ReadDigest(r)
		case reportCensus:
			rep.Census = r.Uvarint()
		case reportBudgetBytes:
			rep.Budget.Bytes = r.Varint()
		case reportBudgetUpkeep:
			rep.Budget.Upkeep = time.Duration(r.Varint())
		case reportUsed:
			rep.Used = r.Varint()
		case reportHolding:
			rep.Holdings = append(rep.Holdings, readHolding(r))
		case reportCopies:
			rep.Copies = demand.ReadCopies(r)
		case reportChanged:
			rep.Changed = readIDs(r)
		default:
			r.Skip(f)
		}
	}
	return rep, r.Err()
}

func readHolding(r *wire.Reader) plan.Holding {
	h := plan.Holding{
		ID: plan.ID(r.Uvarint()), Serving: r.Bool(), OverBudget: r.Bool(),
		From: r.Varint(), Bytes: r.Varint(), Series: r.Varint(), Groups: r.Varint(), Upkeep: time.Duration(r.Varint()),
	}
	r.SkipFields()
	return h
}
