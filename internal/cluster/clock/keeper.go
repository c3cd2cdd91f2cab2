package clock

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/pulse"
)

const (
	askEvery = 10 * time.Second
	// A machine's own clock is wrong if it is leastError from the agreed one, which is far more than that one's own error.
	leastError = 10 * time.Second
)

// A Keeper keeps a process's Clock. It is safe for concurrent use.
type Keeper struct {
	// Guess is the time until enough nodes have answered.
	Guess func() time.Time
	// Ask returns the readings of a random Panel, or of all nodes.
	Ask func(ctx context.Context, all bool) []Reading
	// Machine is MachineOf this process's address.
	Machine string

	heard    atomic.Pointer[hearing] // the last, or nil
	clock    atomic.Pointer[Clock]   // nil until it is agreed
	asking   singleflight.Group
	ownError atomic.Int64 // by how much Correct last found the machine's clock ahead
}

// Now returns the present time.
func (k *Keeper) Now() time.Time {
	if c := k.clock.Load(); c != nil {
		return c.At(time.Now())
	}
	return k.Guess().Round(0)
}

// Known reports whether Now is more than a guess. If it is not yet, the nodes are asked first.
func (k *Keeper) Known(ctx context.Context) bool {
	if !k.IsAgreed() {
		k.askNow(ctx)
	}
	return k.IsAgreed()
}

func (k *Keeper) askNow(ctx context.Context) {
	select {
	case <-k.asking.DoChan("", func() (any, error) { k.follow(context.WithoutCancel(ctx)); return nil, nil }):
	case <-ctx.Done():
	}
}

// Correct returns what the machine's own clock shows, which is the more precise, or Now if that is wrong.
// When the two part, the nodes are asked first: after the machine has been suspended it is Now that is behind.
func (k *Keeper) Correct(own func() time.Time) time.Time {
	ahead := own().Sub(k.Now())
	if (ahead - time.Duration(k.ownError.Load())).Abs() >= leastError {
		k.askNow(context.Background())
		ahead = own().Sub(k.Now())
		k.ownError.Store(int64(ahead))
	}
	if ahead.Abs() < leastError {
		return own()
	}
	return k.Now()
}

// IsAgreed is that of the present Clock.
func (k *Keeper) IsAgreed() bool { return k.clock.Load() != nil }

// Run follows the nodes until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(askEvery)) {
		k.follow(ctx)
	}
}

// follow lets only a vote of all nodes set or move the Clock. A Panel tells whether one is needed.
func (k *Keeper) follow(ctx context.Context) {
	var c Clock
	if last := k.clock.Load(); last != nil {
		c = *last
		readings := k.hear(ctx, false)
		if now := time.Now(); c.Follow(now, now, readings).At(now).Equal(c.At(now)) {
			return
		}
	}
	readings := k.hear(ctx, true)
	if c = c.Follow(time.Now(), k.Guess(), readings); c.IsAgreed() {
		k.clock.Store(&c)
	}
}

// A hearing is the nodes' readings at a local time.
type hearing struct {
	at       time.Time
	readings []Reading
}

func (k *Keeper) hear(ctx context.Context, all bool) []Reading {
	readings := k.Ask(ctx, all)
	k.heard.Store(&hearing{time.Now(), readings})
	return readings
}
