package batch

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/wire"
)

// Sections of an entry that only a primary adds, once old files may leave the disk.
const (
	sectionHorizon  wire.Field = 30
	sectionEvidence wire.Field = 31
)

// Horizon says which files a copy of the shard may keep only in the bucket: the files whose data is all from before Time, and
// from log entries up to Index. Neither bound ever goes back.
type Horizon struct {
	Time  int64
	Index uint64
}

// Max returns the least horizon that covers both.
func (h Horizon) Max(o Horizon) Horizon { return Horizon{max(h.Time, o.Time), max(h.Index, o.Index)} }

// Append encodes h for ReadHorizon.
func (h Horizon) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendVarint(dst, h.Time), h.Index)
}

// ReadHorizon reads what Horizon.Append wrote.
func ReadHorizon(r *wire.Reader) Horizon { return Horizon{r.Varint(), r.Uvarint()} }

// Entry returns the entry that only raises a shard's horizon to h.
func (h Horizon) Entry() []byte {
	return sectionHorizon.Append((&Upkeep{Floor: math.MinInt64}).Append(nil), h.Append)
}

// AppendEvidence adds Batch.Evidence to an entry, unless it is empty.
func AppendEvidence(entry, evidence []byte) []byte {
	return sectionEvidence.AppendBytes(entry, evidence)
}
