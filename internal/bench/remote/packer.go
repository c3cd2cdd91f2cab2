package remote

import (
	"encoding/binary"
	"slices"
)

// Packer writes Snappy's block format for a caller that knows where its text repeats. The text itself is never built, and
// nothing is searched. The zero value is empty.
type Packer struct {
	out []byte
	// size is the length of the text so far.
	size int
	// The last pending bytes of the text repeat those that lie offset before, and are not yet in out.
	pending, offset int
}

// The kinds of element, and the most bytes that one with a short header stands for.
const (
	literalElement  = 0
	nearCopyElement = 2
	farCopyElement  = 3

	maxLiteral = 60
	maxCopy    = 64
)

// Size returns the position of the next byte of the text.
func (p *Packer) Size() int { return p.size }

// Repeat adds n bytes that are those at an earlier position.
func (p *Packer) Repeat(from, n int) {
	if p.size-from != p.offset {
		p.flush()
		p.offset = p.size - from
	}
	p.pending += n
	p.size += n
}

// Literal adds some bytes.
func (p *Packer) Literal(text []byte) {
	p.flush()
	p.size += len(text)
	for len(text) > 0 {
		n := min(len(text), maxLiteral)
		p.out = append(append(p.out, byte(n-1)<<2|literalElement), text[:n]...)
		text = text[n:]
	}
}

func (p *Packer) flush() {
	out, offset := p.out, p.offset
	for left := p.pending; left > 0; left -= maxCopy {
		length := byte(min(left, maxCopy)-1) << 2
		if offset < 1<<16 {
			out = append(out, length|nearCopyElement, byte(offset), byte(offset>>8))
		} else {
			out = append(out, length|farCopyElement, byte(offset), byte(offset>>8), byte(offset>>16), byte(offset>>24))
		}
	}
	p.out = out
	p.pending = 0
}

// Finish returns the body of a request, which the caller owns, and empties the packer.
func (p *Packer) Finish() []byte {
	p.flush()
	var space [binary.MaxVarintLen64]byte
	body := slices.Concat(binary.AppendUvarint(space[:0], uint64(p.size)), p.out)
	*p = Packer{out: p.out[:0]}
	return body
}
