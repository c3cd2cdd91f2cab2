package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Stamp is what a primary puts in front of a gateway's entry. With it, applying the entry depends on nothing but the log.
type Stamp struct {
	// Fence is Entry.Fence. The shard ignores the entry unless that is the index of its last deletion.
	Fence uint64
	// Salt goes into the refs of the series that the entry makes live. It is random for each copy that a primary opens,
	// so two histories that go on from one state give different refs.
	Salt uint32
	// MetadataCapacity is how many bytes of descriptions the shard may keep.
	MetadataCapacity int64
}

// MaxStampBytes bounds what a stamp adds to an entry.
const MaxStampBytes = 2 + 3*binary.MaxVarintLen64

// Append appends an entry that is s and another entry, which has no stamp.
func (s Stamp) Append(dst, entry []byte) []byte {
	dst = binary.AppendUvarint(append(dst, version, kindStamped), s.Fence)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Salt)), uint64(s.MetadataCapacity))
	return append(dst, entry...)
}

func readStamp(r *wire.Reader) Stamp {
	return Stamp{Fence: r.Uvarint(), Salt: uint32(r.Uvarint()), MetadataCapacity: int64(r.Uvarint())}
}
