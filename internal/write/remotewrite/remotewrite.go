// Package remotewrite decodes Prometheus remote write 1.0 and 2.0 into a
// route.Request.
//
// It walks the protobuf in place and names each series by a hash of its encoded
// labels, so a series that the cluster knows costs no allocation. A body that is
// not well formed is rejected whole, and one that is too large is stored in pieces.
// Start timestamps are ignored.
package remotewrite

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/remotewrite/snap"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/unzip"
)

// Limits on a body, before and after decompression.
const (
	MaxBodyBytes    = 32 << 20
	MaxDecodedBytes = 128 << 20 // holds Prometheus' batch of 2,000, however long their labels
)

// expansion is about what a request takes for each byte of its message.
const expansion = 4

// usualMessage bytes hold 2,000 series of a service mesh. A buffer of that size is kept even after a small request, or one
// request in 25 would need a new megabyte.
const usualMessage = 4 << 20

// Receiver is safe for concurrent use.
type Receiver struct {
	writer           *route.Writer
	unzip            *unzip.Decoder
	bodies, messages sync.Pool
	splitting        sync.Mutex
	beingSplit       atomic.Pointer[route.Watched]
}

// New returns a Receiver that writes to w.
func New(w *route.Writer) *Receiver {
	r := &Receiver{writer: w, unzip: unzip.NewDecoder()}
	r.bodies.New = func() any { return &body{receiver: r} }
	r.messages.New = func() any { return &message{hasher: w.Hasher()} }
	return r
}

// Write stores the request that src holds. Its errors are those of route.
func (r *Receiver) Write(ctx context.Context, v Version, src io.Reader) (route.Written, error) {
	return r.WriteFrom(ctx, Format{Version: v}, src, route.Origin{})
}

// WriteFrom is Write for a sender that may be a replica of a pair. Its error may also be an *Unsupported.
func (r *Receiver) WriteFrom(ctx context.Context, f Format, src io.Reader, from route.Origin) (route.Written, error) {
	b := r.bodies.Get().(*body)
	defer r.bodies.Put(b)
	defer b.close()
	b.Format = f
	since := r.writer.Arrived()
	written, err := r.storeWhole(ctx, b, src, from, since)
	if f.Encoding != "" {
		return written, needsSnappy(f, err)
	}
	if fault.KindOf(err) == fault.KindLimit && !from.History { // A load of history sizes its own requests.
		b.close()
		s := splitter{Receiver: r, version: f.Version, from: from, since: since, limit: int(r.writer.MaxRequest())}
		return s.storeInPieces(ctx, b.compressed, src, err)
	}
	return written, err
}

func (r *Receiver) storeWhole(ctx context.Context, b *body, src io.Reader, from route.Origin, since route.Moment) (route.Written, error) {
	size, err := b.readHead(src)
	if err == nil {
		err = r.writer.Fits(int64(size)) // a small gateway takes less than MaxDecodedBytes
	}
	if err != nil {
		return route.Written{}, err
	}
	req, err := r.writer.BeginSince(ctx, 0, since)
	if err != nil {
		return route.Written{}, err
	}
	defer req.Release()
	req.From(from)
	if err := b.readRest(ctx, req, src, size); err != nil {
		return route.Written{}, err
	}
	if err := b.decode(req); err != nil {
		return route.Written{}, err
	}
	violation := b.message.violation
	// The next request reuses the decompressed buffer while it is still in the
	// CPU's cache. Should Commit need labels, the body is decompressed again.
	b.close()
	written, err := commit(req, b.Version)
	return written, cmp.Or(err, violation)
}

// body is a compressed request. It implements route.Body.
type body struct {
	Format
	receiver   *Receiver
	compressed []byte
	message    *message // nil unless open
}

// message is a decompressed request.
type message struct {
	hasher         route.Hasher
	keyer          *route.Keyer // while it is decoded into a keyed request
	data           []byte
	exemplarLabels []labels.Label
	keyed          keyedLabels // 1.0 only
	// 2.0 only.
	keyedRefs []uint32 // of the labels that the keyer has
	symbols   []symbol
	refs      []uint32
	labelKeys *labelKeys
	floats    []batch.Float
	mode      Mode
	violation error // see noteViolation
}

// fill reads until the body has n bytes or ends.
func (b *body) fill(src io.Reader, n int) error {
	for len(b.compressed) < n {
		b.compressed = slices.Grow(b.compressed, min(n-len(b.compressed), 4096))
		got, err := src.Read(b.compressed[len(b.compressed):min(n, cap(b.compressed))])
		b.compressed = b.compressed[:len(b.compressed)+got]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fault.Refused("reading the body: %w", err)
		}
	}
	return nil
}

