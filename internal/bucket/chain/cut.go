package chain

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// Shards are saved at different times. So one head may have given a metric up, while the head of a shard that has taken it
// does not have it yet. A cut then goes back to a manifest that still has the metric.
//
// Holding such a manifest back would be simpler. But two shards that swap metrics would wait for each other for ever.

// HasCopyFor reports whether a shard of a grid has all its series under that grid, or has moved on from it.
func (m *Manifest) HasCopyFor(g *cluster.Grid) bool {
	supersedes := func(own *cluster.Grid) bool {
		return own.Metric == g.Metric && own.Version.Generation > g.Version.Generation
	}
	if m == nil || hasGrid(m.Gathering, g) {
		return false
	}
	return hasGrid(m.Grids, g) || hasGrid(m.ReadyFor, g) || slices.ContainsFunc(m.Grids, supersedes)
}

func hasGrid(grids []*cluster.Grid, g *cluster.Grid) bool {
	return slices.ContainsFunc(grids, func(other *cluster.Grid) bool { return other.Metric == g.Metric && other.Version == g.Version })
}

// settle fills in what a manifest awaits. last is the one before it.
func (c *Chain) settle(ctx context.Context, m, last *Manifest) error {
	for _, g := range m.Grids {
		if !hasGrid(last.Grids, g) || hasGrid(last.Awaits, g) {
			m.Awaits = append(m.Awaits, g)
		}
	}
	fits, err := c.fitsHeads(ctx, m)
	if err != nil {
		return err
	}
	if fits {
		m.Awaits = nil
		m.Settled = Point{m.Number, m.Through}
		return nil
	}
	m.Settled = last.Settled
	for _, ref := range last.Objects { // A cluster that is restored from an earlier manifest goes on from this one.
		if !slices.ContainsFunc(m.Objects, func(own Ref) bool { return own.Name == ref.Name }) {
			m.Objects = append(m.Objects, ref)
		}
	}
	return nil
}

// fitsHeads reports whether the other shards' heads have all that a manifest awaits, and all that they await themselves.
func (c *Chain) fitsHeads(ctx context.Context, m *Manifest) (bool, error) {
	heads := map[cluster.ShardID]*Manifest{c.id: m}
	for awaited := slices.Clone(m.Awaits); len(awaited) > 0; awaited = awaited[1:] {
		g := awaited[0]
		for _, id := range g.Shards {
			if heads[id] == nil {
				head, err := New(c.store, id).Head(ctx)
				if err != nil || head.Manifest == nil {
					return false, err
				}
				heads[id] = head.Manifest
				awaited = append(awaited, head.Awaits...)
			}
			if !heads[id].HasCopyFor(g) {
				return false, nil
			}
		}
	}
	return true, nil
}

// A Cut is one manifest of each shard, which together are a cluster.
type Cut struct {
	Manifests []*Manifest // by shard
	Grids     []*cluster.Grid
	Settings  cluster.Settings
	// Through is a time before which every acknowledged write is in the cut.
	Through int64
	// Epochs is, by shard, that of the head's position, which may be later than the cut.
	Epochs []uint32
}

// ReadCut returns the latest cut. With skipDamaged, it passes over manifests that cannot be read. Errors about what the
// bucket holds are of the kind fault.KindInvalid.
func ReadCut(ctx context.Context, s object.Store, skipDamaged bool) (*Cut, error) {
	first, err := New(s, 0).requireHead(ctx, skipDamaged)
	if err != nil {
		return nil, err
	}
	shards := first.Settings.Layout.Shards
	cut := &Cut{Manifests: make([]*Manifest, shards), Epochs: make([]uint32, shards)}
	readHeads := func(ctx context.Context, id cluster.ShardID) error {
		c := &Chain{s, id, cut.Manifests[id]}
		m, err := c.requireHead(ctx, skipDamaged)
		if err == nil {
			cut.Manifests[id] = m
			cut.Epochs[id] = m.Position.Epoch
		}
		return err
	}
	// A head may rest on others that were written after they had been read here. Another pass finds those.
	for pass := range readPasses {
		if err := eachShard(ctx, shards, readHeads); err != nil {
			return nil, err
		}
		if err = cut.stepBack(ctx, s, skipDamaged && pass == readPasses-1); err == nil {
			return cut, cut.summarize()
		}
	}
	return nil, err
}

