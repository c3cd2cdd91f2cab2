package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/world"
)

// Pairs says whether every sender has two replicas, as a Prometheus pair does, and which of them goes down.
//
// Replica a writes the world's samples. Replica b has its own queue, and writes the same values a little earlier or later.
// So a store must show a's samples as far as they go, and b's from there on.
type Pairs string

// The values of Pairs.
const (
	NoPairs Pairs = ""
	BothUp  Pairs = "both"
	ADown   Pairs = "a-down"
	BDown   Pairs = "b-down"
)

const (
	replicaLabel = "__replica__"
	// maxSkew bounds the time between two replicas' scrapes. It is under half an interval, so that both are clearly one scrape.
	maxSkew = world.Interval * 3 / 8
	// takeover is how far b must have written beyond a's end before a store has to show that.
	takeover = 2*world.Interval + 10_000
)

// HasOutage reports whether a replica goes down.
func (p Pairs) HasOutage() bool { return p == ADown || p == BDown }

// addStandbys makes each sender replica a, and gives it a replica b.
func (f *Feed) addStandbys() {
	rng := rand.New(rand.NewPCG(f.cfg.World.Seed, 7))
	for _, a := range f.senders {
		b := f.newSender(a.lag, a.part)
		b.queue = worldQueue{f, b}
		b.sources = a.sources
		b.skew = rng.Int64N(2*maxSkew+1) - maxSkew
		a.replica, b.replica = "a", "b"
		a.goesDown = f.cfg.Pairs == ADown
		b.goesDown = f.cfg.Pairs == BDown
		a.standby = b
	}
}

// ScheduleOutage sets the time from which the replicas that go down send no request.
func (f *Feed) ScheduleOutage(at time.Time) { f.outage.Store(&at) }

func (f *Feed) isDown(s *sender, at time.Time) bool {
	outage := f.outage.Load()
	return s.goesDown && outage != nil && !at.Before(*outage)
}

// shown returns how far a store must show the sender's scrapes, and how the timestamps of those from its standby differ.
func (s *sender) shown() (int64, world.Shift) {
	if s.standby == nil || !s.down.Load() {
		return s.acked.Load(), world.Shift{}
	}
	end, standby := s.acked.Load(), s.standby.acked.Load()
	if standby < end+takeover {
		return end, world.Shift{}
	}
	return standby, world.Shift{After: end, By: s.standby.skew}
}

// hold stops both replicas where a store must show all that either has sent. It returns the senders whose turn it has taken.
func (s *sender) hold(ctx context.Context) (held []*sender) {
	if s.standby != nil {
		if !s.standby.take(ctx) {
			return nil
		}
		held = append(held, s.standby)
		for !s.down.Load() && s.acked.Load() < s.standby.sent.Load() && ctx.Err() == nil {
			client.SleepUntil(ctx, time.Now().Add(20*time.Millisecond))
		}
	}
	if s.take(ctx) {
		held = append(held, s)
	}
	return held
}
