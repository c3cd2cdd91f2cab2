package chain

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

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
	// Duplicates counts the first of Objects, which a restore reads only if it finds another object lost.
	Duplicates int `json:"-"`
	// Grids are those to which the shard has released a metric, or under which it has opened. It is about to open under ReadyFor.
	Grids    []*cluster.Grid `json:"grids,omitempty"`
	ReadyFor []*cluster.Grid `json:"ready_for,omitempty"`
	// Gathering are the grids under which the shard has only a part of its series yet, after a loss.
	Gathering []*cluster.Grid `json:"gathering!,omitempty"`
	// ReadBackFrom is the URL of the bucket in which the objects have been read back since it was copied.
	ReadBackFrom string `json:"read_back_from,omitempty"`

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

// storedManifest is a Manifest as JSON, whose objects are only those that a restore needs.
type storedManifest struct {
	Manifest
	DuplicateObjects []Ref `json:"duplicates,omitempty"`
}

func (m *Manifest) stored() *storedManifest {
	s := &storedManifest{*m, m.Objects[:m.Duplicates]}
	s.Objects = m.Objects[m.Duplicates:]
	return s
}

func (s *storedManifest) manifest() *Manifest {
	m := s.Manifest
	m.Objects = slices.Concat(s.DuplicateObjects, s.Objects)
	m.Duplicates = len(s.DuplicateObjects)
	return &m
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

// numberOf undoes numbered, also for a spare. It returns 0 for any other key.
func numberOf(info object.Info) uint64 {
	number, err := strconv.ParseUint(strings.TrimSuffix(path.Base(info.Key), spareSuffix), 10, 64)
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

func seal(magic string, v any) []byte { return wire.Seal(magic, version, wire.EncodeJSON(v)) }

// read decodes one copy of a record. It fails with wire.ErrMalformed if the object is damaged.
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
