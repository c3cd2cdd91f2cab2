package sched

// KeepForWrites sets aside a core for each of so many goroutines that apply overdue writes, but at most half of the cores. Turns get
// such a core only while it is idle. A sender has a fixed number of requests in flight, so its rate falls as writes slow down.
// Below the rate at which it scrapes, its backlog would only grow.
func (c *Cores) KeepForWrites(writers int) {
	cores := c.count()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = min(writers, cores/2)
	c.dispatchLocked(cores)
}
