package host

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/store"
)

// preparesAtOnce leaves most of a node to its other work.
const preparesAtOnce = 2

// prepareDeletion serves batch.PrepareMethod. An error of fault.KindLimit means that the disk could not do it. One of
// fault.KindInvalid means that the deletion must not be logged, since every copy would fail at it.
func (h *Host) prepareDeletion(ctx context.Context, req []byte) ([]byte, error) {
	var frame batch.Frame
	if err := frame.Decode(slices.Clone(req)); err != nil { // The work can outlast the call.
		return nil, fault.Refused("frame of deletions: %w", err)
	}
	return h.unlessDiskHangs(func() ([]byte, error) { return h.prepareFrame(ctx, frame) })
}

// unlessDiskHangs stops waiting for some work once the disk has hung for far longer than dropping the node takes.
// The node cannot be dropped while it is one of a shard's last two, or while no controller leads.
func (h *Host) unlessDiskHangs(work func() ([]byte, error)) ([]byte, error) {
	const hungSeconds = 8
	var reply []byte
	done := make(chan error, 1)
	go func() {
		var err error
		reply, err = work()
		done <- err
	}()
	for hung := 0; hung < hungSeconds; {
		select {
		case err := <-done:
			return reply, err
		case <-time.After(time.Second):
		}
		hung++
		if !h.DiskHangs() {
			hung = 0
		}
	}
	return nil, fault.Refused("the disk of node %s hangs", h.cfg.ID)
}

func (h *Host) prepareFrame(ctx context.Context, frame batch.Frame) ([]byte, error) {
	reply := make([]byte, len(frame))
	var full atomic.Bool
	return reply, eachShard(len(frame), preparesAtOnce, func(i int) error {
		id := frame[i].Shard
		sh, ticket, ok := h.BeginRead(id)
		if !ok || ctx.Err() != nil || full.Load() {
			return nil
		}
		var found bool
		var err error
		if panicked := h.guard.Run(h.cfg.Logger, func() { found, err = sh.PrepareDeletion(ctx, frame[i].Data) }); panicked != nil {
			return fault.Invalid("%v", panicked)
		}
		switch {
		case errors.Is(err, store.ErrDisk):
			full.Store(true)
			h.unmapFiles(diskRetry)
			return fault.Limit("%v", err)
		case errors.Is(err, store.ErrCorrupt):
			h.Damaged(id, err)
		case found:
			reply[i] = batch.FoundSamples
		case err == nil && h.EndRead(id, ticket):
			reply[i] = batch.FoundNothing
		}
		return nil
	})
}
