package host

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime reads the clock of leases. Unlike Go's monotonic clock it runs while the machine is suspended, so a lease that
// has lapsed for its grantor has lapsed here too. The call is raw, or every read and heartbeat would wake Go's monitor thread.
func uptime() time.Duration {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic(fmt.Sprintf("read the clock of leases: %v", errno))
	}
	return time.Duration(ts.Nano())
}
