package cluster

import (
	"cmp"
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/wire"
)

// Position is a place in one shard's log. The zero value is before the first entry.
type Position struct {
	Epoch uint32 `json:"epoch"` // of the primary that wrote the entry; a failover can reuse an Index, never the pair
	Index uint64 `json:"index"`
}

// Compare orders logs by their last positions.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, o.Epoch), cmp.Compare(p.Index, o.Index))
}

// Append encodes p.
func (p Position) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Epoch)), p.Index)
}

// ReadPosition decodes what Position.Append wrote.
func ReadPosition(r *wire.Reader) Position {
	epoch := r.Uvarint()
	if epoch > math.MaxUint32 {
		r.Failf("epoch %d", epoch)
	}
	return Position{Epoch: uint32(epoch), Index: r.Uvarint()}
}

// Nowhere returns a position that is in no log.
func Nowhere() Position { return Position{Epoch: math.MaxUint32} }
