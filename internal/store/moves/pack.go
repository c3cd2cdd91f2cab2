package moves

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// leastPacked is the fewest floats of a series that are smaller as a record than as samples of an entry.
const leastPacked = 16

// packedFloats is the history in a Load, packed as in a file. It takes a fraction of the link and the logs that plain samples would.
type packedFloats struct {
	records []byte
	index   []byte // for each record: its series' index among the entry's defines, and its offset
}

// floatPacker builds packedFloats. The zero value is ready.
type floatPacker struct {
	packedFloats
	writer block.Writer
}

func (p *floatPacker) add(ref batch.Ref, floats *block.Samples) {
	if len(p.records) == 0 {
		p.records = append(p.records, 0) // Readers take offset 0 for no timeline.
	}
	var offset int64
	p.writer.Add(floats)
	p.records, offset = p.writer.Finish(p.records, 0, 0)
	p.index = binary.AppendUvarint(p.index, uint64(ref.Slot()))
	p.index = binary.AppendUvarint(p.index, uint64(offset))
}

func (p *floatPacker) reset() {
	p.records = p.records[:0]
	p.index = p.index[:0]
	p.writer.ForgetTimelines()
}

// unpack adds the floats to the Load's entry.
func (p packedFloats) unpack(b *batch.Batch) error {
	var record block.Record
	floats := block.Samples{Memo: new(block.Memo)}
	for index := block.NewInput(p.index); index.Len() > 0; {
		define, offset := index.Uvarint(), index.Uvarint()
		if index.Err() != nil || define >= uint64(len(b.Defines)) || offset >= uint64(len(p.records)) {
			return wire.ErrMalformed
		}
		if err := record.Open(p.records, int(offset), 0); err != nil {
			return err
		}
		floats.Reset()
		if err := record.Load(math.MinInt64, math.MaxInt64, &floats); err != nil {
			return err
		}
		ref := batch.MakeRef(uint32(define), batch.ProvisionalGen)
		for i, t := range floats.T {
			b.Floats = append(b.Floats, batch.Float{Ref: ref, T: t, V: floats.V[i]})
		}
	}
	return nil
}
