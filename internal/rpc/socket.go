package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A socket is a TCP connection whose Write never waits for the peer. What the kernel has no room for is kept, and the
// writer must then call drain. So whoever has a frame can send it through TLS, and need not wake a goroutine for that.
type socket struct {
	net.Conn
	raw syscall.RawConn

	in transit // of the one reader

	mu   sync.Mutex // TLS may write an alert from the reader
	out  transit
	rest []byte
	held *[]byte // what was written since hold, or nil
}

// transit is a system call in progress. It is a field, with its function bound once, so that a call allocates nothing.
type transit struct {
	call func(fd uintptr) bool
	b    []byte
	n    int
	err  error
}

func newSocket(tcp net.Conn) *socket {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	s := &socket{Conn: tcp, raw: raw}
	s.in.call = func(fd uintptr) bool { return s.in.try(sysRead, fd) }
	s.out.call = func(fd uintptr) bool { s.out.try(sysWrite, fd); return true }
	return s
}

// try reports false if the call would have had to wait.
func (t *transit) try(call func(uintptr, []byte) (int, error), fd uintptr) bool {
	for {
		t.n, t.err = call(fd, t.b)
		switch {
		case errors.Is(t.err, syscall.EINTR):
		case errors.Is(t.err, syscall.EAGAIN):
			t.n = 0
			t.err = nil
			return false
		default:
			return true
		}
	}
}

func (s *socket) Read(b []byte) (int, error) {
	if len(b) == 0 || len(b) > shortBytes {
		return s.Conn.Read(b)
	}
	s.in.b = b
	err := s.raw.Read(s.in.call)
	s.in.b = nil
	switch {
	case err != nil:
		return 0, err
	case s.in.err != nil:
		return 0, os.NewSyscallError("read", s.in.err)
	case s.in.n == 0:
		return 0, io.EOF
	}
	return s.in.n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil {
		*s.held = append(*s.held, b...)
		return len(b), nil
	}
	return s.sendLocked(b)
}

// hold makes the writes until release one system call and as few packets as can be. TLS writes each record by itself.
func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = buffers.Get().(*[]byte)
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.sendLocked(*s.held)
	recycle(s.held)
	s.held = nil
	return err
}

func (s *socket) sendLocked(b []byte) (int, error) {
	sent := 0
	if len(s.rest) == 0 {
		s.out.b = b
		err := s.raw.Write(s.out.call)
		s.out.b = nil
		sent = s.out.n
		if err == nil && s.out.err != nil {
			err = os.NewSyscallError("write", s.out.err)
		}
		if err != nil {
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
