// Package rpc carries calls and one-way messages between members, as frames on long-lived TCP connections.
//
// A short frame is written by the goroutine that sends it. Those that are queued while a connection is busy share a write.
// On the Read lane a large reply is offered and then pulled in pieces, so that small ones pass it; see intake.go.
// Each peer has one connection per Lane, so a bulk copy never delays a lease. A caller that gives up cancels the
// handler. Errors keep their fault.Kind, and every transport error is a fault.Refused: the call may or may not have run.
// So is a call to a member of a release that cannot understand this one; see hello.go.
//
// This file has the frame format. pool.go is the caller's side, and server.go the callee's.
package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/wire"
)

// Lane is a class of traffic with a connection of its own.
type Lane uint8

// The lanes.
const (
	Control Lane = iota
	Write
	Read
	Bulk
)

// Method names a handler.
type Method struct {
	Name string
	Lane Lane
}

// MaxPayload is the largest request, reply or message.
const MaxPayload = 1 << 30

const (
	// frameVersion tells these frames from those of releases up to 0.3.0. It stays as it is, since the hello carries what changes.
	frameVersion = 6
	headerSize   = 27 // version, kind, length of the method's name, id (8), length of the payload (4), checksum (4), cluster (8)

	tlsHandshake = 22 // the first byte of a peer that has a secret

	readBuffer = 16 << 10

	connectTimeout = 3 * time.Second
	// writeTimeout ends a connection whose peer has taken nothing for this long.
	writeTimeout = 20 * time.Second
)

// allegiance is the cluster that a Pool or a Server belongs to, once that is known.
type allegiance struct {
	cluster atomic.Uint64
	level   atomic.Pointer[level.Tracker]
}

// SetCluster names the cluster. A Server that has a name takes nothing from a Pool that has another, which it would
// otherwise do after taking over the port of a member of that cluster.
func (a *allegiance) SetCluster(name string) { a.cluster.Store(xxhash.Sum64String(name) | 1) }

func (a *allegiance) foreign(f frame) bool {
	own := a.cluster.Load()
	return own != 0 && f.cluster != 0 && f.cluster != own
}

type kind byte

const (
	kindCall kind = iota
	kindMessage
	kindCancel
	kindReply
	kindError // the payload is a fault.Kind and the error's text
	kindOffer // the payload is the size of a reply (4)
	kindPull  // asks for an offered reply's next piece
	kindPiece
	kindPing // asks the caller for another, to show that it is running
	kindHello
)

type frame struct {
	kind    kind
	id      uint64
	cluster uint64 // the sender's, or 0
	method  string
	payload []byte
}

func (f frame) append(b []byte) []byte {
	b = append(b, frameVersion, byte(f.kind), byte(len(f.method)))
	b = binary.LittleEndian.AppendUint64(b, f.id)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(f.payload)))
	b = binary.LittleEndian.AppendUint32(b, wire.Checksum(f.payload))
	b = binary.LittleEndian.AppendUint64(b, f.cluster)
	return append(append(b, f.method...), f.payload...)
}

// readFrame returns a frame whose payload is the caller's to keep.
func readFrame(r *bufio.Reader) (frame, error) { return readFrameInto(r, nil, nil) }

// readFrameInto reads a piece straight into the memory that place returns for its call, unless that is nil. watch, if set, is
// shown a frame that is slow to arrive.
func readFrameInto(r *bufio.Reader, place func(id uint64) []byte, watch func(frame)) (frame, error) {
	h, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := frame{kind: kind(h[1]), id: binary.LittleEndian.Uint64(h[3:]), cluster: binary.LittleEndian.Uint64(h[19:])}
	nameLen, size, sum := int(h[2]), int(binary.LittleEndian.Uint32(h[11:])), binary.LittleEndian.Uint32(h[15:])
	if h[0] > 0 && h[0] < ' ' && h[0] != frameVersion && h[0] != tlsHandshake {
		return frame{}, fmt.Errorf("%w: it speaks version %d, and this build %d", errOtherBuild, h[0], frameVersion)
	}
	if h[0] != frameVersion || f.kind > kindHello || size > MaxPayload {
		return frame{}, fmt.Errorf("%w: not a Tidemark frame of version %d", wire.ErrMalformed, frameVersion)
	}
	if h, err = r.Peek(headerSize + nameLen); err != nil {
		return frame{}, err
	}
	f.method = string(h[headerSize:])
	if _, err = r.Discard(len(h)); err != nil {
		return frame{}, err
	}
	if f.kind == kindPiece && place != nil {
		f.payload = place(f.id)
		if f.payload != nil && len(f.payload) != size {
			return frame{}, fmt.Errorf("%w: a piece of %d bytes instead of %d", wire.ErrMalformed, size, len(f.payload))
		}
		if _, err := io.ReadFull(r, f.payload); err != nil {
			return frame{}, err
		}
	}
	// A large payload grows as it arrives, so that a header alone cannot claim a gigabyte.
	for len(f.payload) < size {
		have := len(f.payload)
		f.payload = append(make([]byte, 0, min(size, max(4<<20, 8*have))), f.payload...)
		f.payload = f.payload[:cap(f.payload)]
		if err := readWatched(r, &f, have, watch); err != nil {
			return frame{}, err
		}
	}
	if size > shortBytes {
		Busy()
	}
	if wire.Checksum(f.payload) != sum {
		return frame{}, fmt.Errorf("%w: frame checksum", wire.ErrMalformed)
	}
	return f, nil
}

func newFrameReader(r io.Reader) *bufio.Reader { return bufio.NewReaderSize(r, readBuffer) }
