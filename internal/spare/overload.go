package spare

import "time"

const (
	// Grace is how long a queue must stand before the brake may refuse any of it. It outlasts a failover, a restart and a cold start.
	Grace = 30 * time.Second
	// An overload is remembered for so long after its queue has gone, so that a lull does not bring a new grace.
	lull = 5 * time.Second
	// A queue of more than hopeless ends the grace at once. Waiting will not clear it, and so many open requests delay writes themselves.
	hopeless = 2048
)

// An Overload tells a queue that stays from one that waiting will clear. It adds up the time for which the queue stood, less
// the time for which it did not. The zero value is ready. It is not safe for concurrent use.
type Overload struct {
	stood  time.Duration
	stands bool
	noted  time.Time
}

// Note takes whether the queue stands from now on, and its length.
func (o *Overload) Note(stands bool, waiting int) {
	if !stands && !o.stands && o.stood == 0 {
		return
	}
	now := time.Now()
	if passed := now.Sub(o.noted); o.stands {
		o.stood = min(o.stood+min(passed, lull), Grace+lull) // A process that was paused has seen no overload meanwhile.
	} else {
		o.stood = max(o.stood-passed, 0)
	}
	if stands && waiting > hopeless {
		o.stood = Grace + lull
	}
	o.stands, o.noted = stands, now
}

// Lasting reports whether the grace was used up at the last Note.
func (o *Overload) Lasting() bool { return o.stood >= Grace }
