package storetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// Bucket holds the snapshots of one shard in memory. The zero value is empty.
type Bucket struct {
	Latest   *store.Inventory // nil before the first Save
	Uploaded int64            // bytes

	mu       sync.Mutex
	objects  map[store.Object][]byte
	requests int
	onOpen   func(context.Context) error
}

// Save uploads what is new in the shard's published checkpoint. It returns false if the bucket has a later one.
func (b *Bucket) Save(tb testing.TB, sh *store.Shard) bool {
	tb.Helper()
	snapshot, err := sh.Snapshot(b.Latest)
	if errors.Is(err, store.ErrOutdated) {
		return false
	}
	check(tb, err)
	for _, o := range snapshot.Objects() {
		if b.Bytes(o) != nil {
			continue
		}
		r, ok := snapshot.Reader(o)
		if !ok {
			tb.Fatalf("object %s is neither in the snapshot nor in the bucket", o.Name())
		}
		data, err := io.ReadAll(io.NewSectionReader(r, 0, o.Size))
		check(tb, err)
		b.Put(o, data)
		b.Uploaded += o.Size
	}
	b.Latest, err = store.DecodeInventory(snapshot.Append(nil))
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
func (b *Bucket) Bytes(o store.Object) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.objects[o]
}

// Put stores any bytes as an object. With nil it is missing.
func (b *Bucket) Put(o store.Object, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects == nil {
		b.objects = map[store.Object][]byte{}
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

// Open implements store.Objects.
func (b *Bucket) Open(ctx context.Context, _ cluster.ShardID, o store.Object, offset, length int64) (io.ReadCloser, error) {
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
