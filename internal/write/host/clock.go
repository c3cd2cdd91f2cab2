package host

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads the clock of leases. Unlike Go's monotonic clock it runs while the machine is suspended, so a lease that
// has lapsed for its grantor has lapsed here too.
func uptime() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(leaseClock, &ts); err != nil {
		panic(fmt.Sprintf("read the clock of leases: %v", err))
	}
	return time.Duration(ts.Nano())
}
