package pointzip

import (
	"encoding/binary"
	"math/bits"

	"harborline.example/tidemark/internal/api/promjson"
)

// points compresses text. A search must finish one point before it knows where the next begins. With the joints given, the
// processor works on several at once.
func (z *Zipper) points(w bitWriter, out, text []byte, joints []promjson.Joint) bitWriter {
	const room = 64      // for a joint, a value and a word
	done, before := 0, 0 // before is where the last joint began
	for _, j := range joints {
		at, size, back := int(j.At), int(j.Size), int(j.Back)
		if at > len(text)-room {
			break
		}
		if at > done {
			w = z.search(w, out, text[:at], done)
		}
		here := (*[room]byte)(text[at:])
		if uint(back-1) >= uint(min(at, window)) {
			back = at - before // The point before has most of the time's digits.
		}
		same := 0
		if back <= window && back > 0 {
			same = sameBytes(here, (*[room]byte)(text[at-back:]))
		}
		end := size + int(j.Value)
		if same = min(same, end); same == 24 {
			same = min(matchLength(text, at, back), end)
		}
		if same >= 8 {
			v, n := z.book.match(same, back)
			w = w.put(out, v, n)
		} else {
			same = 0
		}
		for ; same < size; same++ {
			c := z.book.symbols[here[same&(room-1)]]
			w = w.put(out, uint64(c.bits), uint(c.n))
		}
		w = w.digits(out, text[at+same:], uint(end-same))
		done, before = at+end, at
	}
	return z.search(w, out, text, done)
}

// sameBytes returns how many bytes at their starts are equal, up to 24.
func sameBytes(a, b *[64]byte) int {
	equal := func(i int) int {
		return bits.TrailingZeros64(binary.LittleEndian.Uint64(a[i:])^binary.LittleEndian.Uint64(b[i:])) / 8
	}
	n := equal(0)
	n += equal(8) * (n >> 3)
	return n + equal(16)*(n>>4)
}

// digits writes the first n characters of text, which are at most 24 and from '.' to '9'.
func (w bitWriter) digits(out, text []byte, n uint) bitWriter {
	if n <= 8 {
		return w.put(out, reversed(nibbles(load(text, 0)))&(1<<(4*n&63)-1), 4*n)
	}
	first, split := reversed(nibbles(load(text, 0))|nibbles(load(text, 8))<<32), min(4*n, 48)
	w = w.put(out, first&(1<<(split&63)-1), split)
	return w.put(out, (first>>48|reversed(nibbles(load(text, 16)))<<16)&(1<<((4*n-split)&63)-1), 4*n-split)
}
