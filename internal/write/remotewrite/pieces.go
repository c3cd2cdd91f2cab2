package remotewrite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"
	"unsafe"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// A sender drops a batch that gets 400, and never splits it. So a body that is over a limit is put on a tape and stored
// in pieces, or one target's huge labels would cost all others their samples. Whatever keeps a valid sample out is a refusal.
// The work goes on for as long as the sender waits: a write that met a limit on its time would meet it again at every try.

const (
	maxPiece = 16 << 20
	// A series is cut into items of about so many samples or bytes, so that any one item fits in a request.
	itemSamples = 4096
	itemBytes   = 64 << 10
	// longestSilence is how long the sender may take over its next bytes.
	longestSilence = time.Minute
)

var (
	errBusy      = fault.Refused("the write is over this gateway's limits, and it stores one such at a time")
	errHugeField = fault.Invalid("a series' labels, or one sample, are far over their limit")
)

// splitter stores one body in pieces.
type splitter struct {
	*Receiver
	version Version
	from    route.Origin
	since   route.Moment // of the whole write, so that no piece passes a deletion that came after it
	limit   int          // of one request

	tape    *tape
	symbols *symbolIndex // 2.0 only
	piece   []item
	size    int

	written route.Written
	lost    error // why the first of the invalid samples is
}

// item is a series' labels and metadata with some of its samples, or with no tag, another field of the request.
type item struct {
	tag        uint64
	head, rest []byte
}

// storeInPieces returns tooLarge, with what became of the samples, unless the body should be sent again.
func (s *splitter) storeInPieces(ctx context.Context, head []byte, src io.Reader, tooLarge error) (route.Written, error) {
	if !s.splitting.TryLock() { // which bounds the memory that no request counts
		if other := s.beingSplit.Load(); other == nil || !other.CutIfStalled() || !s.beingSplit.CompareAndSwap(other, nil) {
			return route.Written{}, errBusy
		}
		s.splitting.Lock()
	}
	defer s.splitting.Unlock()
	rest := route.Watch(src)
	s.beingSplit.Store(rest)
	defer s.beingSplit.Store(nil)
	conn, _ := src.(timed)
	err := s.run(ctx, io.MultiReader(bytes.NewReader(head), unhurried{rest, conn}))
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return route.Written{}, err
	}
	if err = cmp.Or(err, s.lost); err != nil {
		return s.written, fault.Limit("%v. %d of its samples are stored all the same, but not all: %v", tooLarge, s.written.Floats+s.written.Histograms, err)
	}
	return s.written, fault.Limit("%v. Its samples are stored all the same", tooLarge)
}

// timed is a body whose reads fail at a deadline.
type timed interface{ SetReadDeadline(time.Time) }

// unhurried reads a body whose sender has to wait while pieces are stored, so that time must not count against it.
type unhurried struct {
	body *route.Watched
	conn timed // or nil
}

func (u unhurried) Read(p []byte) (int, error) {
	if u.conn == nil {
		return u.body.Read(p)
	}
	u.conn.SetReadDeadline(time.Now().Add(longestSilence))
	n, err := u.body.Read(p)
	if errors.Is(err, io.EOF) { // The server now reads on to notice a hang-up, and would take a timeout for one.
		u.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}

func stopped(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return fault.Refused("the write is over this gateway's limits, and was not all stored in time: %w", err)
	}
	return nil
}

func (s *splitter) run(ctx context.Context, src io.Reader) (err error) {
	file := s.writer.Scratch()
	defer file.Close()
	if s.tape, err = newTape(ctx, src, file, s.limit); err == nil && s.version == V2 {
		if s.symbols, err = indexSymbols(s.tape); err == nil {
			// A few refs can stand for any amount of work, and a server notices a hang-up only once it has all of the body.
			err = s.tape.readToEnd()
		}
	}
	if err != nil {
		return err
	}
	err = s.tape.walk(s.tape.whole(), func(f span) error {
		switch {
		case s.version == V1 && f.tag == v1Series, s.version == V2 && f.tag == v2Series:
			return s.addSeries(ctx, f)
		case s.version == V2 && f.tag == v2Symbol:
			return nil
		}
		field, err := s.appendSmall(nil, f, f.tag == v1Series || f.tag == v2Series)
		if err != nil {
			return err
		}
		return s.add(ctx, item{rest: field})
	})
	if err != nil && fault.KindOf(err) != fault.KindInvalid {
		return err
	}
	return cmp.Or(s.store(ctx, s.piece), err)
}

