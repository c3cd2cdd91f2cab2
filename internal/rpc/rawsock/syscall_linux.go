//go:build !race

package rawsock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func sysRead(fd uintptr, b []byte) (int, error)  { return transfer(unix.SYS_READ, fd, b) }
func sysWrite(fd uintptr, b []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, b) }

func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Busy says that a handler has turned out to be long. It wakes the monitor thread, without which a process whose cores
// are all at work preempts nothing and takes no frame until its next timer.
func Busy() { _, _ = unix.Write(-1, nil) }
