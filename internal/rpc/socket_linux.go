package rpc

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged ends a connection whose data has gone unacknowledged for five seconds. Otherwise TCP backs off
// during a partition, and can stay silent for minutes after it has healed.
func limitUnacknowledged(_, _ string, c syscall.RawConn) error {
	var err error
	outer := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 5000) })
	return errors.Join(outer, err)
}
