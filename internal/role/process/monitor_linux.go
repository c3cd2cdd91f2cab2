package process

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const monitorSlack, usualSlack = 500 * time.Microsecond, 50 * time.Microsecond

// spareThreads are for blocking system calls, such as a node's writes to its disk.
const spareThreads = 24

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
		setSlack(monitorSlack)
		if slack() == monitorSlack {
			_ = syscall.Exec(program, os.Args, os.Environ())
		}
	}
	setSlack(usualSlack)
	startThreads(runtime.GOMAXPROCS(0) + spareThreads)
}

// startThreads leaves n idle threads with the usual slack. Those that exist already have the monitor's, as would any that it had to
// start, and such a thread sleeps that long before it takes over a goroutine from a busy one.
func startThreads(n int) {
	var all sync.WaitGroup
	all.Add(n)
	for range n {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			setSlack(usualSlack)
			all.Done()
			all.Wait()
		}()
	}
	all.Wait()
}

func slack() time.Duration {
	nanos, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanos)
}

func setSlack(d time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0)
}