// appendSmall appends a field unless it is too large to be valid.
func (s *splitter) appendSmall(dst []byte, f span, hasSamples bool) ([]byte, error) {
	if f.size() <= s.limit/8 {
		return s.tape.appendTo(dst, f.start, f.to)
	}
	if hasSamples {
		s.lost = cmp.Or(s.lost, errHugeField)
	}
	return dst, nil
}

func (s *splitter) inHead(f span) bool {
	if s.version == V1 {
		return f.tag == v1Label
	}
	return f.tag == v2Refs || f.tag == v2Ref || f.tag == v2Metadata
}

func (s *splitter) isExemplar(f span) bool {
	return (s.version == V1 && f.tag == v1Exemplar) || (s.version == V2 && f.tag == v2Exemplar)
}

// addSeries walks a series twice, since its labels may follow its samples.
func (s *splitter) addSeries(ctx context.Context, series span) error {
	it, headBytes, samples := item{tag: series.tag}, 0, 0
	err := s.tape.walk(series, func(f span) (err error) {
		if s.inHead(f) {
			headBytes += f.size()
			if headBytes <= s.limit/8 {
				it.head, err = s.tape.appendTo(it.head, f.start, f.to)
			}
		}
		return err
	})
	if err != nil || headBytes > s.limit/8 {
		s.lost = cmp.Or(s.lost, errHugeField)
		return err
	}
	err = s.tape.walk(series, func(f span) (err error) {
		if s.inHead(f) {
			return nil
		}
		if samples == itemSamples || (len(it.rest)+f.size() > itemBytes && samples > 0) {
			if err := s.add(ctx, it); err != nil {
				return err
			}
			it.rest = nil
			samples = 0
		}
		samples++
		it.rest, err = s.appendSmall(it.rest, f, !s.isExemplar(f))
		return err
	})
	if err != nil {
		return err
	}
	return s.add(ctx, it)
}

func (s *splitter) add(ctx context.Context, it item) error {
	s.piece = append(s.piece, it)
	s.size = s.size + len(it.head) + len(it.rest) + int(unsafe.Sizeof(it))
	if s.size < min(s.limit/8, maxPiece) {
		return nil
	}
	piece := s.piece
	s.piece = nil
	s.size = 0
	return s.store(ctx, piece)
}

// store commits some items, in halves if they are too large once decoded.
func (s *splitter) store(ctx context.Context, piece []item) error {
	if len(piece) == 0 {
		return nil
	}
	if err := stopped(ctx); err != nil {
		return err
	}
	written, err := s.commit(ctx, piece)
	s.written = s.written.Plus(written)
	switch kind, half := fault.KindOf(err), len(piece)/2; {
	case err == nil:
	case kind == fault.KindInvalid:
		s.lost = cmp.Or(s.lost, err)
	case kind != fault.KindLimit:
		return err
	case half == 0:
		s.lost = cmp.Or(s.lost, errHugeField)
	default:
		if err := s.store(ctx, piece[:half]); err != nil {
			return err
		}
		return s.store(ctx, piece[half:])
	}
	return nil
}

// encode makes a request of a piece.
func (s *splitter) encode(piece []item) (data []byte, err error) {
	var (
		symbols *numbering
		series  []byte
	)
	if s.version == V2 {
		symbols = s.symbols.number(s.limit / 4)
	}
	for _, it := range piece {
		if it.tag == 0 {
			data = append(data, it.rest...)
			continue
		}
		if symbols == nil {
			series = append(append(series[:0], it.head...), it.rest...)
		} else if series, err = symbols.appendHead(series[:0], it.head); err != nil {
			return nil, err
		} else {
			series = symbols.appendRest(series, it.rest)
		}
		data = appendField(data, it.tag, series)
	}
	if symbols == nil {
		return data, nil
	}
	return symbols.appendTable(data)
}

func (s *splitter) commit(ctx context.Context, piece []item) (route.Written, error) {
	data, err := s.encode(piece)
	if err != nil {
		return route.Written{}, err
	}
	req, err := s.writer.BeginSince(ctx, 4*int64(len(data)), s.since)
	if err != nil {
		return route.Written{}, err
	}
	defer req.Release()
	req.From(s.from)
	req.Hold(int64(len(data)))
	b := &body{Format: Format{Version: s.version}, message: &message{hasher: s.writer.Hasher(), data: data}}
	if s.version == V2 {
		err = b.message.readSymbols()
	}
	if err == nil {
		err = b.decode(req)
	}
	if err != nil {
		return route.Written{}, err
	}
	return commit(req, s.version)
}
