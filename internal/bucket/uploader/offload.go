package uploader

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/store/remote"
)

// Old files leave a node in two steps. The primary saves them in their remote form, and then each replica follows that manifest.

const (
	offloadsAtOnce = 2
	// A replica with remote files reads the manifest at least this many times in Config.KeepFor.
	followsPerKeep = 48
)

func (j job) offloadDue() bool {
	wants, soon := j.copy.Remote().WantsInventory()
	if !soon {
		j.shard.offload.pause = 0
	}
	return (soon && j.shard.offload.due()) || (wants && time.Since(j.shard.offload.at) >= j.u.cfg.KeepFor/followsPerKeep)
}

func (j job) delayOffload() { j.shard.offload.delay(j.u.tickPeriod(), j.u.host.CheckpointEvery()/2) }

// prepareOffload is the primary's step before a snapshot. It is left for later if the snapshot is urgent.
func (j job) prepareOffload(ctx context.Context, previous *remote.Inventory) {
	undelayed := j.shard.offload
	j.delayOffload()
	if wants, _ := j.copy.Remote().WantsInventory(); !wants || previous == nil {
		return
	}
	j.inOffloadTurn(ctx, func() error {
		if err := j.follow(ctx, previous, true); err != nil {
			j.warnOfOffload(ctx, err)
		}
		if _, urgent := j.goal(new(j.progress())); urgent {
			j.shard.offload = undelayed // or frequent syncs would put it off for ever
			return nil
		}
		if j.u.bucketMayMove() {
			return nil
		}
		return j.copy.Remote().PrepareOffload(ctx)
	})
}

// bucketMayMove reports whether an operator may have copied the bucket during a stop, and given the controllers the copy's URL.
// The copy would lack any remote file that is made now.
func (u *Uploader) bucketMayMove() bool {
	return !u.hasHeard.Load() || u.cfg.Control.Map().BucketMayMove()
}

// followPrimary is the job of every other replica.
func (j job) followPrimary(ctx context.Context) {
	j.delayOffload()
	var inv *remote.Inventory
	var head chain.Head
	err := j.u.saves.do(ctx, func() (err error) {
		head, err = j.head(ctx)
		if err == nil && !head.Damaged() {
			inv, err = j.inventoryOf(head.Manifest)
		}
		return err
	})
	j.warnOfOffload(ctx, err)
	if err == nil && inv != nil {
		j.followInventory(ctx, inv, false)
	} else if isOwn(head.Manifest, j.m) && j.hasForgotten(head.Manifest) {
		j.recoverDropped(ctx, head.Manifest)
	}
}

func (j job) followInventory(ctx context.Context, inv *remote.Inventory, isPrimary bool) {
	if wants, _ := j.copy.Remote().WantsInventory(); !wants {
		return
	}
	before := j.copy.Usage().Bytes
	j.inOffloadTurn(ctx, func() error { return j.follow(ctx, inv, isPrimary) })
	if j.copy.Usage().Bytes < before { // More may be waiting.
		j.shard.offload.pause = 0
	}
}

// inOffloadTurn gives up if other shards' work takes long, since the shard's next save waits for this.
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
