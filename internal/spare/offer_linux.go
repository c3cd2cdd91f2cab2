package spare

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func offerCore() {}

// Demote gives the calling goroutine a thread of the lowest priority. Restoring it needs CAP_SYS_NICE.
func Demote() (restore func()) {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19)
	return func() {
		if unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0) == nil {
			runtime.UnlockOSThread()
		}
	}
}
