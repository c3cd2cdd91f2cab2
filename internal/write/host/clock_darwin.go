package host

import "golang.org/x/sys/unix"

const leaseClock = unix.CLOCK_MONOTONIC_RAW // which here counts sleep
