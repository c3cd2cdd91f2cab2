package block

import (
	"bytes"

	"harborline.example/tidemark/internal/wire"
)

// maxRemembered blocks hold a day of samples 4 s apart, and take a Memo a quarter of a megabyte.
const maxRemembered = 120

// Memo remembers the times of the blocks that the last series had. Series of one scrape have the same, so when they are
// loaded in turn, only the first decodes them. A block's times are taken from it only if their encoding is equal byte
// for byte, so it cannot change what a load gives. The zero value is ready, and a nil Memo remembers nothing.
type Memo struct {
	blocks []*rememberedTimes
	next   int // the number of blocks that this load has read
}

type rememberedTimes struct {
	first    int64
	count    int
	encoded  []byte
	checksum uint32 // of encoded
	times    Column
}

func (m *Memo) rewind() {
	if m != nil {
		m.next = 0
	}
}

// recall returns the times of b, which is the next block of a load, or nil if they are not remembered.
func (m *Memo) recall(b *Block) *rememberedTimes {
	if m == nil {
		return nil
	}
	m.next++
	if m.next <= len(m.blocks) {
		if last := m.blocks[m.next-1]; last.first == b.MinT && last.count == b.Count && bytes.Equal(b.times, last.encoded) {
			return last
		}
	}
	return nil
}

// remember takes the times of the block that recall has just not known.
func (m *Memo) remember(b *Block, times *Column) {
	if m == nil || m.next > maxRemembered {
		return
	}
	for len(m.blocks) < m.next {
		m.blocks = append(m.blocks, new(rememberedTimes))
	}
	last := m.blocks[m.next-1]
	last.count = 0 // in case reading the mapped bytes faults
	last.encoded = append(last.encoded[:0], b.times...)
	last.first, last.checksum, last.count = b.MinT, wire.Checksum(last.encoded), copy(last.times[:], times[:b.Count])
}
