package uploader

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/store"
)

// With --local-retention, the samples of old files leave the nodes' disks and stay only in the bucket. This file schedules the
// two steps of that offload. First the primary saves those files in their remote form (store.Shard.PrepareOffload). Then each
// copy of the shard reads that manifest, and drops its local samples (store.Shard.Follow).

const (
	offloadsAtOnce = 2
	// A replica with remote files reads the manifest at least this many times in Config.KeepFor.
	followsPerKeep = 48
)

func (j job) offloadDue() bool {
	wants, soon := j.copy.WantsInventory()
	if !soon {
		j.shard.offload.pause = 0
	}
	return (soon && j.shard.offload.due()) || (wants && time.Since(j.shard.offload.at) >= j.u.cfg.KeepFor/followsPerKeep)
}

func (j job) delayOffload() { j.shard.offload.delay(j.u.tickPeriod(), j.u.host.CheckpointEvery()/2) }

// prepareOffload is the primary's step before a snapshot. It is left for later if the snapshot is urgent.
func (j job) prepareOffload(ctx context.Context, previous *store.Inventory) {
	j.delayOffload()
	if wants, _ := j.copy.WantsInventory(); !wants || previous == nil {
		return
	}
	j.inOffloadTurn(ctx, func() error {
		if err := j.copy.Follow(ctx, previous, true); err != nil {
			j.warnOfOffload(ctx, err)
		}
		if _, urgent := j.goal(new(j.progress())); urgent {
			return nil
		}
		return j.copy.PrepareOffload(ctx)
	})
}

// followPrimary is the job of every other replica.
func (j job) followPrimary(ctx context.Context) {
	j.delayOffload()
	var inv *store.Inventory
	err := j.u.saves.do(ctx, func() error {
		if _, err := j.sharedFolder(ctx); err != nil {
			return err
		}
		head, err := j.shard.chain.Head(ctx)
		if err == nil && !head.Damaged() {
			inv, err = j.inventoryOf(head.Manifest)
		}
		return err
	})
	j.warnOfOffload(ctx, err)
	if err == nil && inv != nil {
		j.followInventory(ctx, inv, false)
	}
}

func (j job) followInventory(ctx context.Context, inv *store.Inventory, isPrimary bool) {
	if wants, _ := j.copy.WantsInventory(); !wants {
		return
	}
	before := j.copy.Usage().Bytes
	j.inOffloadTurn(ctx, func() error { return j.copy.Follow(ctx, inv, isPrimary) })
	if j.copy.Usage().Bytes < before { // More may be waiting.
		j.shard.offload.pause = 0
	}
}

// inOffloadTurn runs work once the node's limit on concurrent offloads allows. It gives up if that takes long, since the shard's
// next save is waiting.
func (j job) inOffloadTurn(ctx context.Context, work func() error) {
	waiting, cancel := context.WithTimeout(ctx, j.u.host.CheckpointEvery()/20)
	defer cancel()
	_ = j.u.offloads.do(waiting, func() error {
		j.warnOfOffload(ctx, work())
		return nil
	})
}

func (j job) warnOfOffload(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		j.u.warn.Do(func() { j.u.cfg.Logger.Warn("old files stay on this node for now", "shard", j.shard.id, "err", err) })
	}
}
