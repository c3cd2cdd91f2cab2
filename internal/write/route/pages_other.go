//go:build !linux

package route

func preferHugePages([]slot) {}
