//go:build !linux

package yield

// toOtherProcesses leaves them to the kernel, since macOS has no stable system calls.
func toOtherProcesses() {}
