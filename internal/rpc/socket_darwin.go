package rpc

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged ends a connection that has sent its data again for five seconds with no answer. Otherwise TCP backs off
// during a partition, and can stay silent for minutes after it has healed.
func limitUnacknowledged(_, _ string, c syscall.RawConn) error {
	var err error
	outer := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, 5) })
	return errors.Join(outer, err)
}
