package host

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads the clock of leases. This one runs while the machine sleeps.
func uptime() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic(fmt.Sprintf("read the clock of leases: %v", err))
	}
	return time.Duration(ts.Nano())
}
