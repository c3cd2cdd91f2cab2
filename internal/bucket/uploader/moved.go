package uploader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/host"
)

// After a loss, a shard may lack a metric that has moved to it since the last save. If it went on and saved itself, the bucket would
// drop the former shards' copy. So it goes on only once the map has the grid, which makes it gather its cell, from the bucket too.

// movesOf returns a manifest with only what it says of moves.
func movesOf(s widen.State) *chain.Manifest {
	return &chain.Manifest{Checkpoint: chain.Checkpoint{Grids: s.Grids(), ReadyFor: s.ReadyFor(), Gathering: s.Gathering()}}
}

// latestGrids returns a shard's grids for its manifest. For a metric that has left the shard, the map's later grid takes the place of its own.
// After a loss, the members of a grid in between may never have its copies again, and the manifest would await those for ever.
func latestGrids(own []*cluster.Grid, id cluster.ShardID, m *cluster.Map) []*cluster.Grid {
	grids := slices.Clone(own)
	for i, g := range grids {
		latest := m.Directory().GridOf(g.Metric)
		if latest == nil || latest.Version.Generation <= g.Version.Generation {
			continue
		}
		if !slices.Contains(g.Shards, id) && !slices.Contains(latest.Shards, id) {
			grids[i] = latest
		}
	}
	return grids
}

// hasMovedSince reports whether a shard has a grid or a copy that its head lacks. Other shards' manifests may await that.
func hasMovedSince(head *chain.Manifest, s widen.State, m *cluster.Map) bool {
	now, saved := movesOf(s), cluster.NewDirectory(m.Layout).Learn(head.Grids)
	return slices.ContainsFunc(now.Grids, func(g *cluster.Grid) bool { return saved.Lacks(g) || (now.HasCopyFor(g) && !head.HasCopyFor(g)) })
}

// requireMovedMetrics fails if the shard would go on without gathering a metric that has moved to it.
func (u *Uploader) requireMovedMetrics(ctx context.Context, p *place, head *chain.Manifest, req host.Seeding) error {
	var saved []*cluster.Grid
	for _, in := range slices.Compact([]*place{p, u.placeAt(req.Map.Bucket.URL)}) { // Other shards' saves may be in the present one.
		grids, err := in.savedGrids(ctx, req.Map)
		if err != nil {
			return err
		}
		saved = append(saved, grids...)
	}
	for _, g := range req.Map.Directory().Learn(saved).Grids() {
		switch {
		case !slices.Contains(g.Shards, req.Shard), head.HasCopyFor(g), movesOf(req.Moves).HasCopyFor(g):
		case req.Map.Directory().Lacks(g):
			u.savedGrids.Store(&saved)
			return fmt.Errorf("%s has moved since the last save, and the controller has yet to hear of that", g.Metric)
		}
	}
	return nil
}

// gridsSeen is what savedGrids has found under a map.
type gridsSeen struct {
	m     *cluster.Map
	grids []*cluster.Grid
}

// savedGrids returns those of all heads. A metric can switch while no controller leads, so after a loss they may be in no other place.
// One look is enough for each loss.
func (p *place) savedGrids(ctx context.Context, m *cluster.Map) ([]*cluster.Grid, error) {
	p.surveying.Lock()
	defer p.surveying.Unlock()
	if p.seen.m != nil && !givesUpMore(m, p.seen.m) {
		return p.seen.grids, nil
	}
	heads, err := chain.Heads(ctx, p, len(m.Shards))
	if err != nil {
		return nil, err
	}
	p.seen = gridsSeen{m: m}
	for _, head := range heads {
		if isOwn(head.Manifest, m) && !m.NeverHad(head.Ballot) {
			p.seen.grids = append(p.seen.grids, head.Grids...)
		}
	}
	return p.seen.grids, nil
}

// givesUpMore reports whether a map has a view that GivesUp which an earlier one lacks.
func givesUpMore(m, earlier *cluster.Map) bool {
	for id := range m.Shards {
		if v := &m.Shards[id].View; v.GivesUp() && v.Epoch != earlier.Shards[id].View.Epoch {
			return true
		}
	}
	return false
}

