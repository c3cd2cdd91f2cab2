package feed

import (
	"encoding/binary"
	"fmt"

	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/wire"
)

const formatVersion = 1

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
	b := append(make([]byte, 0, size+16+4*(len(u.Maps)+len(u.Plan.Deltas))), formatVersion)
	return appendList(wire.AppendBytes(appendList(b, u.Maps), u.Plan.Whole), u.Plan.Deltas)
}

// DecodeUpdate reads what Encode wrote. The result points into b.
func DecodeUpdate(b []byte) (Update, error) {
	if len(b) == 0 {
		return Update{}, nil
	}
	r := wire.NewReader(b)
	r.Version(formatVersion)
	u := Update{Maps: readList(r), Plan: adopt.Update{Whole: r.Bytes(), Deltas: readList(r)}}
	if err := r.Done(); err != nil {
		return Update{}, fmt.Errorf("decoding an update: %w", err)
	}
	return u, nil
}

func appendList(b []byte, list [][]byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, raw := range list {
		b = wire.AppendBytes(b, raw)
	}
	return b
}

func readList(r *wire.Reader) (list [][]byte) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		list = append(list, r.Bytes())
	}
	return list
}
