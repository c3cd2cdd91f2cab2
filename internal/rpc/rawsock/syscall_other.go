//go:build !linux || race

package rawsock

import "syscall"

// These are ordinary system calls. macOS has no stable raw ones, and the race detector learns from the ordinary ones
// that a frame is sent before it is received.

func sysRead(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func sysWrite(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

// Busy says that a handler has turned out to be long, which matters only on Linux.
func Busy() {}
