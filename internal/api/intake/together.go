package intake

import (
	"net"
	"sync"
)

// mostHeld is the most bytes that wait for the rest of their write.
const mostHeld = 64 << 10

var buffers = sync.Pool{New: func() any { return new([mostHeld]byte) }}

// output is what a Conn has been given to write during Together.
type output struct {
	mu   sync.Mutex // TLS may write an alert from another goroutine.
	held []byte     // nil outside Together
}

// Together sends what write writes to c in one system call, or in a few if that is much. Left alone, net/http sends the first
// 4 KiB apart and TLS each record, so one part of an answer takes two to four packets and as many wake-ups of its client.
//
// write must not wait for the peer, as it may under HTTP/2. It is told that its writes have succeeded, so an error closes c.
func (c *Conn) Together(write func() error) error {
	buffer := buffers.Get().(*[mostHeld]byte)
	defer buffers.Put(buffer)
	c.out.mu.Lock()
	c.out.held = buffer[:0]
	c.out.mu.Unlock()

	err := write()

	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if err == nil && len(c.out.held) > 0 {
		_, err = c.Conn.Write(c.out.held)
	}
	c.out.held = nil
	if err != nil {
		_ = c.Close() // It fails only if c is closed already.
	}
	return err
}

func (c *Conn) Write(b []byte) (int, error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	held := c.out.held
	if held == nil {
		return c.sendLocked(b)
	}
	if len(held)+len(b) <= mostHeld {
		c.out.held = append(c.out.held, b...)
		return len(b), nil
	}
	c.out.held = held[:0]
	both := net.Buffers{held, b}
	if _, err := both.WriteTo(c.Conn); err != nil {
		return 0, err
	}
	return len(b), nil
}
