package process

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/pulse"
)

const monitorSlack, usualSlack = 500 * time.Microsecond, 50 * time.Microsecond

// SlowMonitor makes Go's monitor thread poll a seventh as often. After a system call in an idle process it sleeps 20 µs at
// a time for as long as anything runs, which was a quarter of a lightly loaded node's CPU (journal/messages.md).
//
// The kernel may add a thread's timer slack to its sleeps. That thread starts before any of our code, and can only
// inherit its slack, so the program sets its own and starts again in place. It must call this before it does anything
// else. If a step is refused, the process only uses more CPU.
func SlowMonitor() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if program, err := os.Executable(); err == nil && slack() < monitorSlack {
		if setSlack(monitorSlack); slack() == monitorSlack {
			_ = syscall.Exec(program, os.Args, os.Environ())
		}
	}
	// The other threads inherit it too, and should not keep it. Those that do the work soon get their turn at this.
	setSlack(usualSlack)
	go func() {
		for ticker := pulse.NewTicker(time.Second); ; ticker.Next() {
			<-ticker.C
			setSlack(usualSlack)
		}
	}()
}

func slack() time.Duration {
	nanos, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanos)
}

func setSlack(d time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
