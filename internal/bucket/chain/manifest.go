package chain

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// This file defines what the bucket holds for a shard, and under which keys. Manifest 12 of shard 7 is at
// shards/0007/manifests/000000000012, and an object that was uploaded for it is at shards/0007/objects/HASH-12.
// docs/internals/formats/bucket.md gives the layout.

// A Checkpoint is what a shard's primary has to save.
type Checkpoint struct {
	Position cluster.Position `json:"position"` // committed
	// Ballot is that of a map which has the position's view, or a later one. It is 0 if the position is an earlier owner's.
	Ballot cluster.Ballot `json:"reign"`
	// Through is a time before which every acknowledged write is in it.
	Through int64 `json:"through_ms"`
	Samples int64 `json:"samples"`
	// Inventory is in the store's encoding, and needs only Objects.
	Inventory []byte `json:"inventory"`
	Objects   []Ref  `json:"objects"`
	// A grid is the shards to which a metric has moved. Grids has the grids to which this shard has given up a metric, and those in
	// which it serves one. ReadyFor has the grids in which it is about to serve one.
	Grids    []*cluster.Grid `json:"grids,omitempty"`
	ReadyFor []*cluster.Grid `json:"ready_for,omitempty"`

	Settings cluster.Settings `json:"settings"`
	// Lineage names the cluster in which the shard began. It changes when an empty cluster is restored into.
	Lineage string `json:"lineage"`
}

// A Manifest is a checkpoint's place in a chain. It is immutable.
type Manifest struct {
	Shard  cluster.ShardID `json:"shard"`
	Number uint64          `json:"number"`
	Owner  Owner           `json:"owner"`
	// Awaits are those of Grids whose shards may not all be saved with their copies yet.
	Awaits []*cluster.Grid `json:"awaits,omitempty"`
	// Settled is the last manifest that awaits nothing, which is usually this one. No Cut goes further back.
	Settled Point `json:"settled"`
	Checkpoint
}

// A Point is a manifest's number and its Through. The zero value is none.
type Point struct {
	Number  uint64 `json:"number"`
	Through int64  `json:"through_ms"`
}

// A Ref names an object of a shard.
type Ref struct {
	Name string `json:"name"` // the SHA-256 of the content, in hexadecimal
	Size int64  `json:"size"`
	// Added is the number of the manifest for which it was uploaded.
	Added uint64 `json:"added"`
}

// Bytes returns the size of some objects.
func Bytes(refs []Ref) (n int64) {
	for _, ref := range refs {
		n += ref.Size
	}
	return n
}

func manifestsOf(id cluster.ShardID) string { return fmt.Sprintf("shards/%04d/manifests/", id) }

func objectsOf(id cluster.ShardID) string { return fmt.Sprintf("shards/%04d/objects/", id) }

// numbered returns a key that sorts by its number.
func numbered(folder string, number uint64) string { return fmt.Sprintf("%s%012d", folder, number) }

// numberOf undoes numbered. It returns 0 for any other key.
func numberOf(info object.Info) uint64 {
	number, err := strconv.ParseUint(path.Base(info.Key), 10, 64)
	if err != nil {
		return 0
	}
	return number
}

// Key returns where the object lies.
func (r Ref) Key(id cluster.ShardID) string {
	return fmt.Sprintf("%s%s-%d", objectsOf(id), r.Name, r.Added)
}

// refOf undoes Key, also for the remains of a write to that key.
func refOf(info object.Info) (Ref, bool) {
	base, _, _ := strings.Cut(path.Base(info.Key), ".")
	name, number, _ := strings.Cut(base, "-")
	added, err := strconv.ParseUint(number, 10, 64)
	return Ref{name, info.Size, added}, err == nil
}

// The magic strings of the sealed objects, which hold JSON.
const (
	manifestMagic = "TMBKM"
	ownerMagic    = "TMBKO"
	version       = 1
)

func create(ctx context.Context, s object.Store, key, magic string, v any) error {
	return s.Create(ctx, key, wire.Seal(magic, version, wire.EncodeJSON(v)))
}

// read fails with wire.ErrMalformed if the object is damaged.
func read(ctx context.Context, s object.Store, key, magic string, v any) error {
	content, err := object.Read(ctx, s, key)
	if err != nil {
		return err
	}
	payload, _, err := wire.Unseal(key, content, magic, version, version)
	if err != nil {
		return err
	}
	if err := wire.DecodeJSON(payload, v); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}
