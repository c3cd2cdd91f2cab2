//go:build !race

package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quietBytes is the size from which a frame is taken to bring real work.
const quietBytes = 4 << 10

// A quietConn moves small frames without telling Go's scheduler of the system call. In an idle process an ordinary one
// wakes the runtime's monitor thread, which then polls every few microseconds, and that is nearly a third of what a
// small call costs. The socket never blocks, so the scheduler has no need to know.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

func quiet(tcp net.Conn) net.Conn {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	return quietConn{tcp, raw}
}

// Busy says that a handler has turned out to be long. It wakes the monitor thread, without which a process whose cores
// are all at work preempts nothing and takes no frame until its next timer.
func Busy() { _, _ = unix.Write(-1, nil) }

func transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (c quietConn) Read(b []byte) (n int, err error) {
	if len(b) == 0 || len(b) > readBuffer {
		return c.Conn.Read(b)
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, b)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	case n >= quietBytes:
		Busy()
	}
	return n, nil
}

func (c quietConn) Write(b []byte) (n int, err error) {
	if len(b) >= quietBytes {
		return c.Conn.Write(b)
	}
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		var sent int
		for errno = 0; n < len(b) && errno == 0; n += sent {
			sent, errno = transfer(unix.SYS_WRITE, fd, b[n:])
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return n, err
}
