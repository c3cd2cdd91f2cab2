//go:build !linux

package spare

import "runtime"

// offerCore reaches only this process' goroutines, so other processes go unnoticed.
func offerCore() { runtime.Gosched() }
