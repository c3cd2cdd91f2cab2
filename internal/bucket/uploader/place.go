package uploader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
)

// stallTimeout ends a request that has moved no byte for so long.
const stallTimeout = time.Minute

// place is one prefix of a bucket. It implements objects.Reader, which knows objects only by their hashes.
type place struct {
	object.Store
	url      string
	listings singleflight.Group
	polls    singleflight.Group
	device   atomic.Pointer[uint64] // on which this process last saw the cluster's folder

	surveying sync.Mutex
	seen      gridsSeen

	mu   sync.Mutex
	refs map[cluster.ShardID]map[string]chain.Ref // by name; a cache
}

func (u *Uploader) placeAt(url string) *place {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.places[url] == nil {
		u.places[url] = &place{Store: object.Watch(url, stallTimeout, u.metrics), url: url, refs: map[cluster.ShardID]map[string]chain.Ref{}}
	}
	return u.places[url]
}

// learn replaces what is known of a shard's keys. Of two copies of an object, the later has replaced a damaged one.
func (p *place) learn(id cluster.ShardID, refs []chain.Ref) map[string]chain.Ref {
	byName := make(map[string]chain.Ref, len(refs))
	for _, ref := range refs {
		if ref.Added > byName[ref.Name].Added {
			byName[ref.Name] = ref
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refs[id] = byName
	return byName
}

func (p *place) Open(ctx context.Context, id cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	p.mu.Lock()
	ref, known := p.refs[id][o.Name()]
	p.mu.Unlock()
	if known {
		if r, err := p.Get(ctx, ref.Key(id), offset, length); !errors.Is(err, fs.ErrNotExist) {
			return r, err
		}
	}
	stored, err := p.list(ctx, id)
	if err != nil {
		return nil, err
	}
	ref, known = stored[o.Name()]
	if !known {
		return nil, fs.ErrNotExist
	}
	return p.Get(ctx, ref.Key(id), offset, length)
}

func (p *place) list(ctx context.Context, id cluster.ShardID) (map[string]chain.Ref, error) {
	listed := p.listings.DoChan(fmt.Sprint(id), func() (any, error) {
		refs, err := chain.New(p, id).Stored(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		return p.learn(id, refs), nil
	})
	select {
	case result := <-listed:
		byName, _ := result.Val.(map[string]chain.Ref)
		return byName, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
