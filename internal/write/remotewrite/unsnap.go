package remotewrite

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"harborline.example/tidemark/internal/fault"
)

var errFarCopy = fault.Invalid("its compression refers further back than this gateway can remember")

// unsnapper decompresses one snappy block as a stream, which the libraries cannot. It remembers only a window of what it
// has given out. The format allows a copy from any distance, but Prometheus and vmagent keep to 64 KiB.
type unsnapper struct {
	src    *bufio.Reader
	window []byte // a ring
	at     int    // bytes given out
	size   int
	// What is left of the present element, and how far back it copies from, or 0 for a literal.
	left, back int
}

func newUnsnapper(src io.Reader, window int) (*unsnapper, error) {
	u := &unsnapper{src: bufio.NewReader(src)}
	size, err := binary.ReadUvarint(u.src)
	u.size = int(size) // readHead has checked it
	u.window = make([]byte, max(1, min(u.size, window)))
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

func (u *unsnapper) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		switch {
		case u.at == u.size:
			return n, io.EOF
		case u.left == 0:
			err = u.nextElement()
			continue
		}
		to := u.window[u.at%len(u.window):]
		to = to[:min(len(to), u.left, len(p)-n)]
		if u.back > 0 {
			to = to[:copy(to[:min(len(to), u.back)], u.window[(u.at-u.back)%len(u.window):])]
		} else if _, err := io.ReadFull(u.src, to); err != nil {
			return n, readError(err)
		}
		n, u.at, u.left = n+copy(p[n:], to), u.at+len(to), u.left-len(to)
	}
	return n, err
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
	case back > len(u.window):
		return errFarCopy
	}
	u.left, u.back = left, back
	return nil
}
