package route

import (
	"sync"
	"time"
)

// Some senders are always late, such as an exporter that polls a cloud's API. Their samples are as old as a backlog's, but a
// shorter tick gains them nothing, and each hurried request costs most nodes an fsync. What tells the two apart is that a
// backlog shrinks when it is hurried. So a sender is hurried on trial, and for as long as it gains.
const (
	// A sender whose samples are younger than leastLateness is taken to be on time by habit.
	leastLateness = 5 * time.Second
	// A trial lasts trialFor, and begins again whenever the age has fallen by leastGain.
	trialFor, leastGain = 10 * time.Second, 2 * time.Second
	// A backlog may fail its trial while the cluster is overloaded. So all senders are hurried for retrialFor in each
	// retrialEvery. That goes by the wall clock, since a sender may take turns among gateways.
	retrialFor, retrialEvery = 3 * time.Second, time.Minute
	// All is forgotten after forgetEvery, since a sender may have become later for good, and at maxLateSeries.
	forgetEvery, maxLateSeries = time.Hour, 1 << 16
)

// lateness remembers how old each late sender's samples usually are. A request does not name its sender's queue, so one of
// its series stands for that.
type lateness struct {
	mu     sync.Mutex
	trials map[Key]trial
	since  time.Time
}

type trial struct {
	began   time.Time
	age     time.Duration // of the sender's newest sample then
	backlog bool          // the sender has been far later since
}

// usual takes the age of a request's newest sample, and returns how much of that age no hurry would win back.
func (l *lateness) usual(sender Key, age time.Duration, now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trials == nil || len(l.trials) >= maxLateSeries || now.Sub(l.since) >= forgetEvery {
		l.trials = map[Key]trial{}
		l.since = now
	}
	t, known := l.trials[sender]
	switch {
	case known && age >= t.age+leastLateness:
		t.backlog = true
	case !known || t.backlog || age <= t.age-leastGain:
		t = trial{began: now, age: age}
	}
	l.trials[sender] = t
	onTrial := now.Sub(t.began) < trialFor || now.Sub(now.Truncate(retrialEvery)) < retrialFor
	if onTrial || t.age < leastLateness {
		return 0
	}
	return t.age
}

// leastKey returns the key that stands for r's sender. It recurs at later scrapes, even if batches are then cut elsewhere.
func (r *Request) leastKey() Key {
	least := r.series[0].key
	for i := range r.series {
		if key := r.series[i].key; key.A < least.A {
			least = key
		}
	}
	return least
}
