package host

import (
	"errors"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/write/replica"
)

const causeClosed = "a restore from a bucket is about to begin; retry shortly"

// closedLocked reports whether no write may be acknowledged, because a restore would replace it.
func (h *Host) closedLocked() bool { return h.m != nil && h.m.Restore.Closed() }

// A Seeding asks for a shard's saved checkpoint.
type Seeding struct {
	Shard cluster.ShardID
	Map   *cluster.Map
	// Seed is set for a restore. Otherwise the cluster's own bucket is asked, for a position after Own.
	Seed *cluster.Seed
	Own  cluster.Position
	// Moves is the state of the node's own copy.
	Moves widen.State
	// Load makes an inventory the shard's checkpoint, as store.Import.Restore does. Progress is told of the bytes that arrive.
	Load     func(inv *remote.Inventory, from objects.Reader, allLocal bool) error
	Progress func(bytes int)
}

// seedShard is copyShard from a bucket.
func (h *Host) seedShard(id cluster.ShardID) {
	h.copies.turns <- struct{}{}
	defer func() { <-h.copies.turns }()
	s := h.slots.get(id)
	s.importing.Lock()
	defer s.importing.Unlock()
	defer s.arriving.Store(0)

	var (
		view                     cluster.View
		needed, broken, replaced bool
		pos                      cluster.Position
	)
	req := Seeding{Shard: id}
	h.step(func(n *replica.Node) {
		req.Map = h.m
		view, req.Own, needed = n.Seeding(id)
		broken = n.Broken(id)
	})
	req.Seed = view.Seed
	if sh := s.held.Load(); sh != nil {
		req.Moves = sh.Moves()
	}
	req.Progress = func(bytes int) {
		s.arriving.Add(int64(bytes))
		h.copies.bytes.Add(int64(bytes))
	}
	req.Load = func(inv *remote.Inventory, from objects.Reader, allLocal bool) error {
		im, err := h.cfg.Store.Import(id, false)
		if err != nil {
			return err
		}
		defer im.Close()
		if err := im.Restore(h.ctx, inv, from, allLocal); err != nil {
			return err
		}
		pos, err = h.commitSeed(s, im, view, req.Map.Directory())
		replaced = err == nil
		return err
	}
	done := needed
	if done && (req.Seed != nil || req.Map.Bucket.URL != "") {
		done = h.cfg.Seed(h.ctx, req) == nil
	}
	if done && broken && !replaced {
		pos, replaced = h.reopenBroken(s, view.Epoch)
		done = replaced
	}
	h.step(func(n *replica.Node) {
		if done {
			n.Seeded(id, view.Epoch)
		}
		n.Copied(id, pos, replaced)
	})
}

// reopenBroken goes back to the shard's checkpoint, or to nothing if that is what cannot be read.
func (h *Host) reopenBroken(s *slot, epoch uint32) (_ cluster.Position, ok bool) {
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := h.cfg.Store.OpenOrSetAside(s.id, epoch)
	if err != nil {
		h.cfg.Logger.Warn("cannot give up an unusable copy of a shard; will try again", "shard", s.id, "err", err)
		return cluster.Position{}, false
	}
	h.log.Forget(s.id)
	s.holdLocked(sh)
	return sh.Position(), true
}

func (h *Host) commitSeed(s *slot, im *store.Import, view cluster.View, grids cluster.Directory) (cluster.Position, error) {
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := im.Commit()
	switch {
	case err != nil:
	case view.Seed != nil:
		err = naturalize(sh, view.Base.Epoch, func() []widen.Entry { return sh.Moves().Endings(s.id, grids) })
	case view.Fallback != nil && len(view.Fallback.Skipped) > 0:
		err = naturalize(sh, view.LastFresh, func() []widen.Entry { return nil }) // Other shards still have their parts in its moves.
	}
	if err != nil {
		s.holdLocked(nil) // Commit may have closed it.
		return cluster.Position{}, err
	}
	h.log.Forget(s.id)
	s.holdLocked(sh)
	return sh.Position(), nil
}

// mostEndings bounds the rounds in which a restored shard ends its moves. It needs at most three.
const mostEndings = 8

// naturalize ends another cluster's log, or one that has lost objects, with entries of a new epoch, alike on every replica. After a crash before their
// checkpoint, the shard is loaded again.
func naturalize(sh *store.Shard, epoch uint32, endings func() []widen.Entry) error {
	entries := [][]byte{new(batch.Builder).Append(nil)}
	for round := 0; len(entries) > 0; round++ {
		if round > mostEndings {
			return errors.New("the moves of metrics in a restored shard do not end")
		}
		for _, entry := range entries {
			if err := sh.Apply(cluster.Position{Epoch: epoch, Index: sh.Position().Index + 1}, entry, nil); err != nil {
				return err
			}
		}
		entries = nil
		for _, step := range endings() {
			entries = append(entries, batch.Step(step))
		}
	}
	sh.DisownHistory()
	cp, err := sh.Checkpoint()
	if err != nil {
		return err
	}
	return cp.Publish()
}
