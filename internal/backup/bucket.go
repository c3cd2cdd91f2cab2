package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/tsblock"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// bucketStall is for how long a request to a bucket may move no byte.
	bucketStall = 30 * time.Second
	metasAtOnce = 32
)

// unobserved is an object.Observer.
type unobserved struct{}

func (unobserved) Request(string, bool) {}
func (unobserved) Bytes(string, int)    {}

// listBucket is not repeated, so that a wrong URL or key fails at once.
func listBucket(ctx context.Context, address string) (object.Store, []object.Info, error) {
	store := object.Watch(address, bucketStall, unobserved{})
	objects, err := store.List(ctx, "")
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was written: cannot list %s: %w", withoutOptions(address), err)
	}
	return store, objects, nil
}

// withoutOptions is for messages.
func withoutOptions(address string) string {
	place, _, _ := strings.Cut(address, "?")
	return strings.TrimSuffix(place, "/")
}

// splitKey returns the folder of the block that an object would belong to, with a slash unless it is empty, and its name there.
func splitKey(key string) (prefix, name string) {
	prefix, name = path.Split(key)
	if prefix == tsblock.ChunksFolder || strings.HasSuffix(prefix, "/"+tsblock.ChunksFolder) {
		return strings.TrimSuffix(prefix, tsblock.ChunksFolder), tsblock.ChunksFolder + name
	}
	return prefix, name
}

func isOfABlock(name string) bool {
	return name == metaFile || name == tsblock.IndexFile || strings.HasPrefix(name, tsblock.ChunksFolder)
}

// bucketBlocks returns the blocks that an s3:// URL is or directly holds.
func (j *Job) bucketBlocks(ctx context.Context, address string) (blocks []Block, _ error) {
	store, objects, err := listBucket(ctx, address)
	if err != nil {
		return nil, err
	}
	sizes := map[string]map[string]int64{} // by prefix and name
	for _, o := range objects {
		prefix, name := splitKey(o.Key)
		if sizes[prefix] == nil {
			sizes[prefix] = map[string]int64{}
		}
		sizes[prefix][name] = o.Size
	}
	place := withoutOptions(address)
	for _, prefix := range slices.Sorted(maps.Keys(sizes)) {
		files := sizes[prefix]
		// As in a folder, an extension marks a block that Prometheus was writing or deleting.
		if strings.Count(prefix, "/") > 1 || strings.Contains(prefix, ".") || !slices.ContainsFunc(slices.Collect(maps.Keys(files)), isOfABlock) {
			continue
		}
		b := Block{Dir: strings.TrimSuffix(place+"/"+prefix, "/"), remote: &bucketFiles{j, store, prefix, files}}
		b.folder = path.Dir(b.Dir)
		_, b.marked = files[deletionMark]
		blocks = append(blocks, b)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(metasAtOnce)
	for i := range blocks {
		group.Go(func() error { return blocks[i].fetchMeta(ctx) })
	}
	return blocks, group.Wait()
}

func (b *Block) fetchMeta(ctx context.Context) error {
	size, isListed := b.remote.sizes[metaFile]
	if !isListed {
		b.unfinished = true
		return nil
	}
	meta := make([]byte, size)
	err := b.remote.ReadAt(ctx, metaFile, meta, 0)
	if errors.Is(err, fs.ErrNotExist) && b.marked { // The compactor has begun to delete it since the listing.
		b.unfinished = true
		return nil
	}
	if err == nil {
		err = json.Unmarshal(meta, b)
	}
	if err != nil {
		return fmt.Errorf("nothing was written: block %s: its %s: %w", b.Dir, metaFile, err)
	}
	return nil
}

// bucketFiles is the tsblock.Files of a block in a bucket.
type bucketFiles struct {
	job    *Job
	store  object.Store
	prefix string
	sizes  map[string]int64
}

func (f *bucketFiles) Sizes() map[string]int64 { return f.sizes }

var errShrunk = errors.New("it has become shorter since the bucket was listed")

// ReadAt waits out a bucket's failures for as long as the job does a gateway's.
func (f *bucketFiles) ReadAt(ctx context.Context, name string, dst []byte, offset int64) error {
	deadline := time.Now().Add(f.job.Timeout)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := f.readOnce(ctx, name, dst, offset)
		isFinal := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, errShrunk)
		if err == nil || isFinal || time.Now().After(deadline) {
			return err
		}
		if !pulse.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
		f.job.Progress.Waiting.Store(new("the bucket failed: " + err.Error()))
	}
}

func (f *bucketFiles) readOnce(ctx context.Context, name string, dst []byte, offset int64) error {
	body, err := f.store.Get(ctx, f.prefix+name, offset, int64(len(dst)))
	if err != nil {
		return err
	}
	defer body.Close()
	for len(dst) > 0 {
		n, err := body.Read(dst)
		dst = dst[n:]
		if len(dst) > 0 && err == io.EOF { // A broken connection wraps io.EOF, and is worth another try.
			return errShrunk
		}
		if len(dst) > 0 && err != nil {
			return err
		}
	}
	return nil
}
