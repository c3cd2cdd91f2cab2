package block

import "bytes"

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
	first   int64
	count   int
	encoded []byte
	times   Column
}

func (m *Memo) rewind() {
	if m != nil {
		m.next = 0
	}
}

// readTimes decodes the column of times with which in starts.
func (m *Memo) readTimes(out *Column, in *Input, b *Block) {
	if m == nil || m.next == maxRemembered {
		out.read(in, b.MinT, b.Count, 0, b.Count)
		return
	}
	if m.next == len(m.blocks) {
		m.blocks = append(m.blocks, new(rememberedTimes))
	}
	last, body := m.blocks[m.next], in.rest
	m.next++
	if last.first == b.MinT && last.count == b.Count && bytes.HasPrefix(body, last.encoded) {
		in.Take(len(last.encoded))
		copy(out[:b.Count], last.times[:])
		return
	}
	if out.read(in, b.MinT, b.Count, 0, b.Count); !in.failed {
		last.count = 0 // in case reading the mapped bytes faults
		last.encoded = append(last.encoded[:0], body[:len(body)-in.Len()]...)
		last.first, last.count = b.MinT, copy(last.times[:], out[:b.Count])
	}
}
