// Package unzip decompresses a sender's body of gzip or zstd, into memory that has been reserved first.
package unzip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"harborline.example/tidemark/internal/fault"
)

// An Encoding is a value of the header Content-Encoding. The zero value stands for the protocol's own.
type Encoding string

// The encodings that a Decoder knows.
const (
	Gzip Encoding = "gzip"
	Zstd Encoding = "zstd"
)

// IsKnown reports whether a Decoder takes the encoding.
func (e Encoding) IsKnown() bool { return e == Gzip || e == Zstd }

// A Decoder is safe for concurrent use.
type Decoder struct {
	zstd *zstd.Decoder
	gzip sync.Pool
}

// NewDecoder returns a Decoder, which needs no closing.
func NewDecoder() *Decoder {
	d := new(Decoder)
	d.zstd, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true)) // The options are valid.
	d.gzip.New = func() any { return new(gzip.Reader) }
	return d
}

var errNoRoom = errors.New("the body is longer than its buffer")

// Decode returns a body of up to limit bytes, in buf if that has room. It calls reserve before it takes so many bytes in all.
// A body that does not state its length is tried again with twice the room, since a stream would need a window of its own.
func (d *Decoder) Decode(e Encoding, buf, body []byte, limit int, reserve func(bytes int) error) ([]byte, error) {
	decode, room := d.fromZstd, zstdLength(body)
	if e == Gzip {
		decode, room = d.fromGzip, gzipLength(body)
	}
	for ; ; room = 2*room + 4096 {
		size := int(min(room, uint64(limit)))
		if err := reserve(size); err != nil {
			return nil, err
		}
		buf = slices.Grow(buf[:0], size)
		plain, err := decode(buf[:0:size], body)
		switch {
		case err == nil:
			return append(buf, plain...), nil // in place, unless zstd has moved to a buffer with some slack
		case !errors.Is(err, errNoRoom):
			return nil, fault.Invalid("the body is not in the format of %s: %v", e, err)
		case size == limit:
			return nil, fault.Limit("the body is over %d MiB once decompressed: send smaller batches", limit>>20)
		}
	}
}

// usualRatio is about how much metrics shrink.
const usualRatio = 16

// zstdLength is a guess: the length of the first frame, if that states one.
func zstdLength(body []byte) uint64 {
	var h zstd.Header
	if h.Decode(body) == nil && h.HasFCS {
		return h.FrameContentSize
	}
	return usualRatio * uint64(len(body))
}

// gzipLength is a guess: the length of the last member. In a body that was cut short those bytes are any number.
func gzipLength(body []byte) uint64 {
	const lengthBytes = 4
	if len(body) < lengthBytes {
		return 0
	}
	stated := binary.LittleEndian.Uint32(body[len(body)-lengthBytes:])
	return min(uint64(stated), 4*usualRatio*uint64(len(body)))
}

func (d *Decoder) fromZstd(dst, body []byte) ([]byte, error) {
	plain, err := d.zstd.DecodeAll(body, dst)
	// The library calls a block that does not fit in dst corrupt. With room for a whole block, that is the truth.
	const maxBlock = 128 << 10
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || (err != nil && cap(dst)-len(plain) < maxBlock) {
		return nil, errNoRoom
	}
	return plain, err
}

func (d *Decoder) fromGzip(dst, body []byte) ([]byte, error) {
	r := d.gzip.Get().(*gzip.Reader)
	defer d.gzip.Put(r)
	src := bytes.NewReader(body)
	defer src.Reset(nil) // or the pool would keep the body
	err := r.Reset(src)
	for err == nil && len(dst) < cap(dst) {
		var n int
		n, err = r.Read(dst[len(dst):cap(dst)])
		dst = dst[:len(dst)+n]
	}
	if err == nil {
		_, err = io.ReadFull(r, make([]byte, 1))
	}
	switch {
	case err == nil:
		return nil, errNoRoom
	case errors.Is(err, io.EOF):
		return dst, nil
	}
	return nil, err
}
