package sched

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// These are samples a second for each of the gateway's cores.
	firstBacklogRate, leastBacklogRate = 150_000, 30_000
	// backlogBurst samples pass at once. Their cost is what a query may have to wait behind.
	backlogBurst = 20_000
	// watchedFor is how long after the last rule or established query a backlog is still paced.
	watchedFor = 30 * time.Second
)

// A Backlog paces old samples by the waits of rules and established queries. Nodes apply writes at once and in order, so a
// sender's backlog can be held back only before it is in a log. It is safe for concurrent use.
type Backlog struct {
	pace    *Pace
	waits   Latency
	writes  Latency       // only of loads
	loads   *Backlog      // nil in that one
	turn    chan struct{} // held by the request that waits for the pace, so that the others follow a change of rate
	epoch   time.Time
	watched atomic.Int64 // until when, since epoch

	reads, waited atomic.Int64 // since the last TakeWaits
}

// NewBacklog returns the Backlog of a gateway with so many cores.
func NewBacklog(cores int) *Backlog {
	b := newBacklog(cores)
	b.loads = newBacklog(cores)
	return b
}

func newBacklog(cores int) *Backlog {
	b := &Backlog{turn: make(chan struct{}, 1), epoch: time.Now()}
	b.pace = NewPace(PaceConfig{
		First: float64(cores * firstBacklogRate), Least: float64(cores * leastBacklogRate), Burst: backlogBurst,
		Every: 250 * time.Millisecond, Watches: []*Latency{&b.waits, &b.writes},
	}, b.epoch)
	return b
}

// Loads returns the Backlog that paces restores and imports. Nobody waits for those, so they give way to live writes too.
func (b *Backlog) Loads() *Backlog { return b.loads }

// NoteWrite takes how long a write of live samples took.
func (b *Backlog) NoteWrite(took time.Duration) { b.loads.note(&b.loads.writes, took) }

// NoteRead takes how long a small read took beyond its node's work.
func (b *Backlog) NoteRead(class Class, waited time.Duration) {
	if class == Fresh { // A flood of queries must not hold the writes back.
		return
	}
	b.reads.Add(1)
	b.waited.Add(int64(waited))
	b.note(&b.waits, waited)
	b.loads.note(&b.loads.waits, waited)
}

func (b *Backlog) note(l *Latency, took time.Duration) {
	now := time.Now()
	l.Observe(took)
	b.watched.Store(int64(now.Sub(b.epoch) + watchedFor))
	b.pace.Judge(now)
}

// TakeWaits returns how many reads have counted since the last call, and what they waited in all.
func (b *Backlog) TakeWaits() (reads int64, waited time.Duration) {
	return b.reads.Swap(0), time.Duration(b.waited.Swap(0))
}

// Wait returns when so many old samples may be sent, and at the latest after the given time. So the backlog always ends.
func (b *Backlog) Wait(cancel <-chan struct{}, samples int, longest time.Duration) {
	if longest <= 0 || int64(time.Since(b.epoch)) >= b.watched.Load() {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	// Requests that came together must not all give up waiting together.
	defer time.AfterFunc(longest/2+rand.N(longest/2+1), stop).Stop()
	select {
	case b.turn <- struct{}{}:
		_ = b.pace.Wait(ctx, samples) // It fails only once the time is up.
		<-b.turn
	case <-ctx.Done():
		b.pace.passed.Add(int64(samples))
	case <-cancel:
	}
}
