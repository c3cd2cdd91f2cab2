package uploader

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// A remote file's object is in the bucket that the cluster had when the samples left the nodes. So whatever the present bucket lacks
// is read from the former ones, until a save has brought it over. Nothing is written to those.

// formerTimeout keeps a former bucket that hangs from passing for an outage of the present one.
const formerTimeout = 5 * time.Second

// ownObjects is the store.Objects of the cluster's present bucket and its former ones.
type ownObjects struct {
	u       *Uploader
	present *place
}

func (b ownObjects) Open(ctx context.Context, id cluster.ShardID, o store.Object, offset, length int64) (io.ReadCloser, error) {
	r, err := b.present.Open(ctx, id, o, offset, length)
	if !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if p := b.u.listFormer(ctx, id)[o.Name()]; p != nil {
		if r, failed := p.Open(ctx, id, o, offset, length); failed == nil {
			return r, nil
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, err
}

// ForgetKeys implements store.KeyCache.
func (b ownObjects) ForgetKeys(id cluster.ShardID) { b.present.learn(id, nil) }

// listFormer returns which former bucket has each object of a shard. One that fails is passed over, since it may be gone for good.
func (u *Uploader) listFormer(ctx context.Context, id cluster.ShardID) map[string]*place {
	ctx, cancel := context.WithTimeout(ctx, formerTimeout)
	defer cancel()
	urls := u.cfg.Control.Map().FormerBuckets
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

// content returns an object's bytes. The download begins at the first read, and ends with ctx.
func (p *place) content(ctx context.Context, id cluster.ShardID, o store.Object) io.Reader {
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
