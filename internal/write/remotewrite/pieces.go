package remotewrite

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// A sender drops a batch that gets 400, and never splits it. So a body that is over a limit is read as a stream and stored
// in pieces, or one target's huge labels would cost all others their samples.

const (
	maxPiece = 16 << 20
	// maxTries at pieces bound the work for a small body that stands for very much.
	maxTries = 256
)

var (
	errBusy       = fault.Refused("the write is over this gateway's limits, and it stores one such at a time")
	errHugeSeries = fault.Invalid("a series is over the limit by itself")
	errTooMany    = fault.Invalid("the rest is left out after %d pieces", maxTries)
)

// splitter stores one body in pieces.
type splitter struct {
	*Receiver
	version Version
	from    route.Origin
	limit   int // of one request

	symbols symbolTable

	tries   int
	written route.Written
	lost    error // why the first of the samples that were not stored was not
}

// storeInPieces returns tooLarge, with what became of the samples, unless the body should be sent again.
func (r *Receiver) storeInPieces(ctx context.Context, v Version, head []byte, rest *route.Watched, from route.Origin, tooLarge error) (route.Written, error) {
	if !r.splitting.TryLock() { // which bounds the memory that no request counts
		if other := r.beingSplit.Load(); other == nil || !other.CutIfStalled() || !r.beingSplit.CompareAndSwap(other, nil) {
			return route.Written{}, errBusy
		}
		r.splitting.Lock()
	}
	defer r.splitting.Unlock()
	r.beingSplit.Store(rest)
	defer r.beingSplit.Store(nil)
	s := splitter{Receiver: r, version: v, from: from, limit: int(r.writer.MaxRequest()), symbols: symbolTable{writer: r.writer}}
	defer s.symbols.close()
	err := s.run(ctx, io.MultiReader(bytes.NewReader(head), rest))
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return route.Written{}, err
	}
	if err = cmp.Or(err, s.lost); err != nil {
		return s.written, fault.Limit("%v. %d of its samples are stored all the same, but not all: %v", tooLarge, s.written.Floats+s.written.Histograms, err)
	}
	return s.written, fault.Limit("%v. Its samples are stored all the same", tooLarge)
}

func (s *splitter) run(ctx context.Context, src io.Reader) error {
	u, err := newUnsnapper(src, s.limit/4)
	if err != nil {
		return err
	}
	var piece [][]byte
	for in, size := bufio.NewReader(u), 0; ; {
		field, err := s.next(in)
		if field != nil {
			piece, size = append(piece, field), size+len(field)+int(unsafe.Sizeof(field))
		}
		if err == nil && size < min(s.limit/8, maxPiece) {
			continue
		}
		if err := s.store(ctx, piece); err != nil {
			return err
		}
		if piece, size = nil, 0; errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// next reads one field of the request, and returns it if it belongs in a piece. At the end it returns io.EOF.
func (s *splitter) next(in *bufio.Reader) (field []byte, err error) {
	head, err := in.Peek(2 * binary.MaxVarintLen64)
	if len(head) == 0 {
		return nil, err
	}
	number, kind, tagBytes := protowire.ConsumeTag(head)
	size, headBytes := uint64(0), -1
	if tagBytes > 0 && kind == delimited {
		size, headBytes = protowire.ConsumeVarint(head[tagBytes:])
	} else if tagBytes > 0 {
		headBytes = protowire.ConsumeFieldValue(number, kind, head[tagBytes:])
	}
	if headBytes < 0 || size >= 1<<32 {
		return nil, cutShort(cmp.Or(err, io.EOF))
	}
	total, symbol := tagBytes+headBytes+int(size), s.version == V2 && protowire.EncodeTag(number, kind) == v2Symbol
	switch {
	case symbol:
		err = s.symbols.read(in, total)
		s.lost = cmp.Or(s.lost, s.symbols.lost)
	case total <= s.limit/4:
		field = make([]byte, total)
		_, err = io.ReadFull(in, field)
	default:
		s.lost = cmp.Or(s.lost, errHugeSeries)
		_, err = in.Discard(total)
	}
	if err != nil {
		return nil, cutShort(err)
	}
	return field, nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errMalformed
	}
	return err
}

// store commits some fields, in halves if they are too large once decoded.
func (s *splitter) store(ctx context.Context, piece [][]byte) error {
	if len(piece) == 0 {
		return nil
	}
	if s.tries++; s.tries > maxTries {
		return errTooMany
	}
	if err := ctx.Err(); err != nil {
		return fault.Refused("the sender has given up: %w", err)
	}
	written, err := s.commit(ctx, piece)
	s.written = route.Written{Floats: s.written.Floats + written.Floats, Histograms: s.written.Histograms + written.Histograms, Standby: s.written.Standby + written.Standby}
	switch kind, half := fault.KindOf(err), len(piece)/2; {
	case err == nil:
	case kind == fault.KindInvalid:
		s.lost = cmp.Or(s.lost, err)
	case kind != fault.KindLimit:
		return err
	case half == 0:
		s.lost = cmp.Or(s.lost, errHugeSeries)
	default:
		if err := s.store(ctx, piece[:half]); err != nil {
			return err
		}
		return s.store(ctx, piece[half:])
	}
	return nil
}

func (s *splitter) commit(ctx context.Context, piece [][]byte) (route.Written, error) {
	data, err := s.symbols.before(piece)
	if err != nil {
		return route.Written{}, err
	}
	req, err := s.writer.Begin(ctx, 4*int64(len(data)))
	if err != nil {
		return route.Written{}, err
	}
	defer req.Release()
	req.From(s.from)
	req.Hold(int64(len(data)))
	b := &body{version: s.version, message: &message{hasher: s.writer.Hasher(), data: data}}
	if s.version == V2 {
		err = b.message.readSymbols()
	}
	if err == nil {
		err = b.decode(req)
	}
	if err != nil {
		return route.Written{}, err
	}
	return req.Commit()
}
