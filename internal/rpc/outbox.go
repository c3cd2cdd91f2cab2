package rpc

import (
	"net"
	"sync"
	"time"
)

const (
	// maxQueued bounds what waits for one slow peer.
	maxQueued = 256 << 20
	// maxKept is the largest buffer that a connection keeps between writes.
	maxKept = 1 << 20
)

// outbox queues frames for one connection. At most one goroutine writes at a time, and it takes all that is queued.
type outbox struct {
	mu      sync.Mutex
	conn    net.Conn // nil until attach
	queued  []byte
	spare   []byte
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
	o.queued = f.append(o.queued)
	mustFlush = o.conn != nil && !o.writing
	o.writing = o.writing || mustFlush
	return true, mustFlush
}

// post queues a frame without ever blocking on the network.
func (o *outbox) post(f frame) bool {
	ok, mustFlush := o.put(f)
	if mustFlush {
		go o.flush()
	}
	return ok
}

// attach starts writing to conn.
func (o *outbox) attach(conn net.Conn) {
	o.mu.Lock()
	o.conn, o.writing = conn, true
	o.mu.Unlock()
	go o.flush()
}

// flush writes until the queue is empty. On an error it closes the connection, which its reader then notices.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queued) > 0 {
		b := o.queued
		o.queued, o.spare = o.spare[:0], nil
		o.mu.Unlock()
		if err := writeAll(o.conn, b); err != nil {
			o.conn.Close()
		}
		o.mu.Lock()
		if cap(b) <= maxKept {
			o.spare = b
		}
	}
	o.writing = false
}

// writeAll gives each few megabytes a deadline of their own, so that a slow link is not taken for a dead one.
func writeAll(conn net.Conn, b []byte) error {
	for len(b) > 0 {
		if err := conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		n, err := conn.Write(b[:min(len(b), 4<<20)])
		if err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}
