package feed

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/world"
)

// clockError is how far ahead of this part's clock another's is assumed to be, at most.
const clockError = 30 * time.Second

// Marks gives a time for every source: its samples up to that time are in some state, and later ones are not.
type Marks struct {
	senderOf []int
	times    []int64
	shifts   []world.Shift
	// Lead is how much earlier than the world's a sample's timestamp can be.
	Lead int64
}

// Of returns the mark of a source.
func (m Marks) Of(s *world.Source) int64 { return m.times[m.senderOf[s.ID]] }

// OfQueue returns the mark of one of an estate's queues.
func (m Marks) OfQueue(i int) int64 { return m.times[i] }

// Oldest returns the earliest of the marks.
func (m Marks) Oldest() int64 { return slices.Min(m.times) }

// ShiftOf says which of a source's marked samples are its standby's.
func (m Marks) ShiftOf(s *world.Source) world.Shift { return m.shifts[m.senderOf[s.ID]] }

// Acked marks the samples that have been acknowledged. Take it before sending a query: the answer must count them. Of
// other parts it knows what Confer has learnt.
func (f *Feed) Acked() Marks {
	return f.marks((*sender).shown)
}

// Sent marks the samples that have left. Take it after reading an answer: that cannot have counted any others.
func (f *Feed) Sent() Marks {
	due := time.Now().Add(clockError).UnixMilli()
	return f.marks(func(s *sender) (int64, world.Shift) {
		sent := s.sent.Load()
		if !s.own {
			sent = due - s.lag
		} else if s.standby != nil {
			sent = max(sent, s.standby.sent.Load())
		}
		return sent, world.Shift{}
	})
}

func (f *Feed) marks(of func(*sender) (int64, world.Shift)) Marks {
	m := Marks{senderOf: f.senderOf, times: make([]int64, len(f.senders)), shifts: make([]world.Shift, len(f.senders))}
	if f.cfg.Pairs != NoPairs {
		m.Lead = maxSkew
	}
	for i, s := range f.senders {
		m.times[i], m.shifts[i] = of(s)
	}
	return m
}

// Loaded returns a time by which everything that was due from this part has been acknowledged.
func (f *Feed) Loaded() int64 {
	loaded := int64(math.MaxInt64)
	for _, s := range f.queues {
		loaded = min(loaded, s.acked.Load()+s.lag)
	}
	return min(loaded, time.Now().UnixMilli())
}

// Share returns the share of all senders that carry the sources, and whether they all belong to this part.
func (f *Feed) Share(sources []*world.Source) (share float64, own bool) {
	senders := f.sendersOf(sources)
	own = true
	for s := range senders {
		own = own && s.own
	}
	return float64(len(senders)) / float64(len(f.senders)), own
}

func (f *Feed) sendersOf(sources []*world.Source) map[*sender]bool {
	senders := map[*sender]bool{}
	for _, source := range sources {
		senders[f.senders[f.senderOf[source.ID]]] = true
	}
	return senders
}

// Hold waits until the sources have nothing in flight, and keeps them from sending while during runs. If ctx ends
// first, during is not called.
func (f *Feed) Hold(ctx context.Context, sources []*world.Source, during func()) {
	f.hold(ctx, maps.Keys(f.sendersOf(sources)), during)
}

// HoldAll is Hold for every source.
func (f *Feed) HoldAll(ctx context.Context, during func()) {
	f.hold(ctx, slices.Values(f.senders), during)
}

func (f *Feed) hold(ctx context.Context, senders iter.Seq[*sender], during func()) {
	f.holding.Lock()
	defer f.holding.Unlock()
	var stopped, released sync.WaitGroup
	done := make(chan struct{})
	for s := range senders {
		stopped.Add(1)
		released.Go(func() {
			held := s.hold(ctx)
			stopped.Done()
			<-done
			for _, s := range held {
				s.released = time.Now()
				<-s.turn
			}
		})
	}
	stopped.Wait()
	if ctx.Err() == nil {
		during()
	}
	close(done)
	released.Wait()
}
