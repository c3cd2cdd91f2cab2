package process

import "golang.org/x/sys/unix"

// networkName returns what this process' network stack shares with no other, or "".
func networkName() string {
	boot, _ := unix.Sysctl("kern.bootsessionuuid")
	return boot
}
