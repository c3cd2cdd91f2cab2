package eval

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// lookEvery is the time between two looks, in milliseconds.
	lookEvery = 1000
	// lookKept is how long the later rules of a round find its look.
	lookKept = 10 * time.Second
)

// Looks lets a gateway's rules share their queries of `up`, so that the work does not grow with the number of rules.
// Rules that ask for the same time send the same queries, so each waits for the next whole second. The zero value is ready.
type Looks struct {
	mu     sync.Mutex
	byTime map[int64]*look
}

// look has the answers for one time.
type look struct {
	at     int64
	begins time.Time // no sooner than at

	mu      sync.Mutex
	answers map[Query]*answer
}

type answer struct {
	done  chan struct{}
	value parser.Value
	err   error
}

// next returns the first look at or after a time that has come.
func (l *Looks) next(now int64) *look {
	at := lookBefore(now + lookEvery - 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byTime == nil {
		l.byTime = map[int64]*look{}
	}
	if l.byTime[at] == nil {
		l.byTime[at] = &look{at: at, begins: time.Now().Add(time.Duration(at-now) * time.Millisecond), answers: map[Query]*answer{}}
		time.AfterFunc(lookKept, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			delete(l.byTime, at)
		})
	}
	return l.byTime[at]
}

func lookBefore(t int64) int64 { return t - t%lookEvery }

// atLook waits for the next look, and returns the senders as of then. So no answer is older than the round that uses it.
func (s Senders) atLook(ctx context.Context) (Senders, error) {
	s.look = s.Looks.next(s.Now)
	if !pulse.Sleep(ctx, time.Until(s.look.begins)) {
		return s, probeError(ctx.Err())
	}
	if !s.Uptime.Down(s.Now) { // The wait is no gap between beats.
		s.Uptime.LastBeat += s.look.at - s.Now
	}
	s.Now = s.look.at
	s.Silences = slices.Clone(s.Silences)
	for i, silence := range s.Silences { // Each round works these out anew, to within a few milliseconds.
		s.Silences[i].Since = lookBefore(silence.Since)
	}
	return s, nil
}

// ask runs a query unless another rule of the tenant has.
func (l *look) ask(ctx context.Context, e *Evaluator, q Query) (parser.Value, error) {
	key := Query{Text: q.Text, Start: q.Start, End: q.End, Step: q.Step}
	key.Group.Namespace.Tenant = q.Group.Namespace.Tenant
	l.mu.Lock()
	a, isAsked := l.answers[key]
	if !isAsked {
		a = &answer{done: make(chan struct{}), err: fault.Refused("another rule's query has panicked")}
		l.answers[key] = a
	}
	l.mu.Unlock()
	if !isAsked {
		defer close(a.done)
		a.value, a.err = e.Query(ctx, q)
		return a.value, a.err
	}
	select {
	case <-a.done:
		return a.value, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
