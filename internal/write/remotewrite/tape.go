package remotewrite

import (
	"context"
	"io"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

const pageBytes = 64 << 10

// tape gives access to any part of a body of any size, in bounded memory. It decompresses the body as far as it is asked for, and
// keeps it in pages that are compressed one by one: the first in memory, the others in a file. A disk that fails matters only
// once such a page is needed again, so a body that is read straight through needs none.
type tape struct {
	ctx      context.Context // ends the work
	src      *unsnapper
	file     *route.Scratch
	capacity int // for more pages in memory

	pages  []page
	last   []byte // follows them
	recent *simplelru.LRU[int, []byte]
	filed  int64
}

type page struct {
	packed   []byte // or else it is in the file
	at, size int64
	lost     error
}

// newTape keeps up to half of memory in compressed pages, and a quarter in those that were used last.
func newTape(ctx context.Context, src io.Reader, file *route.Scratch, memory int) (*tape, error) {
	u, err := newUnsnapper(src)
	recent, _ := simplelru.NewLRU[int, []byte](max(2, memory/4/pageBytes), nil) // fails only for a size below 1
	return &tape{ctx: ctx, src: u, file: file, capacity: memory / 2, last: make([]byte, 0, pageBytes), recent: recent}, err
}

// view returns some bytes from an offset on, which must be within the body. They never change.
func (t *tape) view(at int) ([]byte, error) {
	for t.src.at <= at {
		if len(t.last) == pageBytes {
			if err := t.turnPage(); err != nil {
				return nil, err
			}
		}
		n, err := t.src.read(t.last[len(t.last):pageBytes], t.view)
		if err != nil {
			return nil, err
		}
		t.last = t.last[:len(t.last)+n]
	}
	i := at / pageBytes
	if i == len(t.pages) {
		return t.last[at%pageBytes:], nil
	}
	data, ok := t.recent.Get(i)
	if !ok {
		var err error
		if data, err = t.unpack(t.pages[i]); err != nil {
			return nil, err
		}
		t.recent.Add(i, data)
	}
	return data[at%pageBytes:], nil
}

// readToEnd takes all that the sender has yet to send.
func (t *tape) readToEnd() error {
	if t.src.at < t.src.size {
		if _, err := t.view(t.src.size - 1); err != nil {
			return err
		}
	}
	_, err := io.Copy(io.Discard, t.src.src)
	return readError(err)
}

func (t *tape) turnPage() error {
	packed := s2.Encode(nil, t.last)
	p := page{at: t.filed, size: int64(len(packed))}
	if len(packed) <= t.capacity {
		p.packed, t.capacity = append([]byte(nil), packed...), t.capacity-len(packed)
	} else {
		p.lost, t.filed = t.file.Store(packed, p.at), t.filed+p.size
	}
	t.recent.Add(len(t.pages), t.last)
	t.pages = append(t.pages, p)
	t.last = make([]byte, 0, pageBytes)
	return stopped(t.ctx)
}

func (t *tape) unpack(p page) (data []byte, err error) {
	if err := stopped(t.ctx); err != nil {
		return nil, err
	}
	if err = p.lost; err == nil && p.packed == nil {
		p.packed, err = t.file.Load(p.at, p.size)
	}
	if err == nil {
		data, err = s2.Decode(nil, p.packed)
	}
	if err != nil {
		return nil, fault.Refused("the write is over this gateway's memory, and cannot wait in its folder: %v", err)
	}
	return data, nil
}

// appendTo appends the bytes from one offset to before another.
func (t *tape) appendTo(dst []byte, from, to int) ([]byte, error) {
	for from < to {
		p, err := t.view(from)
		if err != nil {
			return dst, err
		}
		p = p[:min(len(p), to-from)]
		dst, from = append(dst, p...), from+len(p)
	}
	return dst, nil
}

// span is where a protobuf field lies: it starts at start, and its value, after any length, goes from from to before to.
type span struct {
	tag             uint64
	start, from, to int
}

func (s span) size() int { return s.to - s.start }

// whole is the body, as the value of a field.
func (t *tape) whole() span { return span{to: t.src.size} }

// walk visits the fields of a message.
func (t *tape) walk(message span, visit func(span) error) error {
	for at := message.from; at < message.to; {
		f, err := t.field(at, message.to)
		if err == nil {
			err = visit(f)
		}
		if err != nil {
			return err
		}
		at = f.to
	}
	return nil
}

// field returns the field at an offset of a message that ends before end.
func (t *tape) field(at, end int) (span, error) {
	var buffer [20]byte // two varints
	head, err := t.appendTo(buffer[:0], at, min(end, at+len(buffer)))
	if err != nil {
		return span{}, err
	}
	number, kind, tagBytes := protowire.ConsumeTag(head)
	size, n := uint64(0), -1
	if tagBytes > 0 && kind == delimited {
		size, n = protowire.ConsumeVarint(head[tagBytes:])
	} else if tagBytes > 0 && kind != protowire.StartGroupType {
		n = protowire.ConsumeFieldValue(number, kind, head[tagBytes:])
	}
	from := at + tagBytes + n
	if n < 0 || size > uint64(end-from) {
		return span{}, errMalformed
	}
	return span{protowire.EncodeTag(number, kind), at, from, from + int(size)}, nil
}
