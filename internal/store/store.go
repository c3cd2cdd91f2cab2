// Package store keeps the samples of a node's shards.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Options configures a Store. The zero value works.
type Options struct {
	// OnDamage is told of damage that background work finds.
	OnDamage   func(id cluster.ShardID, err error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store owns one directory.
type Store struct {
	dir  string
	mu   sync.Mutex
	open map[cluster.ShardID]*Shard
}

// Usage is the size of a shard or of all open shards.
type Usage struct {
	Series    int64 // live
	Bytes     int64 // in files
	Unflushed int64 // bytes of samples that are only in memory
}

// Open uses dir, creating it if need be.
func Open(dir string, _ Options) (*Store, error) {
	return &Store{dir: dir, open: map[cluster.ShardID]*Shard{}}, os.MkdirAll(dir, 0o700)
}

func (s *Store) path(id cluster.ShardID) string { return filepath.Join(s.dir, fmt.Sprint(id)) }

// Shards lists the shards that have a checkpoint on disk.
func (s *Store) Shards() (ids []cluster.ShardID) {
	entries, _ := os.ReadDir(s.dir)
	for _, e := range entries {
		if id, err := strconv.ParseUint(e.Name(), 10, 32); err == nil {
			ids = append(ids, cluster.ShardID(id))
		}
	}
	return ids
}

// Stats sums the usage of the open shards.
func (s *Store) Stats() (u Usage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.open {
		one := sh.Usage()
		u = Usage{u.Series + one.Series, u.Bytes + one.Bytes, u.Unflushed + one.Unflushed}
	}
	return u
}

func (s *Store) replace(id cluster.ShardID, sh *Shard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.open[id]; old != nil {
		old.mu.Lock()
		old.err = ErrClosed
		old.mu.Unlock()
	}
	if s.open[id] = sh; sh == nil {
		delete(s.open, id)
	}
}

// Close closes every shard.
func (s *Store) Close() error {
	for id := range s.open {
		s.replace(id, nil)
	}
	return nil
}

// Open loads a shard from its last checkpoint, and closes an earlier Shard of that id.
func (s *Store) Open(id cluster.ShardID) (*Shard, error) {
	s.replace(id, nil)
	log, err := wire.ReadFile(s.path(id), "TMLOG", 1)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	sh := newShard(s.path(id))
	for r := wire.NewReader(log); r.Len() > 0; {
		if err := sh.Apply(cluster.Position{Epoch: uint32(r.Uvarint()), Index: r.Uvarint()}, r.Bytes(), nil); err != nil {
			return nil, err
		}
	}
	sh.durable, sh.flushed = sh.pos, len(sh.log)
	s.replace(id, sh)
	return sh, nil
}

// Drop closes a shard and deletes its files.
func (s *Store) Drop(id cluster.ShardID) error {
	s.replace(id, nil)
	return os.RemoveAll(s.path(id))
}

// Checkpoint is a shard's state at Position.
type Checkpoint struct {
	Position cluster.Position
	sh       *Shard
	log      []byte
}

// Checkpoint captures the shard's state.
func (sh *Shard) Checkpoint() (*Checkpoint, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return &Checkpoint{sh.pos, sh, sh.log}, sh.err
}

// Publish makes the checkpoint the one that Open loads.
func (cp *Checkpoint) Publish() error {
	sh := cp.sh
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil || sh.durable == cp.Position {
		return sh.err
	}
	if err := wire.WriteFile(sh.path, "TMLOG", 1, cp.log); err != nil {
		return err
	}
	sh.durable, sh.flushed = cp.Position, len(cp.log)
	return nil
}

// Abort gives the checkpoint up.
func (cp *Checkpoint) Abort() { cp.log = nil }

// Export is a published checkpoint, pinned until Close.
type Export struct {
	Position cluster.Position
	Files    []File
	data     []byte
}

// Export pins the last published checkpoint.
func (sh *Shard) Export() (*Export, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	data := bytes.Clone(sh.log[:sh.flushed])
	data = binary.LittleEndian.AppendUint32(data, wire.Checksum(data))
	return &Export{sh.durable, []File{{"log", int64(len(data))}}, data}, sh.err
}

// ReadAt reads one of Files as io.ReaderAt does.
func (e *Export) ReadAt(_ string, p []byte, off int64) (int, error) {
	return bytes.NewReader(e.data).ReadAt(p, off)
}

// Close releases the files.
func (e *Export) Close() { e.data = nil }

// Import receives the files of an Export.
type Import struct {
	store *Store
	id    cluster.ShardID
	data  []byte
}

// Import starts to replace a shard. Nothing changes until Commit.
func (s *Store) Import(id cluster.ShardID) (*Import, error) { return &Import{store: s, id: id}, nil }

// Write appends chunk to the named file.
func (im *Import) Write(_ string, chunk []byte) error {
	im.data = append(im.data, chunk...)
	return nil
}

// Commit verifies the files, swaps them in and opens the shard.
func (im *Import) Commit() (*Shard, error) {
	n := len(im.data) - 4
	if n < 0 || binary.LittleEndian.Uint32(im.data[n:]) != wire.Checksum(im.data[:n]) {
		return nil, ErrCorrupt
	}
	im.store.replace(im.id, nil)
	if err := wire.WriteFile(im.store.path(im.id), "TMLOG", 1, im.data[:n]); err != nil {
		return nil, err
	}
	return im.store.Open(im.id)
}

// Abort discards what was written.
func (im *Import) Abort() { im.data = nil }
