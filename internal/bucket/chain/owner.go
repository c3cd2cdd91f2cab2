package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
)

const ownersFolder = "owners/"

// An Owner is a cluster that may write to a prefix. Each generation has one.
type Owner struct {
	Cluster    string `json:"cluster"`
	Generation uint64 `json:"generation"`
}

// ForeignError means that the prefix is another cluster's.
type ForeignError struct{ Owner Owner }

func (e ForeignError) Error() string {
	return fmt.Sprintf("the bucket belongs to cluster %s; give this one another --bucket, or if it is new, run `tidemark restore`", e.Owner.Cluster)
}

// ErrUnclaimed lasts only moments, unless shard 0 is down or its primary sees another folder.
var ErrUnclaimed = errors.New("the bucket is empty, and shard 0 has yet to claim it; if this lasts, check that every node sees the same bucket")

// claim returns a cluster's ownership. Only shard 0 takes a prefix that has no owner: a server may need a second for each
// rival of a conditional write, and all shards begin at once.
func (c *Chain) claim(ctx context.Context, clusterName string) (Owner, error) {
	if c.id == 0 {
		return Claim(ctx, c.store, clusterName)
	}
	return Ownership(ctx, c.store, clusterName)
}

// Claim is Ownership, but takes a prefix that has no owner.
func Claim(ctx context.Context, s object.Store, clusterName string) (Owner, error) {
	owner, err := Ownership(ctx, s, clusterName)
	if errors.Is(err, ErrUnclaimed) {
		return createOwner(ctx, s, Owner{clusterName, 1})
	}
	return owner, err
}

// Ownership fails with ErrUnclaimed or a ForeignError, unless the prefix is a cluster's.
func Ownership(ctx context.Context, s object.Store, clusterName string) (Owner, error) {
	listed, err := listNumbered(ctx, s, ownersFolder)
	if err != nil {
		return Owner{}, err
	}
	if len(listed) == 0 {
		return Owner{}, ErrUnclaimed
	}
	return requireOwner(ctx, s, Owner{clusterName, highest(listed)})
}

func requireOwner(ctx context.Context, s object.Store, want Owner) (owner Owner, _ error) {
	readCopy := func(key string) error { return read(ctx, s, key, ownerMagic, &owner) }
	if err := readEither(numbered(ownersFolder, want.Generation), readCopy); err != nil {
		return owner, err
	}
	if owner != want {
		return owner, ForeignError{owner}
	}
	return owner, nil
}

// createOwner also finds out whether the store refuses a key that is taken, on which all else rests.
func createOwner(ctx context.Context, s object.Store, owner Owner) (Owner, error) {
	const probe = ownersFolder + "probe"
	err := s.Create(ctx, probe, []byte{1})
	if err == nil {
		err = s.Create(ctx, probe, []byte{2})
	}
	if err == nil {
		return owner, errors.New("the bucket's server ignores If-None-Match, so two writers could damage the backup; use one that has conditional writes")
	}
	if errors.Is(err, fs.ErrExist) {
		err = s.Create(ctx, numbered(ownersFolder, owner.Generation), seal(ownerMagic, owner))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return owner, err
	}
	return requireOwner(ctx, s, owner)
}

// TakeOver makes a cluster the owner of a prefix. Once it has returned nil, no earlier owner adds to any of the chains.
func TakeOver(ctx context.Context, s object.Store, clusterName string, shards int) error {
	listed, err := listNumbered(ctx, s, ownersFolder)
	if err != nil {
		return err
	}
	owner, err := createOwner(ctx, s, Owner{clusterName, highest(listed) + 1})
	if err != nil {
		return err
	}
	return eachShard(ctx, shards, func(ctx context.Context, id cluster.ShardID) error {
		for {
			if err := New(s, id).fence(ctx, owner); !errors.Is(err, ErrOvertaken) {
				return err
			}
		}
	})
}

// fence repeats the head under a new owner.
func (c *Chain) fence(ctx context.Context, owner Owner) error {
	head, err := c.Head(ctx)
	if err != nil {
		return err
	}
	if head.Manifest == nil {
		return c.errUnsaved()
	}
	if head.Owner.Generation >= owner.Generation {
		return head.requireCluster(owner.Cluster)
	}
	next := *head.Manifest
	next.Number = head.Highest + 1
	next.Owner = owner
	next.Ballot = 0
	return c.publish(ctx, &next, false) // The manifest before it has the same checkpoint.
}

func (m *Manifest) requireCluster(name string) error {
	if m.Owner.Cluster != name {
		return ForeignError{m.Owner}
	}
	return nil
}
