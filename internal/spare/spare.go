// Package spare keeps a process' long work to the cores that nothing else wants, whoever else runs on the machine.
//
// Long work runs in slices. After each, its thread offers its core to the operating system, and the time until it has it
// back shows whether others were waiting. From that follows a rate, in cores, to which scans and warm-up are each held.
// They wait between slices, so callers must hold no lock there. The rate never falls below a twelfth of a core or so.
//
// That does not bound short reads, of which there can be any number. A Brake does, once they delay writes.
package spare

import (
	"math"
	"sync"
	"time"
)

const (
	// Slice is how long work should run between calls.
	Slice = 500 * time.Microsecond

	// Warm-up ends the need for scans. A scan that is over within briefScan should not pay for the wide ones of other
	// processes, and one that arrived lateScan ago may soon time out. These may go favour times as fast.
	favour    = 4
	lateScan  = 5 * time.Second
	briefScan = 50 * time.Millisecond

	// The rate is set once a window. It falls if threads spent more than tolerated of their time waiting for a core.
	window    = 10 * time.Millisecond
	tolerated = 0.5
	// Otherwise it rises by a share of itself. Either way it gains a constant, which evens out the processes of a machine
	// and leaves each at least riseBy/(1-tolerated) of a core.
	riseShare, riseBy = 0.1, 0.04
	// forgetAfter is the time without long work in which the rate doubles.
	forgetAfter = time.Second

	// credit is how much lost time may be made up, since timers fire up to a millisecond late.
	credit = 2 * time.Millisecond
	// longestSlice is the most that a slice counts as. A longer one has mostly waited, for a disk or a core.
	longestSlice = 10 * time.Millisecond
)

// Cores paces the long work of one process. It is safe for concurrent use.
type Cores struct {
	most  float64
	offer func() // lets other threads have this one's core

	mu             sync.Mutex
	rate           float64
	judged         time.Time     // when the rate was last set
	worked, waited time.Duration // since then

	scans  queue
	warmUp bucket
	unpaid time.Duration // warm-up that has not yet added up to a slice
}

// New returns Cores for a process that may use up to so many.
func New(cores int) *Cores {
	return &Cores{most: float64(cores), offer: offerCore, rate: float64(cores), judged: time.Now()}
}

// Rate returns the cores that wide scans may use at present.
func (c *Cores) Rate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetLocked(time.Now())
	return c.rate
}

// Width returns how many goroutines are worth giving to one piece of work at present. It is at least 1.
func (c *Cores) Width() int { return int(math.Ceil(c.Rate())) }

// Rest is called by warm-up after it has worked for some time, and returns when it may go on. That is within about
// 30 ms for each goroutine that warms up.
func (c *Cores) Rest(worked time.Duration) {
	c.mu.Lock()
	if c.unpaid += worked; c.unpaid < Slice {
		c.mu.Unlock()
		return
	}
	worked, c.unpaid = c.unpaid, 0
	c.mu.Unlock()
	now := c.endSliceAndLock(&c.warmUp, worked, favour)
	wait := c.warmUp.next.Sub(now)
	c.mu.Unlock()
	time.Sleep(wait)
}

// A bucket holds work to a rate.
type bucket struct{ next time.Time } // when the next slice may begin

// endSliceAndLock offers the core, learns from how long that took, and charges the slice to b, which may go at so many times the rate. It returns the time.
func (c *Cores) endSliceAndLock(b *bucket, worked time.Duration, times float64) time.Time {
	ended := time.Now()
	c.offer()
	now := time.Now()
	worked = min(worked, longestSlice)
	c.mu.Lock()
	c.forgetLocked(now)
	c.worked, c.waited = c.worked+worked, c.waited+now.Sub(ended)
	if now.Sub(c.judged) >= window {
		c.judgeLocked(now)
	}
	if earliest := ended.Add(-worked - credit); b.next.Before(earliest) {
		b.next = earliest
	}
	if rate := c.rate * times; rate < c.most {
		b.next = b.next.Add(time.Duration(float64(worked) / rate))
	}
	return now
}

func (c *Cores) judgeLocked(now time.Time) {
	if excess := float64(c.waited)/float64(c.waited+c.worked+1) - tolerated; excess > 0 {
		c.rate *= 1 - excess
	} else {
		c.rate *= 1 + riseShare
	}
	c.rate = min(c.rate+riseBy, c.most)
	c.judged, c.worked, c.waited = now, 0, 0
}

func (c *Cores) forgetLocked(now time.Time) {
	if idle := now.Sub(c.judged); idle >= forgetAfter {
		c.rate = min(c.rate*math.Exp2(float64(idle)/float64(forgetAfter)), c.most)
		c.judged, c.worked, c.waited = now, 0, 0
	}
}
