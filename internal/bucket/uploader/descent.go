package uploader

import (
	"cmp"
	"context"
	"errors"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// A save must not replace a backup that has writes which the shard has lost, as when the cluster was started from old disks. So
// this file checks that the shard's log continues from the head, its newest manifest in the bucket. Any other head is replaced
// only if an operator asks for that.

var errForgotten = errors.New("the bucket has writes that this cluster has lost, as after a start from old disks; " +
	"restore the bucket into a new cluster, or give those writes up with `tidemark bucket sync --overwrite`")

// readHead returns the head of the shard's chain, and fails if the shard may not add to it. overwrite says that the shard has
// lost the head's writes, and that an operator has agreed to give them up.
func (j job) readHead(ctx context.Context) (head chain.Head, overwrite bool, err error) {
	head, err = j.shard.chain.Head(ctx)
	if err != nil {
		return head, false, err
	}
	forgotten := isOwn(head.Manifest, j.m) && j.hasForgotten(head.Manifest)
	var own *chain.Manifest
	if isOwn(head.Manifest, j.m) && !head.Damaged() && !forgotten {
		own = head.Manifest
	}
	if err := j.noteHead(ctx, own); err != nil {
		return head, false, err
	}
	j.u.locked(func() {
		overwrite = forgotten && j.shard.overwrite
		j.shard.overwrite = false
	})
	if forgotten && !overwrite {
		return head, false, errForgotten
	}
	_, err = j.shard.chain.Admit(ctx, head, j.m.Cluster, lineageOf(j.m))
	return head, overwrite, err
}

// hasForgotten reports whether the shard has gone on without a checkpoint, and no operator has accepted that loss.
func (j job) hasForgotten(saved *chain.Manifest) bool {
	if j.m.NeverHad(saved.Ballot) {
		return true
	}
	own := j.copy.Position()
	isShorter := own.Epoch > saved.Position.Epoch && own.Index < saved.Position.Index
	isGivenUp := saved.Position.Epoch <= j.m.Shards[j.shard.id].View.LastFresh
	return !isGivenUp && (isShorter || j.copy.Refutes(saved.Position))
}

func lineageOf(m *cluster.Map) string { return cmp.Or(m.Restore.Origin.Lineage, m.Cluster) }

// isOwn reports whether a manifest, which may be nil, is owned by this cluster and is of the same lineage as the cluster's
// shards.
func isOwn(manifest *chain.Manifest, m *cluster.Map) bool {
	return manifest != nil && manifest.Owner.Cluster == m.Cluster && manifest.Lineage == lineageOf(m)
}

// inventoryOf decodes a manifest's inventory. It returns nil unless the manifest's log position is sure to mean the same in this
// cluster.
func (j job) inventoryOf(manifest *chain.Manifest) (*store.Inventory, error) {
	if !isOwn(manifest, j.m) || j.hasForgotten(manifest) {
		return nil, nil
	}
	if manifest.Ballot != 0 && !j.m.HasHad(manifest.Ballot) {
		return nil, nil
	}
	j.place.learn(manifest.Shard, manifest.Objects)
	return store.DecodeInventory(manifest.Inventory)
}
