package host

import (
	"context"
	"errors"
	"sync/atomic"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/store"
)

// preparesAtOnce leaves most of a node to its other work.
const preparesAtOnce = 2

// prepareDeletion serves batch.PrepareMethod. An error of fault.KindLimit means that the disk could not do it.
func (h *Host) prepareDeletion(ctx context.Context, req []byte) ([]byte, error) {
	var frame batch.Frame
	if err := frame.Decode(req); err != nil {
		return nil, fault.Refused("frame of deletions: %w", err)
	}
	reply := make([]byte, len(frame))
	var full atomic.Bool
	return reply, eachShard(len(frame), preparesAtOnce, func(i int) error {
		id := frame[i].Shard
		sh, ticket, ok := h.BeginRead(id)
		if !ok || ctx.Err() != nil || full.Load() {
			return nil
		}
		found, err := sh.PrepareDeletion(ctx, frame[i].Data)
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
