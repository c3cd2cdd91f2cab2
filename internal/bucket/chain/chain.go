package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// ErrOvertaken means that another writer has added to the chain meanwhile.
var ErrOvertaken = errors.New("another node has saved the shard meanwhile")

// Chain reads and extends one shard's manifests. It is not safe for concurrent use.
type Chain struct {
	store object.Store
	id    cluster.ShardID
	known *Manifest // has been the head, or is nil
}

// New makes no request.
func New(s object.Store, id cluster.ShardID) *Chain { return &Chain{store: s, id: id} }

// Head is the end of a chain at one moment.
type Head struct {
	*Manifest        // the last that can be read, or nil
	Highest   uint64 // of all manifests, or 0
	HasSpare  bool   // the very last manifest is stored twice
}

// Damaged reports whether the very last manifest cannot be read.
func (h Head) Damaged() bool { return h.Highest > 0 && (h.Manifest == nil || h.Number < h.Highest) }

// Head costs one request if the head is the one that this Chain last saw.
func (c *Chain) Head(ctx context.Context) (Head, error) {
	var head Head
	if c.known != nil {
		head = Head{Manifest: c.known, Highest: c.known.Number}
	}
	// What was read counts only if it is the highest afterwards. During a pause, a stale writer may have taken its number.
	for {
		listed, err := listNumbered(ctx, c.store, manifestsOf(c.id))
		if err != nil {
			return Head{}, err
		}
		if highest(listed) == head.Highest {
			c.known = head.Manifest
			head.HasSpare = hasSpare(listed)
			return head, nil
		}
		head.Highest = highest(listed)
		head.Manifest, err = c.lastReadable(ctx, listed)
		if err != nil {
			return Head{}, err
		}
	}
}

func (c *Chain) lastReadable(ctx context.Context, listed []object.Info) (*Manifest, error) {
	for _, info := range slices.Backward(listed) {
		if m, err := c.Read(ctx, numberOf(info)); !errors.Is(err, wire.ErrMalformed) {
			return m, err
		}
	}
	return nil, nil
}

// ManifestKey returns where a manifest is stored.
func ManifestKey(id cluster.ShardID, number uint64) string { return numbered(manifestsOf(id), number) }

// Read returns one manifest, from either of its copies.
func (c *Chain) Read(ctx context.Context, number uint64) (m *Manifest, err error) {
	err = readEither(ManifestKey(c.id, number), func(key string) error {
		m, err = c.readCopy(ctx, key, number)
		return err
	})
	return m, err
}

func (c *Chain) readCopy(ctx context.Context, key string, number uint64) (*Manifest, error) {
	m := new(storedManifest)
	if err := read(ctx, c.store, key, manifestMagic, m); err != nil {
		return nil, err
	}
	if m.Shard != c.id || m.Number != number {
		return nil, fmt.Errorf("%s: %w: it is a copy of another manifest", key, wire.ErrMalformed)
	}
	return m.manifest(), nil
}

// publish returns nil only if m has become the head.
func (c *Chain) publish(ctx context.Context, m *Manifest, withSpare bool) error {
	key := ManifestKey(c.id, m.Number)
	content := seal(manifestMagic, m.stored())
	err := c.store.Create(ctx, key, content)
	if err == nil && withSpare {
		err = c.store.Create(ctx, key+spareSuffix, content)
	}
	if errors.Is(err, fs.ErrExist) {
		return ErrOvertaken
	}
	if err != nil {
		return err
	}
	listed, err := listNumbered(ctx, c.store, manifestsOf(c.id))
	if err != nil {
		return err
	}
	if highest(listed) != m.Number {
		return ErrOvertaken
	}
	c.known = m
	return nil
}

// Stored lists the shard's objects, whether or not a manifest names them.
func (c *Chain) Stored(ctx context.Context) (refs []Ref, _ error) {
	infos, err := c.store.List(ctx, objectsOf(c.id))
	for _, info := range infos {
		if ref, ok := refOf(info); ok && ref.Key(c.id) == info.Key {
			refs = append(refs, ref)
		}
	}
	return refs, err
}

func listNumbered(ctx context.Context, s object.Store, folder string) ([]object.Info, error) {
	infos, err := s.List(ctx, folder)
	return slices.DeleteFunc(infos, func(info object.Info) bool { return numberOf(info) == 0 }), err
}

func highest(listed []object.Info) uint64 {
	if len(listed) == 0 {
		return 0
	}
	return numberOf(listed[len(listed)-1])
}

// shardsAtOnce hides the latency of requests about all shards.
const shardsAtOnce = 64

// Heads returns the head of each of so many shards.
func Heads(ctx context.Context, s object.Store, shards int) ([]Head, error) {
	heads := make([]Head, shards)
	return heads, eachShard(ctx, shards, func(ctx context.Context, id cluster.ShardID) (err error) {
		heads[id], err = New(s, id).Head(ctx)
		return err
	})
}

func eachShard(ctx context.Context, shards int, f func(context.Context, cluster.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for id := range cluster.ShardID(shards) {
		group.Go(func() error { return f(ctx, id) })
	}
	return group.Wait()
}
