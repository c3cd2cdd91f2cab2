// Package intake bounds the memory that requests take while they arrive, before anything can admit or charge them.
//
// A connection counts what it reads of a request's headers, and of whatever follows until Pause or Done. When the large
// ones take too much together, the reads of the oldest fail as if they had timed out. A connection can also join its writes.
package intake

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/rpc/rawsock"
)

const (
	// free is what any request may take without counting as large.
	free = 16 << 10
	// capacity is for all the large ones together. It holds 32 of the longest forms.
	capacity = 32 << 20
)

type listener struct {
	net.Listener

	mu    sync.Mutex
	large list.List // of *Conn, the oldest first
	bytes int
}

// Listen returns a listener whose connections are of type *Conn. TLS may go on top of it.
func Listen(l net.Listener) net.Listener { return &listener{Listener: l} }

func (l *listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &Conn{Conn: c, l: l}
	if tcp, ok := c.(*net.TCPConn); ok {
		conn.raw = rawsock.New(tcp)
	}
	return conn, nil
}

// Conn is a connection that counts. Pause, Done and Next do nothing on a nil one.
type Conn struct {
	net.Conn
	l     *listener
	out   output
	raw   *rawsock.Socket
	quick atomic.Bool // raw is in use

	// These are guarded by l.mu.
	paused bool
	bytes  int
	place  *list.Element // in l.large, or nil
}

// Of returns the Conn that is c or lies under it, or nil.
func Of(c net.Conn) *Conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	counting, _ := c.(*Conn)
	return counting
}

type key struct{}

// With is for http.Server.ConnContext.
func With(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, key{}, Of(c))
}

// From returns the Conn of a request's context, or nil.
func From(ctx context.Context) *Conn {
	c, _ := ctx.Value(key{}).(*Conn)
	return c
}

// SetQuick says whether a request takes little CPU. If so, it and the next one's headers go through package rawsock.
// It does nothing on a nil Conn.
func (c *Conn) SetQuick(quick bool) {
	if c == nil || c.raw == nil {
		return
	}
	wasQuick := c.quick.Swap(quick)
	if wasQuick && !quick {
		rawsock.Busy()
	}
}

func (c *Conn) receive(b []byte) (int, error) {
	if c.quick.Load() {
		return c.raw.Read(b)
	}
	return c.Conn.Read(b)
}

// sendLocked needs out.mu.
func (c *Conn) sendLocked(b []byte) (int, error) {
	if !c.quick.Load() {
		return c.Conn.Write(b)
	}
	sent, err := c.raw.Offer(b)
	if sent == len(b) || err != nil {
		return sent, err
	}
	n, err := c.Conn.Write(b[sent:])
	return sent + n, err
}

func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.receive(b)
	l := c.l
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.paused {
		return n, err
	}
	c.bytes += n
	if c.place != nil {
		l.bytes += n
	} else if c.bytes > free {
		c.place, l.bytes = l.large.PushBack(c), l.bytes+c.bytes
	}
	for l.bytes > capacity {
		oldest := l.large.Front().Value.(*Conn)
		oldest.releaseLocked()
		_ = oldest.SetReadDeadline(time.Now()) // It fails only if the connection is closed.
	}
	return n, err
}

// CloseWrite lets the server end a connection without losing its last reply.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// Probe makes the request's context end within three seconds of its client's being cut off, since no hang-up would arrive
// then. It returns the function that stops that. It does nothing on a nil Conn.
func (c *Conn) Probe() (stop func()) {
	set := func(cfg net.KeepAliveConfig) {
		if c != nil {
			_ = c.Conn.(*net.TCPConn).SetKeepAliveConfig(cfg) // It fails only if the connection is closed.
		}
	}
	set(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2})
	return func() { set(net.KeepAliveConfig{Enable: true}) }
}

// Pause says that the rest of the request is accounted for elsewhere.
func (c *Conn) Pause() { c.change(false, true) }

// Done says that all of the request has arrived.
func (c *Conn) Done() { c.change(true, true) }

// Next says that the request has been answered, or the connection closed.
func (c *Conn) Next() { c.change(true, false) }

func (c *Conn) change(release, pause bool) {
	if c == nil {
		return
	}
	c.l.mu.Lock()
	defer c.l.mu.Unlock()
	c.paused = pause
	if release {
		c.releaseLocked()
	}
}

func (c *Conn) releaseLocked() {
	if c.place != nil {
		c.l.large.Remove(c.place)
		c.l.bytes -= c.bytes
	}
	c.bytes = 0
	c.place = nil
}
