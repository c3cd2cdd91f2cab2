package rpc

import (
	"errors"
	"net"
	"sync"
	"time"

	"harborline.example/tidemark/internal/pool"
	"harborline.example/tidemark/internal/rpc/rawsock"
)

// A socket is a TCP connection whose Write never waits for the peer. What the kernel has no room for is kept, and the
// writer must then call drain. So whoever has a frame can send it through TLS, and need not wake a goroutine for that.
type socket struct {
	net.Conn
	raw *rawsock.Socket

	mu   sync.Mutex // TLS may write an alert from the reader
	rest []byte
	held []byte // what was written since hold, or nil
}

func newSocket(tcp net.Conn) *socket { return &socket{Conn: tcp, raw: rawsock.New(tcp.(*net.TCPConn))} }

// Busy says that a handler has turned out to be long. Package rawsock tells why that matters.
func Busy() { rawsock.Busy() }

func (s *socket) Read(b []byte) (int, error) { return s.raw.Read(b) }

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil {
		s.held = append(s.held, b...)
		return len(b), nil
	}
	return s.sendLocked(b)
}

// hold makes the writes until release one system call and as few packets as can be. TLS writes each record by itself.
func (s *socket) hold(expectedBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = pool.Bytes.Get(expectedBytes)
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.sendLocked(s.held)
	pool.Bytes.Put(s.held)
	s.held = nil
	return err
}

func (s *socket) sendLocked(b []byte) (int, error) {
	sent := 0
	if len(s.rest) == 0 {
		var err error
		if sent, err = s.raw.Offer(b); err != nil {
			return 0, err
		}
	}
	s.rest = append(s.rest, b[sent:]...)
	return len(b), nil
}

// behind reports whether drain has anything to do.
func (s *socket) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.rest) > 0
}

// drain waits until the kernel has taken all that was written.
func (s *socket) drain(timeout time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.rest) == 0 {
		return nil
	}
	if err := s.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	n, err := s.Conn.Write(s.rest)
	s.rest = s.rest[n:]
	if err == nil {
		s.rest = nil
	}
	return errors.Join(err, s.SetWriteDeadline(time.Time{}))
}
