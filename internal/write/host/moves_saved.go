package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// The bucket keeps the copy of a metric's former shard until the new shards have saved theirs. After a loss it may be the only one.
// So before a member logs Gathered, its primary opens each such copy beside the live shards, repeats the later deletions on it, and
// gathers from it as from a keeper.

// savedRetry is long, since each attempt downloads a shard again.
const savedRetry = 5 * time.Second

// A SavedCopy is a checkpoint in the bucket that has series of a metric from before a grid.
type SavedCopy struct {
	Shard      cluster.ShardID
	Generation uint64 // of the placement that gave it those
	Inventory  *remote.Inventory
	Objects    objects.Reader
}

// isCoveredBy reports whether one of a salvage's keepers is sure to have all that the copy has of the metric. That keeper has
// compared itself with the bucket after a loss, and there is no grid in between whose cell it could have instead.
func (c SavedCopy) isCoveredBy(salvage *widen.Move, m *cluster.Map) bool {
	hasCompared := m.Shards[c.Shard].View.LastFresh >= c.Inventory.Position.Epoch
	return slices.Contains(salvage.Sources, c.Shard) && hasCompared && c.Generation+1 == salvage.To.Version.Generation
}

// gatherSaved returns once a member has its cell of every saved copy, or with false once ctx has ended.
func (h *Host) gatherSaved(ctx context.Context, salvage *widen.Move, member cluster.ShardID) bool {
	type copyID struct {
		shard cluster.ShardID
		at    cluster.Position
	}
	gathered := map[copyID]bool{}
	for {
		m := h.cfg.Control.Map()
		if m.Bucket.URL == "" {
			return true
		}
		copies, failure := h.cfg.SavedCopies(ctx, m, salvage.To)
		for _, c := range copies {
			id := copyID{c.Shard, c.Inventory.Position}
			if gathered[id] || c.isCoveredBy(salvage, m) {
				continue
			}
			err := h.gatherCopy(ctx, c, salvage.To, member)
			gathered[id] = err == nil
			if err != nil {
				failure = fmt.Errorf("shard %d: %w", c.Shard, err)
			}
		}
		if failure == nil {
			return true
		}
		h.noteWait(salvage.To.Metric, "some of it is only in the bucket: "+failure.Error())
		if !pulse.Sleep(ctx, savedRetry) {
			return false
		}
	}
}

func (h *Host) gatherCopy(ctx context.Context, c SavedCopy, grid *widen.Grid, member cluster.ShardID) error {
	if err := h.mover.downloading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.mover.downloading.Release(1)
	return h.cfg.Store.WithSaved(ctx, c.Shard, c.Inventory, c.Objects, func(sh *store.Shard) error {
		if err := h.makeKeeper(c.Shard, sh, grid); err != nil || !sh.Moves().Keeps(grid.Metric) {
			return err
		}
		progress := &widen.Progress{Cell: slices.Index(grid.Shards, member)}
		move := &widen.Move{Sources: []cluster.ShardID{c.Shard}, To: grid, Salvages: true}
		copier := &metricCopy{h: h, ctx: ctx, req: widen.CopyRequest{Move: move}, source: sh, isSaved: true, targets: []*widen.Progress{progress}}
		for progress.Cursor.Before != widen.EndOfTime {
			var err error
			panicked := h.mover.guard.Run(h.cfg.Logger, func() { err = copier.run() })
			if panicked != nil {
				return panicked
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// makeKeeper applies to a saved copy what its shard would log if it went on from there after a loss.
func (h *Host) makeKeeper(id cluster.ShardID, sh *store.Shard, grid *widen.Grid) error {
	m := h.cfg.Control.Map()
	ends := map[cluster.ShardID]cluster.Repair{id: {End: sh.Position()}} // With no epoch, the gateways record no repeat.
	deletions, err := h.deletionsAfter(m, ends, func(cluster.ShardID) *store.Shard { return sh })
	if err != nil {
		return err
	}
	salvage := widen.Entry{
		Step: widen.Salvage, Metric: grid.Metric, Version: grid.Version, Grid: grid, InLayout: widen.InLayout(m.Layout, grid.Metric, id),
	}
	for _, entry := range append(deletions[id], batch.Step(salvage)) {
		next := sh.Position()
		next.Index++
		if err := sh.Apply(next, entry, nil); err != nil {
			return err
		}
	}
	return nil
}
