package writers

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

// Delta points are added up, so a retry must not count twice, and a second point with the same time and value must not be lost.
// The stored sample cannot tell those cases apart. So a series remembers a fingerprint of each recent point.

// A series remembers a delta's fingerprint until it gets a delta that is DeltaMemory milliseconds newer, which is twice as long
// as a collector retries by default. It remembers at most MaxDeltas.
const (
	DeltaMemory = 10 * 60_000
	MaxDeltas   = 128
)

// knownDelta has the low halves of a stored point's time and fingerprint.
type knownDelta struct{ t, fingerprint uint32 }

// knownDeltas is in the order of their arrival.
type knownDeltas []knownDelta

// Add carries out batch.Add. It answers 0 only if the sample at that time is known to be this very point. So each acknowledged
// point has a sample of its own, and no point has two.
func (s *Series) Add(c *batch.Claim, t int64, st Store) batch.Cause {
	if s.deltas == nil {
		s.deltas = new(knownDeltas)
	}
	point := knownDelta{uint32(t), uint32(c.Start)}
	if st.Has() {
		return s.deltas.judgeEqual(point)
	}
	cause := st.Put()
	if cause == batch.Conflict {
		return batch.Beside
	}
	if cause == 0 {
		s.deltas.add(point)
	}
	return cause
}

// judgeEqual answers a point that has found its own value at its time. A time is listed twice only after a deletion.
func (known *knownDeltas) judgeEqual(point knownDelta) batch.Cause {
	for _, stored := range slices.Backward(*known) {
		if stored == point {
			return 0
		}
		if stored.t == point.t {
			return batch.Beside
		}
	}
	return batch.Unconfirmed
}

func (known *knownDeltas) add(point knownDelta) {
	list := *known
	forgotten := max(len(list)+1-MaxDeltas, 0)
	for forgotten < len(list) && int32(point.t-list[forgotten].t) > DeltaMemory {
		forgotten++
	}
	*known = append(slices.Delete(list, 0, forgotten), point)
}

func (known *knownDeltas) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(*known)))
	var previous uint32
	for _, point := range *known {
		dst = binary.AppendVarint(dst, int64(int32(point.t-previous)))
		dst = binary.AppendUvarint(dst, uint64(point.fingerprint))
		previous = point.t
	}
	return dst
}

func readDeltas(r *wire.Reader) *knownDeltas {
	var (
		known knownDeltas
		t     uint32
	)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		t += uint32(r.Varint())
		known = append(known, knownDelta{t, uint32(r.Uvarint())})
	}
	return &known
}
