package yield

import "golang.org/x/sys/unix"

// toOtherProcesses is a blocking system call to Go's runtime, so a thread that waits in it holds up no garbage collection.
func toOtherProcesses() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
