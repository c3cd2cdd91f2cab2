package process

// SlowMonitor does nothing, since macOS has no timer slack for a thread.
func SlowMonitor() {}
