package rpc

import (
	"errors"
	"io"
	"math"
	"sync"

	"harborline.example/tidemark/internal/pool"
)

const (
	// maxQueued bounds what waits for one slow peer.
	maxQueued = 256 << 20
	// shortBytes are encrypted and sent in less time than it takes to wake a thread for them.
	shortBytes = 64 << 10
	// writeStep gets a deadline of its own, so that a slow link is not taken for a dead one.
	writeStep = 256 << 10
	tlsRecord = 16 << 10
)

// outbox queues frames for one connection. At most one goroutine writes at a time, and it takes all that is queued.
type outbox struct {
	mu      sync.Mutex
	socket  *socket   // nil until attach
	conn    io.Writer // the socket, or TLS over it
	queued  []byte    // from pool.Bytes, or nil if there is nothing
	writing bool
}

// put queues a frame. It returns ok false if the peer is too far behind to take it, and mustFlush if the caller has
// become the writer and must see that flush is called.
func (o *outbox) put(f frame) (ok, mustFlush bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queued) > maxQueued {
		return false, false
	}
	o.queued = f.append(pool.Bytes.Grow(o.queued, headerSize+len(f.method)+len(f.payload)))
	mustFlush = o.socket != nil && !o.writing
	o.writing = o.writing || mustFlush
	return true, mustFlush
}

// post sends a frame without ever waiting for the peer. A short one leaves at once, unless the connection is busy.
func (o *outbox) post(f frame) bool {
	ok, mustFlush := o.put(f)
	if mustFlush && !o.flushShort() {
		go o.flush()
	}
	return ok
}

// attach starts writing to conn, which is on top of s.
func (o *outbox) attach(s *socket, conn io.Writer) {
	o.mu.Lock()
	o.socket = s
	o.conn = conn
	o.writing = true
	o.mu.Unlock()
	go o.flush()
}

// take returns what is queued, unless that is over limit. If there is nothing, the caller is no longer the writer.
func (o *outbox) take(limit int) (b []byte, done bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued == nil {
		o.writing = false
	} else if len(o.queued) <= limit {
		b = o.queued
		o.queued = nil
	}
	return b, !o.writing
}

// flushShort is flush for as long as that is quick, and reports whether it has finished.
func (o *outbox) flushShort() bool {
	for budget := shortBytes; !o.socket.behind(); {
		b, done := o.take(budget)
		if b == nil {
			return done
		}
		err := o.write(b)
		budget -= len(b) + shortBytes/4
		o.finish(b, err)
	}
	return false
}

// flush writes until the queue is empty.
func (o *outbox) flush() {
	for {
		err := o.socket.drain(writeTimeout)
		b, done := o.take(math.MaxInt)
		if done {
			o.finish(nil, err)
			return
		}
		for left := b; len(left) > 0 && err == nil; left = left[min(len(left), writeStep):] {
			if len(left) > shortBytes {
				Busy()
			}
			if err = o.write(left[:min(len(left), writeStep)]); err == nil {
				err = o.socket.drain(writeTimeout)
			}
		}
		o.finish(b, err)
	}
}

func (o *outbox) write(b []byte) error {
	if len(b) <= tlsRecord || o.conn == io.Writer(o.socket) {
		_, err := o.conn.Write(b)
		return err
	}
	o.socket.hold(len(b) + len(b)/128) // TLS adds 22 bytes to a record.
	_, err := o.conn.Write(b)
	return errors.Join(err, o.socket.release())
}

// finish recycles a buffer. After an error it closes the connection, which its reader then notices.
func (o *outbox) finish(b []byte, err error) {
	pool.Bytes.Put(b)
	if err != nil {
		o.socket.Close()
	}
}
