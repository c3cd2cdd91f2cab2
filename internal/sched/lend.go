package sched

import "time"

// Lend lets one more worker run until done is called. It is for code that is about to wait for the network within a turn, and
// does not know its Worker. The loan also ends when that turn counts as stuck, since it then keeps nobody from its core anyway.
func (c *Cores) Lend() (done func()) {
	c.addLent(1)
	timer := time.AfterFunc(stuck, func() { c.addLent(-1) })
	return func() {
		if timer.Stop() {
			c.addLent(-1)
		}
	}
}

func (c *Cores) addLent(n int) {
	cores := c.count()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lent += n
	c.dispatchLocked(cores)
}
