package storetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// Bucket holds the snapshots of one shard in memory. The zero value is empty.
type Bucket struct {
	Latest   *remote.Inventory // nil before the first Save
	Uploaded int64             // bytes
	// LocalRetention is what Attach gives a store. With 0 no file is wide enough to be divided.
	LocalRetention time.Duration

	mu       sync.Mutex
	objects  map[objects.Object][]byte
	requests int
	onOpen   func(context.Context) error
}

// Save uploads what is new in the shard's published checkpoint. It returns false if the bucket has a later one, or if the
// shard has a remote file that the bucket no longer names.
func (b *Bucket) Save(tb testing.TB, sh *store.Shard) bool {
	tb.Helper()
	snapshot, err := sh.Remote().Snapshot(b.Latest)
	if errors.Is(err, store.ErrOutdated) {
		return false
	}
	check(tb, err)
	named := cmp.Or(b.Latest, new(remote.Inventory)).Objects()
	for _, o := range snapshot.Objects() {
		if slices.Contains(named, o) {
			continue
		}
		r, ok := snapshot.Reader(o)
		if !ok {
			return false
		}
		data, err := io.ReadAll(io.NewSectionReader(r, 0, o.Size))
		check(tb, err)
		b.Put(o, data)
		b.Uploaded += o.Size
	}
	b.Latest, err = remote.DecodeInventory(snapshot.Append(nil))
	check(tb, err)
	return true
}

// Collect deletes the objects that Latest does not name.
func (b *Bucket) Collect() {
	b.mu.Lock()
	defer b.mu.Unlock()
	named := b.Latest.Objects()
	for o := range b.objects {
		if !slices.Contains(named, o) {
			delete(b.objects, o)
		}
	}
}

// Bytes returns an object, or nil.
func (b *Bucket) Bytes(o objects.Object) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.objects[o]
}

// Put stores any bytes as an object. With nil it is missing.
func (b *Bucket) Put(o objects.Object, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects == nil {
		b.objects = map[objects.Object][]byte{}
	}
	b.objects[o] = data
}

// OnOpen sets a function that can delay or fail each request, or nil.
func (b *Bucket) OnOpen(f func(context.Context) error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.onOpen = f
}

// Requests counts the calls of Open.
func (b *Bucket) Requests() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.requests
}

// Open implements objects.Reader.
func (b *Bucket) Open(ctx context.Context, _ cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	b.mu.Lock()
	b.requests++
	data, onOpen := b.objects[o], b.onOpen
	b.mu.Unlock()
	if onOpen != nil {
		if err := onOpen(ctx); err != nil {
			return nil, err
		}
	}
	if data == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), nil
}

// Attach makes a store read the bucket. Its files leave the disk only by a horizon that the test logs.
func (b *Bucket) Attach(s *store.Store) { s.UseBucket(b, cmp.Or(b.LocalRetention, math.MaxInt64)) }

// Lead does one round of a primary's work.
func (b *Bucket) Lead(tb testing.TB, sh *store.Shard) {
	tb.Helper()
	check(tb, sh.Remote().Follow(tb.Context(), b.Latest, true))
	check(tb, sh.Remote().PrepareOffload(tb.Context()))
	b.Save(tb, sh)
	check(tb, sh.Remote().Follow(tb.Context(), b.Latest, true))
}

// WithEvidence returns an entry as a primary would log it, once the bucket has answered.
func WithEvidence(tb testing.TB, sh *store.Shard, entry []byte) []byte {
	tb.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; runtime.Gosched() {
		if evidence, complete := sh.Evidence(entry); complete {
			return batch.AppendEvidence(slices.Clip(entry), evidence)
		}
	}
	tb.Fatal("the evidence for an entry stays incomplete")
	return nil
}

// Offload flushes, and moves the files that have nothing from a time on to a bucket.
func (s *Shard) Offload(b *Bucket, before int64) {
	s.tb.Helper()
	b.Attach(s.Store)
	s.Flush()
	s.Entry(batch.Horizon{Time: before, Index: s.Position().Index}.Entry())
	s.Flush()
	check(s.tb, s.Compact())
	b.Lead(s.tb, s.Shard)
}
