package feed

import (
	"fmt"

	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/wire"
)

// The fields of an update. Each holder builds its own updates, so what must be passed on belongs in the map or the plan.
const (
	mapDeltaField  wire.Field = 1 // repeated
	wholePlanField wire.Field = 2
	planDeltaField wire.Field = 3 // repeated
)

// Update is what one holder has and another lacks.
type Update struct {
	Maps [][]byte // from EncodeMap, oldest first
	Plan adopt.Update
}

// Size returns the bytes of the deltas and plans in u.
func (u Update) Size() int {
	size := len(u.Plan.Whole)
	for _, list := range [][][]byte{u.Maps, u.Plan.Deltas} {
		for _, raw := range list {
			size += len(raw)
		}
	}
	return size
}

// Encode returns u's bytes, which are none if u is empty.
func (u Update) Encode() []byte {
	size := u.Size()
	if size == 0 {
		return nil
	}
	b := make([]byte, 0, size+6*(1+len(u.Maps)+len(u.Plan.Deltas)))
	for _, raw := range u.Maps {
		b = mapDeltaField.AppendBytes(b, raw)
	}
	b = wholePlanField.AppendBytes(b, u.Plan.Whole)
	for _, raw := range u.Plan.Deltas {
		b = planDeltaField.AppendBytes(b, raw)
	}
	return b
}

// DecodeUpdate reads what Encode wrote, in this release or an earlier one. The result points into b.
func DecodeUpdate(b []byte) (Update, error) {
	read := readUpdate
	if wire.Untagged(b) {
		read = readUntaggedUpdate
	}
	r := wire.NewReader(b)
	u := read(r)
	if err := r.Done(); err != nil {
		return Update{}, fmt.Errorf("decoding an update: %w", err)
	}
	return u, nil
}

func readUpdate(r *wire.Reader) (u Update) {
	for f := range r.Fields() {
		switch f {
		case mapDeltaField:
			u.Maps = append(u.Maps, r.Rest())
		case wholePlanField:
			u.Plan.Whole = r.Rest()
		case planDeltaField:
			u.Plan.Deltas = append(u.Plan.Deltas, r.Rest())
		default:
			r.Skip(f)
		}
	}
	return u
}

func readUntaggedUpdate(r *wire.Reader) Update {
	r.Version(1)
	return Update{Maps: readList(r), Plan: adopt.Update{Whole: r.Bytes(), Deltas: readList(r)}}
}

func readList(r *wire.Reader) (list [][]byte) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		list = append(list, r.Bytes())
	}
	return list
}