const readPasses = 3

// ReadHeads returns the head of each shard that has one. Unlike ReadCut, it needs no whole backup.
func ReadHeads(ctx context.Context, s object.Store) (heads map[cluster.ShardID]Head, _ error) {
	heads = map[cluster.ShardID]Head{}
	shards := 1
	for id := cluster.ShardID(0); int(id) < shards; id++ {
		head, err := New(s, id).Head(ctx)
		if err != nil {
			return nil, err
		}
		if head.Highest > 0 {
			heads[id] = head
		}
		if head.Damaged() {
			shards = max(shards, int(id)+2) // Only a readable manifest tells how many there are.
		}
		if head.Manifest != nil {
			shards = head.Settings.Layout.Shards
		}
	}
	return heads, nil
}

func (c *Chain) requireHead(ctx context.Context, skipDamaged bool) (*Manifest, error) {
	head, err := c.Head(ctx)
	switch {
	case err != nil:
		return nil, err
	case head.Damaged() && !skipDamaged:
		return nil, fault.Invalid("%s is damaged; --skip-damaged takes the manifest before it, which undoes later writes and deletions, "+
			"also on the shards that a metric has left or joined since", ManifestKey(c.id, head.Highest))
	case head.Manifest == nil:
		return nil, c.errUnsaved()
	}
	return head.Manifest, nil
}

func (c *Chain) errUnsaved() error {
	return fault.Invalid("the bucket holds no whole backup: there is no manifest in %s", manifestsOf(c.id))
}

// stepBack replaces manifests by earlier ones until every grid has all its copies. pastSettled is for when heads may have been
// passed over, since a manifest may have settled on one of those.
func (cut *Cut) stepBack(ctx context.Context, s object.Store, pastSettled bool) error {
	for changed := true; changed; {
		changed = false
		for _, m := range cut.Manifests {
			i := slices.IndexFunc(m.Grids, cut.lacksCopy)
			if i < 0 {
				continue
			}
			noCut := fault.Invalid("the bucket holds no whole backup: some shards of the metric %s were saved before it moved to them", m.Grids[i].Metric)
			if (len(m.Awaits) == 0 && !pastSettled) || m.Number == 1 {
				return noCut
			}
			earlier, err := New(s, m.Shard).Read(ctx, m.Number-1)
			if errors.Is(err, fs.ErrNotExist) {
				return noCut
			} else if err != nil {
				return err
			}
			cut.Manifests[m.Shard] = earlier
			changed = true
		}
	}
	return nil
}

func (cut *Cut) lacksCopy(g *cluster.Grid) bool {
	return slices.ContainsFunc(g.Shards, func(id cluster.ShardID) bool {
		return int(id) >= len(cut.Manifests) || !cut.Manifests[id].HasCopyFor(g)
	})
}

func (cut *Cut) summarize() error {
	newest := cut.Manifests[0]
	cut.Through = newest.Through
	grids := cluster.NewDirectory(newest.Settings.Layout)
	for _, m := range cut.Manifests {
		if m.Lineage != newest.Lineage {
			return fault.Invalid("the bucket holds no whole backup: its cluster was restored, and has saved only some of its shards since")
		}
		if m.Through > newest.Through {
			newest = m
		}
		cut.Through = min(cut.Through, m.Through)
		grids = grids.Learn(m.Grids)
	}
	cut.Settings = newest.Settings
	cut.Grids = grids.Grids()
	return nil
}

// Origin describes the cut of the bucket at a URL.
func (cut *Cut) Origin(url string) cluster.Origin {
	origin := cluster.Origin{URL: url, Lineage: cut.Manifests[0].Lineage, Through: cut.Through}
	for _, m := range cut.Manifests {
		origin.Samples += m.Samples
		origin.Bytes += Bytes(m.Objects)
	}
	return origin
}
