//go:build !linux || race

package rpc

import "net"

// quiet changes nothing here. macOS has no stable system calls, and the race detector learns from the ordinary ones
// that a frame is sent before it is received.
func quiet(tcp net.Conn) net.Conn { return tcp }

// Busy says that a handler has turned out to be long, which matters only on Linux.
func Busy() {}
