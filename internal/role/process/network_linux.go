package process

import "os"

// networkName returns what this process' network stack shares with no other, or "".
func networkName() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	namespace, _ := os.Readlink("/proc/self/ns/net") // A kernel without namespaces has one stack.
	return string(boot) + namespace
}