// SavedGrids returns those that a loss has found in the bucket, for the node's reports.
func (u *Uploader) SavedGrids() []*cluster.Grid {
	if grids := u.savedGrids.Load(); grids != nil {
		return *grids
	}
	return nil
}

// SavedCopies is host.Config.SavedCopies.
func (u *Uploader) SavedCopies(ctx context.Context, m *cluster.Map, g *cluster.Grid) ([]host.SavedCopy, error) {
	former := widen.Former(m.Layout, g, nil)
	byShard := make([][]host.SavedCopy, len(former))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(savesAtOnce)
	for i, id := range former {
		reads.Go(func() (err error) {
			byShard[i], err = u.savedCopies(ctx, m, id, g)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	copies := slices.Concat(byShard...)
	slices.SortStableFunc(copies, func(a, b host.SavedCopy) int { return cmp.Compare(b.Generation, a.Generation) })
	return copies, nil
}

// savedCopies returns a shard's last manifest under each earlier placement of a metric.
func (u *Uploader) savedCopies(ctx context.Context, m *cluster.Map, id cluster.ShardID, g *cluster.Grid) (copies []host.SavedCopy, _ error) {
	saves, err := u.savesSinceSettled(ctx, m, id, g)
	if err != nil {
		return nil, err
	}
	before := g.Version.Generation
	for _, save := range saves {
		manifest := save.head
		then := cluster.NewDirectory(m.Layout).Learn(manifest.Grids)
		var generation uint64
		if own := then.GridOf(g.Metric); own != nil {
			generation = own.Version.Generation
		}
		isMember := slices.Contains(then.Route(cluster.Whole(g.Metric)).Shards, id)
		if generation >= before || !isMember || !isOwn(manifest, m) {
			continue
		}
		inv, err := remote.DecodeInventory(manifest.Inventory)
		if err != nil {
			return nil, fmt.Errorf("the manifest of shard %d: %w", id, err)
		}
		copies = append(copies, host.SavedCopy{Shard: id, Generation: generation, Inventory: inv, Objects: ownObjects{u, save.place}})
		before = generation
	}
	return copies, nil
}

// savesSinceSettled returns a shard's saves in all buckets, the latest first, back to a settled one from before a grid. One that has
// the grid may have settled on a member's save that has been given up since.
func (u *Uploader) savesSinceSettled(ctx context.Context, m *cluster.Map, id cluster.ShardID, g *cluster.Grid) (saves []lastSave, _ error) {
	heads, err := u.lastSaves(ctx, m, id)
	if err != nil {
		return nil, err
	}
	hasSettled := func(s lastSave) bool { return s.head != nil && s.head.Settled.Number > 0 }
	if !slices.ContainsFunc(heads, hasSettled) && heads[0].unread != nil {
		return nil, heads[0].unread
	}
	var oldest lastSave
	for _, last := range heads {
		if last.compare(oldest) <= 0 {
			break
		}
		for number := last.head.Number; number > 0; number-- {
			manifest, err := chain.New(last.place, id).Read(ctx, number)
			if number < last.head.Settled.Number && errors.Is(err, fs.ErrNotExist) {
				break
			} else if errors.Is(err, wire.ErrMalformed) { // The loss has been accepted, and to wait would cost the earlier saves too.
				u.cfg.Logger.Warn("passing over a damaged manifest in the search for a moved metric", "metric", g.Metric, "err", err)
				continue
			} else if err != nil {
				return nil, err
			}
			save := lastSave{place: last.place, head: manifest}
			if save.compare(oldest) < 0 {
				break
			}
			saves = append(saves, save)
			if number <= last.head.Settled.Number && cluster.NewDirectory(m.Layout).Learn(manifest.Grids).Lacks(g) {
				oldest = save
				break
			}
		}
	}
	saves = slices.DeleteFunc(saves, func(s lastSave) bool { return s.compare(oldest) < 0 && s.place != oldest.place })
	slices.SortStableFunc(saves, func(a, b lastSave) int { return b.compare(a) })
	return saves, nil
}