// readHead returns the length of the message, or 0 if the body is not of snappy.
func (b *body) readHead(src io.Reader) (size int, err error) {
	b.compressed = wire.Reuse(b.compressed)
	if err := b.fill(src, binary.MaxVarintLen32); err != nil || b.Encoding != "" {
		return 0, err
	}
	if size, err = s2.DecodedLen(b.compressed); err != nil {
		return 0, errNotSnappy
	}
	if size > MaxDecodedBytes {
		return 0, fault.Limit("the body is over %d MiB once decompressed: send smaller batches", MaxDecodedBytes>>20)
	}
	return size, nil
}

func (b *body) readRest(ctx context.Context, req *route.Request, src io.Reader, size int) (err error) {
	if b.Encoding != "" {
		return b.readZipped(ctx, req, src)
	}
	limit, share := min(MaxBodyBytes, 2*size+64), min(expansion*int64(size), b.receiver.writer.MaxRequest())
	b.compressed, err = req.Receive(ctx, b.compressed, src, int64(limit+1-len(b.compressed)), share)
	switch {
	case err != nil:
		return err
	case len(b.compressed) > MaxBodyBytes:
		return errLargeBody
	case len(b.compressed) > limit:
		return errNotSnappy
	default:
		return nil
	}
}

var (
	errNotSnappy = fault.Invalid("the body is not in snappy's block format")
	errLargeBody = fault.Limit("the body is over %d MiB: send smaller batches", MaxBodyBytes>>20)
)

// open is for a body whose memory has been reserved.
func (b *body) open() error { return b.openWith(func(int) error { return nil }) }

func (b *body) openWith(reserve func(size int) error) (err error) {
	if b.message != nil {
		return nil
	}
	m := b.receiver.messages.Get().(*message)
	b.message = m
	m.violation = nil
	if cap(m.data) > usualMessage {
		m.data = wire.Reuse(m.data)
		m.keyed = keyedLabels{} // It points into the last message.
	}
	if b.Encoding == "" {
		size, _ := s2.DecodedLen(b.compressed) // readHead has checked it
		m.data = slices.Grow(m.data[:0], size)[:size]
		if snap.Decode(m.data, b.compressed) != nil {
			return errNotSnappy
		}
	} else {
		limit := min(MaxDecodedBytes, int(b.receiver.writer.MaxRequest()))
		if m.data, err = b.receiver.unzip.Decode(b.Encoding, m.data[:0], b.compressed, limit, reserve); err != nil {
			return err
		}
	}
	if b.Version == V2 {
		return m.readSymbols()
	}
	return nil
}

func (b *body) close() {
	if b.message != nil {
		b.receiver.messages.Put(b.message)
		b.message = nil
	}
}

// Shelve implements route.ShelvingBody. A piece of a large body has no compressed form to open again.
func (b *body) Shelve() {
	if b.receiver != nil {
		b.close()
	}
}

func (b *body) decode(req *route.Request) error {
	err := b.open()
	if err != nil {
		return err
	}
	b.message.keyer = req.Keyer()
	b.message.keyedRefs = b.message.keyedRefs[:0]
	if b.Version == V2 {
		err = b.message.decodeV2(req, b.Mode)
	} else {
		err = b.message.decodeV1(req)
	}
	b.message.keyer = nil
	if err != nil {
		return err
	}
	req.Hold(int64(len(b.compressed)))
	return req.Resolve(b)
}

// A token is the offset in the message of a series' or a metadata's field.
func (b *body) at(token uint32) ([]byte, error) {
	if err := b.open(); err != nil {
		return nil, err
	}
	f := fields{data: b.message.data, at: int(token)}
	f.next()
	return f.bytes(), nil
}

// Labels implements route.Body.
func (b *body) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	series, err := b.at(token)
	switch {
	case err != nil:
		return dst, err
	case b.Version == V2:
		return b.message.labelsV2(dst, series)
	}
	return labelsV1(dst, series)
}

// Metadata implements route.Body.
func (b *body) Metadata(token uint32) (batch.Metadata, error) {
	data, err := b.at(token)
	switch {
	case err != nil:
		return batch.Metadata{}, err
	case b.Version == V2:
		return b.message.metadataV2(data)
	}
	return metadataV1(data)
}
