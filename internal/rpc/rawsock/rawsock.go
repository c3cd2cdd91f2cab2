// Package rawsock moves a few bytes through a TCP connection without telling Go's scheduler of the system call.
//
// In an idle process an ordinary call wakes the runtime's monitor thread, which then polls until the process is idle again, and
// that is nearly a third of what a small request costs. The socket never blocks, so the scheduler has no need to know. But
// nothing is preempted while that thread sleeps, so work that turns out to be long must call Busy.
package rawsock

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// longRead is a size for which Read makes an ordinary call.
const longRead = 64<<10 + 1

// Socket may have one reader and one writer at a time.
type Socket struct {
	tcp     *net.TCPConn
	raw     syscall.RawConn
	in, out transit
}

// transit is a system call in progress. It is a field, with its function bound once, so that a call allocates nothing.
type transit struct {
	call func(fd uintptr) bool
	b    []byte
	n    int
	err  error
}

// New returns a Socket for a connection, whose deadlines it keeps.
func New(tcp *net.TCPConn) *Socket {
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	s := &Socket{tcp: tcp, raw: raw}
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

func (s *Socket) Read(b []byte) (int, error) {
	if len(b) == 0 || len(b) >= longRead {
		return s.tcp.Read(b)
	}
	s.in.b = b
	err := s.raw.Read(s.in.call)
	n, err := s.result("read", &s.in, err)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Offer writes as much as the kernel takes at once, which may be nothing.
func (s *Socket) Offer(b []byte) (int, error) {
	s.out.b = b
	err := s.raw.Write(s.out.call)
	return s.result("write", &s.out, err)
}

// result ends a transit, given the error of waiting for it.
func (s *Socket) result(op string, t *transit, err error) (int, error) {
	t.b = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, &net.OpError{Op: op, Net: "tcp", Source: s.tcp.LocalAddr(), Addr: s.tcp.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
	}
	return t.n, nil
}
