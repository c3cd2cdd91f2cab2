package process

import "context"

// SlowMonitor does nothing, since macOS has no timer slack for a thread.
func SlowMonitor() {}

// UseHugePages does nothing, since macOS has no transparent ones.
func UseHugePages(context.Context) {}
