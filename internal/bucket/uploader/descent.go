package uploader

import (
	"cmp"
	"context"
	"errors"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// A shard builds on a head only if it descends from that head, and replaces any other only on an operator's word.

var errForgotten = errors.New("the bucket has writes that this cluster has lost, as after a start from old disks; " +
	"restore the bucket into a new cluster, or give those writes up with `tidemark bucket sync --overwrite`")

// readHead fails if the shard may not add to the chain.
func (j job) readHead(ctx context.Context) (head chain.Head, overwrite bool, err error) {
	head, err = j.head(ctx)
	if err != nil {
		return head, false, err
	}
	forgotten := isOwn(head.Manifest, j.m) && j.hasForgotten(head.Manifest)
	var own *chain.Manifest
	if isOwn(head.Manifest, j.m) && !head.Damaged() && !forgotten {
		own = head.Manifest
	}
	j.noteHead(own, head.HasSpare)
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

// hasForgotten reports whether the shard has gone on without a checkpoint. Only a restore may do that, with the manifest that took
// the chain over. After accept-loss a shard loads the head, so it lacks one only if it could not see the bucket.
func (j job) hasForgotten(saved *chain.Manifest) bool {
	if j.m.NeverHad(saved.Ballot) {
		return true
	}
	own := j.copy.Position()
	isShorter := own.Epoch > saved.Position.Epoch && own.Index < saved.Position.Index
	isGivenUp := saved.Ballot == 0 && saved.Position.Epoch <= j.m.Shards[j.shard.id].View.LastFresh
	return !isGivenUp && (isShorter || j.copy.Refutes(saved.Position))
}

// recoverDropped is for a shard that has gone back. The future that it has lost may have merged the objects of its remote files
// into others, and deleted them. Their samples are then in that future's head.
func (j job) recoverDropped(ctx context.Context, head *chain.Manifest) {
	attempt := recovery{head.Number, j.copy.LastRemoval()}
	if j.copy.Remote().Usage().Files == 0 || j.shard.hopeless == attempt {
		return
	}
	j.inOffloadTurn(ctx, func() error {
		inv, err := remote.DecodeInventory(head.Inventory)
		if err != nil {
			return err
		}
		stored, err := j.place.list(ctx, j.shard.id)
		if err != nil {
			return err
		}
		for _, name := range j.copy.Remote().Objects() {
			if _, found := stored[name]; !found {
				j.copy.Remote().NoteMissing(name)
			}
		}
		err = j.copy.Remote().Recover(ctx, inv)
		if errors.Is(err, remote.ErrTooFew) && !errors.Is(err, objects.ErrBucket) {
			j.shard.hopeless = attempt
		}
		return err
	})
}

// recovery is what the outcome of recoverDropped depends on.
type recovery struct{ manifest, lastRemoval uint64 }

func lineageOf(m *cluster.Map) string { return cmp.Or(m.Restore.Origin.Lineage, m.Cluster) }

// isOwn reports whether a manifest, which may be nil, is of the shard that the cluster has.
func isOwn(manifest *chain.Manifest, m *cluster.Map) bool {
	return manifest != nil && manifest.Owner.Cluster == m.Cluster && manifest.Lineage == lineageOf(m)
}

// inventoryOf returns nil unless the manifest's position is sure to mean the same in this cluster.
func (j job) inventoryOf(manifest *chain.Manifest) (*remote.Inventory, error) {
	if !isOwn(manifest, j.m) || j.hasForgotten(manifest) {
		return nil, nil
	}
	if manifest.Ballot != 0 && !j.m.HasHad(manifest.Ballot) {
		return nil, nil
	}
	j.place.learn(manifest.Shard, manifest.Objects)
	return remote.DecodeInventory(manifest.Inventory)
}
