package clock

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const askEvery = 10 * time.Second

// A Keeper keeps a process's Clock. It is safe for concurrent use.
type Keeper struct {
	// Guess is the time until enough nodes have answered.
	Guess func() time.Time
	// Ask returns the readings of a Panel.
	Ask func(context.Context) []Reading

	clock atomic.Pointer[Clock] // nil until it is set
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
		k.follow(ctx)
	}
	return k.IsAgreed()
}

// IsAgreed is that of the present Clock.
func (k *Keeper) IsAgreed() bool {
	c := k.clock.Load()
	return c != nil && c.IsAgreed()
}

// Run follows the nodes until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(askEvery)) {
		k.follow(ctx)
	}
}

func (k *Keeper) follow(ctx context.Context) {
	readings := k.Ask(ctx)
	var c Clock
	if last := k.clock.Load(); last != nil {
		c = *last
	}
	if c = c.Follow(time.Now(), k.Guess(), readings); c.IsSet() {
		k.clock.Store(&c)
	}
}
