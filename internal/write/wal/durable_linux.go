//go:build !race

package wal

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/prometheus/prometheus/tsdb/fileutil"
)

// During an ordinary system call no other goroutine can use the caller's core, until Go's monitor thread takes it away. That thread
// polls rarely in a node (see process.SlowMonitor), and a sync is sure to wait, so the log gives its core up first.
// The runtime keeps these two functions for such use: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// writeDurably is writeThenSync with fdatasync.
func writeDurably(f *os.File, b []byte, offset int64) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var (
		written bool
		errno   syscall.Errno
	)
	err = raw.Control(func(fd uintptr) { written, errno = writeAndSync(fd, b, offset) })
	if err != nil || !written { // The ordinary calls finish a short write, or say what is wrong.
		return writeThenSync(f, b, offset, fileutil.Fdatasync)
	}
	if errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	return nil
}

// writeAndSync syncs only if all of b has been written. Nothing in it may grow the stack.
//
//go:nosplit
func writeAndSync(fd uintptr, b []byte, offset int64) (written bool, errno syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset), 0, 0)
	written = errno == 0 && int(n) == len(b)
	if written {
		_, _, errno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	}
	exitsyscall()
	return written, errno
}
