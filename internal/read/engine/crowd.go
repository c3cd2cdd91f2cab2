package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gather"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/spare"
)

const (
	// While the brake is on, so many queries may run for each core that it allows: before any leaf takes the exact path, and after.
	queriesPerCore, exactPerCore = 256, 256
	// Under lasting overload a query waits so long for room, and otherwise until it has some.
	// An established one is one that a summary has answered lately.
	crowdPatience, establishedPatience = 2 * time.Second, 10 * time.Second
)

var errShortOfCPU = fault.Refused("this gateway is short of CPU, and writes go first; retry in a few seconds")

// crowd bounds the running queries while the gateway is short of CPU, so that a write has few goroutines ahead of it.
// Those on the exact path may wait long for their nodes, so they have room of their own.
type crowd struct{ all, exact *spare.Door }

func newCrowd(b *spare.Brake) crowd {
	return crowd{spare.NewDoor(b, queriesPerCore), spare.NewDoor(b, exactPerCore)}
}

func (r *run) has(class shardapi.Class) bool {
	return slices.ContainsFunc(r.reads, func(rd gather.Read) bool { return rd.Class == class })
}

// enterCrowd lets a query begin, or refuses it.
func (r *run) enterCrowd(ctx context.Context) error {
	r.e.cfg.Brake.NoteRead()
	switch {
	case !r.e.cfg.Brake.On() || len(r.reads)+len(r.q.Raw) == 0:
		return nil
	case len(r.q.Raw) > 0:
		return r.enterExact(ctx)
	case r.has(shardapi.Displaced):
		return r.pass(ctx, r.e.crowd.all, true, establishedPatience)
	}
	return r.pass(ctx, r.e.crowd.all, false, crowdPatience)
}

// enterExact moves a query among those on the exact path. One that keeps missing goes last, since a summary is on its
// way, and one that a plan change displaced is never refused.
func (r *run) enterExact(ctx context.Context) error {
	r.leaveCrowd()
	if r.has(shardapi.Displaced) {
		return r.pass(ctx, r.e.crowd.exact, true, 0)
	}
	return r.pass(ctx, r.e.crowd.exact, !r.has(shardapi.Repeat), crowdPatience)
}

func (r *run) pass(ctx context.Context, door *spare.Door, urgent bool, patience time.Duration) error {
	err := door.Enter(ctx, urgent, patience)
	if errors.Is(err, spare.ErrCrowded) {
		r.e.shed.Inc()
		return errShortOfCPU
	}
	if err == nil {
		r.door = door
	}
	return err
}

func (r *run) leaveCrowd() {
	if r.door != nil {
		r.door.Leave()
		r.door = nil
	}
}
