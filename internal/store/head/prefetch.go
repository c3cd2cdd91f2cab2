package head

import "encoding/binary"

// PrefetchLen is the most buffers that Prefetch takes.
const PrefetchLen = 16

// Prefetch brings the newest chunks behind each buffer into the processor's cache. A load meets them one after another
// and waits for each. Here the chains advance side by side, so the waits overlap.
func (a *Arena) Prefetch(buffers []*Buffer) {
	const depth = 4 // about what a series writes between checkpoints
	var links [PrefetchLen]uint64
	for i, b := range buffers {
		links[i] = b.open.link()
	}
	for range depth {
		for i, link := range links[:len(buffers)] {
			if link > a.cut {
				links[i] = a.chunk(link).link()
			}
		}
	}
}

// link returns the number of the chunk before c.
func (c *chunk) link() uint64 { return binary.LittleEndian.Uint64(c[:]) >> linkShift }
