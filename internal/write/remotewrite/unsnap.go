package remotewrite

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"harborline.example/tidemark/internal/fault"
)

// unsnapper decompresses one snappy block as a stream, which the libraries cannot.
type unsnapper struct {
	src  *bufio.Reader
	at   int // bytes given out
	size int
	// What is left of the present element, and how far back it copies from, or 0 for a literal.
	left, back int
}

func newUnsnapper(src io.Reader) (*unsnapper, error) {
	u := &unsnapper{src: bufio.NewReader(src)}
	size, err := binary.ReadUvarint(u.src)
	u.size = int(size) // readHead has checked it
	return u, readError(err)
}

// readError tells a body that has ended early from a connection that has failed.
func readError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errNotSnappy
	}
	return fault.Refused("reading the body: %w", err)
}

// read gives out some more bytes, of which there must be one. past returns some of those given out, from an offset on.
func (u *unsnapper) read(p []byte, past func(at int) ([]byte, error)) (n int, _ error) {
	if u.left == 0 {
		if err := u.nextElement(); err != nil {
			return 0, err
		}
	}
	p = p[:min(len(p), u.left)]
	if u.back == 0 {
		if _, err := io.ReadFull(u.src, p); err != nil {
			return 0, readError(err)
		}
		n = len(p)
	} else {
		from, err := past(u.at - u.back)
		if err != nil {
			return 0, err
		}
		for n = copy(p, from); n >= u.back && n < len(p); { // a copy may overlap what it makes
			n += copy(p[n:], p[:n])
		}
	}
	u.at = u.at + n
	u.left = u.left - n
	return n, nil
}

func (u *unsnapper) nextElement() error {
	tag, err := u.src.ReadByte()
	number := func(bytes int) (v int) {
		for i := 0; i < bytes && err == nil; i++ {
			var b byte
			b, err = u.src.ReadByte()
			v |= int(b) << (8 * i)
		}
		return v
	}
	kind, high := tag&3, int(tag>>2)
	left, back := high+1, 0
	switch {
	case kind == 0 && high >= 60:
		left = number(high-59) + 1
	case kind == 1:
		left, back = high&7+4, high>>3<<8|number(1)
	case kind > 1:
		back = number(2 * int(kind-1))
	}
	switch {
	case err != nil:
		return readError(err)
	case kind > 0 && back == 0, back > u.at, left > u.size-u.at:
		return errNotSnappy
	}
	u.left = left
	u.back = back
	return nil
}
