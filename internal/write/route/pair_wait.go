package route

import (
	"sync"
	"time"
)

// A standby's wait is stored in the pair's ledger, so that any gateway can carry it on. What is stored is how long it has
// lasted, not when it began: no two clocks are compared, and time in which the ledger cannot be written does not count.
//
// The record is a sample in the writer's last turn, later than the turn's start by a hundredth of the wait. It repeats the
// writer's mark, so the series still changes only at a takeover. It decides when a standby claims, never who wins.
const (
	// takeOverAfter is how long a standby waits for the writer to claim another turn.
	takeOverAfter = 30 * time.Second
	// waitUnit is the wait that a millisecond after a turn's start stands for.
	waitUnit = 100 * time.Millisecond
	// recordPeriod is how often a wait is stored, and so the most that is lost when a standby changes its gateway.
	recordPeriod = time.Second
	// longestStep is the most that one record adds. In a longer silence the writer may not have got through either.
	longestStep = 3 * recordPeriod
)

// wait is a gateway's count of how long a standby has waited.
type wait struct {
	mu sync.Mutex
	// Invariant: lasted is stored, and at asOf at least that long had passed since the wait began.
	lasted time.Duration
	asOf   time.Time
}

func (ts turns) waitAfter(last turn) *wait { return shared(ts.waits, last, &wait{asOf: time.Now()}) }

func (w *wait) over() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lasted >= takeOverAfter
}

// raise takes a record that has been read, which may be another gateway's.
func (w *wait) raise(lasted time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lasted > w.lasted {
		w.lasted, w.asOf = lasted, time.Now()
	}
}

// step returns the wait to store, if that is due. Should storing fail, the time since the last step is dropped.
func (w *wait) step() (lasted time.Duration, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	passed := time.Since(w.asOf)
	if passed < recordPeriod {
		return 0, false
	}
	w.asOf = w.asOf.Add(passed)
	return w.lasted + min(passed, longestStep), true
}

// keepWaiting adds to the wait that follows the holder's last turn.
func (r *Request) keepWaiting(last turn, holder float64) error {
	w := r.w.turns.waitAfter(last)
	lasted, due := w.step()
	if !due {
		return nil
	}
	if _, err := r.enter(last.Pair, last.start+int64(lasted/waitUnit), holder); err != nil {
		if !time.Now().Before(r.deadline) { // the request's time went on the wait, so its refusal should not blame a shard
			return nil
		}
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lasted = max(w.lasted, lasted)
	return nil
}
