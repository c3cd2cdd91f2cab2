package uploader

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
)

// A remote file's object is in the bucket that the cluster had when the samples left the nodes. So whatever the present bucket lacks
// is read from the former ones, until a save has brought it over. Nothing is written to those.

// formerTimeout keeps a former bucket that hangs from passing for an outage of the present one.
const formerTimeout = 5 * time.Second

// ownObjects is the objects.Reader of all the buckets that the cluster has had.
type ownObjects struct {
	u     *Uploader
	first *place
}

func (b ownObjects) Open(ctx context.Context, id cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	r, err := b.first.Open(ctx, id, o, offset, length)
	if !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if p := b.u.listOthers(ctx, id, b.first)[o.Name()]; p != nil {
		if r, failed := p.Open(ctx, id, o, offset, length); failed == nil {
			return r, nil
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, err
}

// ForgetKeys implements objects.KeyCache.
func (b ownObjects) ForgetKeys(id cluster.ShardID) { b.first.learn(id, nil) }

// listOthers returns which of the cluster's buckets, apart from some, has each object of a shard. One that fails is passed over,
// since it may be gone for good.
func (u *Uploader) listOthers(ctx context.Context, id cluster.ShardID, apart ...*place) map[string]*place {
	ctx, cancel := context.WithTimeout(ctx, formerTimeout)
	defer cancel()
	m := u.cfg.Control.Map()
	urls := slices.DeleteFunc(append(slices.Clone(m.FormerBuckets), m.Bucket.URL), func(url string) bool {
		return slices.Contains(apart, u.placeAt(url))
	})
	listings := make([]map[string]chain.Ref, len(urls))
	var listing sync.WaitGroup
	for i, url := range urls {
		listing.Go(func() { listings[i], _ = u.placeAt(url).list(ctx, id) })
	}
	listing.Wait()
	places := map[string]*place{}
	for i, url := range urls {
		p := u.placeAt(url)
		for name := range listings[i] {
			places[name] = p
		}
	}
	return places
}

// spareObjects reads the objects that were found damaged from another bucket.
type spareObjects struct {
	ownObjects
	tried map[string][]*place // by name; the last is the one to read
}

func (s spareObjects) Open(ctx context.Context, id cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	if tried := s.tried[o.Name()]; tried != nil {
		return tried[len(tried)-1].Open(ctx, id, o, offset, length)
	}
	return s.ownObjects.Open(ctx, id, o, offset, length)
}

// loadFromAny loads a shard after a loss. An object counts as missing or damaged only if no bucket has a sound copy.
func (u *Uploader) loadFromAny(ctx context.Context, first *place, id cluster.ShardID, load func(objects.Reader) error) error {
	spares := spareObjects{ownObjects{u, first}, map[string][]*place{}}
	for {
		err := load(spares)
		bad, ok := errors.AsType[*objects.Error](err)
		if !ok || !bad.Lasting() {
			return err
		}
		name := bad.Object.Name()
		spare := u.listOthers(ctx, id, append([]*place{first}, spares.tried[name]...)...)[name]
		if spare == nil {
			return err
		}
		spares.tried[name] = append(spares.tried[name], spare)
	}
}

// content returns an object's bytes. The download begins at the first read, and ends with ctx.
func (p *place) content(ctx context.Context, id cluster.ShardID, o objects.Object) io.Reader {
	return newCheckedReader(lazyReader(sync.OnceValues(func() (io.Reader, error) {
		r, err := p.Open(ctx, id, o, 0, o.Size)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = r.Close() })
		}
		return r, err
	})), o, "a former bucket's")
}

type lazyReader func() (io.Reader, error)

func (open lazyReader) Read(p []byte) (int, error) {
	r, err := open()
	if err != nil {
		return 0, err
	}
	return r.Read(p)
}
