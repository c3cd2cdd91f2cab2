package telemetry

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/wire"
)

// maxChanged bounds Report.Changed. The planner asks for every summary in its turn anyway.
const maxChanged = 256

// A Census is the planner's question to every node: what does it hold of these summaries?
type Census struct {
	Number    uint64
	Summaries []plan.ID // ascending
}

// The fields of a census.
const (
	censusNumber    wire.Field = 1
	censusSummaries wire.Field = 2
)

// Encode returns what DecodeCensus takes.
func (c Census) Encode() []byte {
	b := censusNumber.AppendUint(nil, c.Number)
	return pack(censusSummaries.AppendBytes(b, appendIDs(nil, c.Summaries)))
}

// DecodeCensus reads what Census.Encode wrote.
func DecodeCensus(packed []byte) (c Census, _ error) {
	r := unpack(packed)
	for f := range r.Fields() {
		switch f {
		case censusNumber:
			c.Number = r.Uvarint()
		case censusSummaries:
			c.Summaries = readIDs(r)
		default:
			r.Skip(f)
		}
	}
	return c, r.Err()
}

// Answer makes rep the answer to c, from all of a node's holdings. It takes the slice over.
func (rep *Report) Answer(c Census, all []plan.Holding) {
	rep.Census = c.Number
	rep.Holdings = slices.DeleteFunc(all, func(h plan.Holding) bool {
		_, asked := slices.BinarySearch(c.Summaries, h.ID)
		return !asked
	})
}

// NameChanged fills rep.Changed. The summaries that the node has no room for come first.
func (rep *Report) NameChanged(changed []plan.Holding) {
	for _, overBudget := range [...]bool{true, false} {
		for _, h := range changed {
			if h.OverBudget == overBudget && len(rep.Changed) < maxChanged {
				rep.Changed = append(rep.Changed, h.ID)
			}
		}
	}
}

// appendIDs writes differences, so that a run of ids compresses to almost nothing.
func appendIDs(b []byte, ids []plan.ID) []byte {
	var last plan.ID
	for _, id := range ids {
		b = binary.AppendVarint(b, int64(id-last))
		last = id
	}
	return b
}

func readIDs(r *wire.Reader) (ids []plan.ID) {
	var last plan.ID
	for r.Len() > 0 && r.Err() == nil {
		last += plan.ID(r.Varint())
		ids = append(ids, last)
	}
	return ids
}
