// Package telemetry encodes what a member's heartbeat tells the planner: a gateway's demand, or a node's budget and
// holdings. Losing a report delays a plan and nothing else.
package telemetry

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

const (
	// Version changes with the encoding of a report, or of a digest in it.
	Version    = 6
	maxDecoded = 64 << 20
)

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

// Report is one heartbeat's worth.
type Report struct {
	Demand   demand.Digest
	Budget   Budget
	Used     int64 // the bytes that the node's summaries take now, of which Holdings tells only the larger changes
	Holdings []plan.Holding
	Full     bool          // Holdings is all that the node has, not only what changed
	Copies   []demand.Copy // that a node repeats
}

// Encode returns the compressed report.
func (rep Report) Encode() []byte {
	b := wire.AppendBool(rep.Demand.Append(nil), rep.Full)
	b = binary.AppendVarint(binary.AppendVarint(b, rep.Budget.Bytes), int64(rep.Budget.Upkeep))
	b = binary.AppendUvarint(binary.AppendVarint(b, rep.Used), uint64(len(rep.Holdings)))
	for _, h := range rep.Holdings {
		b = wire.AppendBool(wire.AppendBool(binary.AppendUvarint(b, uint64(h.ID)), h.Serving), h.OverBudget)
		for _, v := range [...]int64{h.From, h.Bytes, h.Series, h.Groups, int64(h.Upkeep)} {
			b = binary.AppendVarint(b, v)
		}
	}
	return append([]byte{Version}, s2.Encode(nil, demand.AppendCopies(b, rep.Copies))...)
}

// Decode reads what Report.Encode wrote.
func Decode(b []byte) (Report, error) {
	r := wire.NewReader(b)
	r.Version(Version)
	packed := r.Take(r.Len())
	if n, err := s2.DecodedLen(packed); err != nil || n > maxDecoded {
		r.Failf("telemetry of %d bytes", n)
	}
	if r.Err() != nil {
		return Report{}, r.Err()
	}
	b, err := s2.Decode(nil, packed)
	if err != nil {
		return Report{}, fmt.Errorf("telemetry: %w", err)
	}
	r = wire.NewReader(b)
	rep := Report{Demand: demand.ReadDigest(r), Full: r.Bool(), Budget: Budget{Bytes: r.Varint(), Upkeep: time.Duration(r.Varint())}, Used: r.Varint()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		rep.Holdings = append(rep.Holdings, plan.Holding{
			ID: plan.ID(r.Uvarint()), Serving: r.Bool(), OverBudget: r.Bool(),
			From: r.Varint(), Bytes: r.Varint(), Series: r.Varint(), Groups: r.Varint(), Upkeep: time.Duration(r.Varint()),
		})
	}
	rep.Copies = demand.ReadCopies(r)
	return rep, r.Done()
}
