package uploader

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// If the bucket loses the object of a remote file, some replica may not have given those samples up yet. The primary borrows a
// snapshot of that replica, rebuilds the file from it, and saves it again. The other replicas then rebuild theirs from the bucket.

const (
	borrowTimeout = 20 * time.Second
	// A snapshot keeps deleted files on the disk, so it is lent only until so long after its last use.
	loanTimeout = 5 * time.Minute
)

// loan is a snapshot that a primary may read.
type loan struct {
	snapshot *remote.Snapshot
	expiry   *time.Timer
}

// follow is Shard.Follow, and rebuilds the files whose objects turn out to be lost.
func (j job) follow(ctx context.Context, inv *remote.Inventory, isPrimary bool) error {
	err := j.copy.Remote().Follow(ctx, inv, isPrimary)
	rebuilt, failed := j.copy.Remote().Rebuild(ctx, inv, j.place)
	if rebuilt {
		err = j.copy.Remote().Follow(ctx, inv, isPrimary)
	}
	if !isPrimary {
		return errors.Join(err, failed)
	}
	for _, node := range j.m.WithRole(cluster.Node) {
		if node.ID != j.u.cfg.ID && j.m.Live(node.ID) && j.m.Shards[j.shard.id].Involves(node.ID) {
			failed = errors.Join(failed, j.borrow(ctx, node))
		}
	}
	return errors.Join(err, failed)
}

func (j job) borrow(ctx context.Context, from cluster.Member) error {
	ask := controlapi.AskLoan{Cluster: j.m.Cluster, Shard: j.shard.id, Lost: j.copy.Remote().LostObjects()}
	if len(ask.Lost) == 0 {
		return nil
	}
	lender := lender{pool: j.u.cfg.Pool, address: from.Address, bucket: j.place}
	encoded, err := lender.call(ctx, controlapi.LendMethod, ask)
	if err != nil || len(encoded) == 0 {
		return err
	}
	inv, err := remote.DecodeInventory(encoded)
	if err != nil {
		return err
	}
	if err := j.u.host.CheckpointThrough(j.shard.id, inv.Position); err != nil {
		return err
	}
	lender.remote = inv.Remote()
	_, err = j.copy.Remote().Rebuild(ctx, inv, lender)
	return err
}

// lender is the objects.Reader of a borrowed snapshot.
type lender struct {
	pool    *rpc.Pool
	address string
	bucket  objects.Reader
	remote  []objects.Object // which only the bucket has
}

func (l lender) call(ctx context.Context, method rpc.Method, ask any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	_, body, err := controlapi.Call[struct{}](ctx, l.pool, l.address, method, controlapi.Encode(ask, nil))
	return body, err
}

func (l lender) Open(ctx context.Context, id cluster.ShardID, o objects.Object, offset, length int64) (io.ReadCloser, error) {
	if slices.Contains(l.remote, o) {
		return l.bucket.Open(ctx, id, o, offset, length)
	}
	chunks := &lentReader{ctx, l, controlapi.AskLent{Shard: id, Hash: o.Hash, Size: o.Size, Offset: offset}}
	return io.NopCloser(io.LimitReader(bufio.NewReaderSize(chunks, store.ChunkBytes), length)), nil
}

type lentReader struct {
	ctx  context.Context
	from lender
	next controlapi.AskLent
}

func (r *lentReader) Read(p []byte) (int, error) {
	chunk, err := r.from.call(r.ctx, controlapi.ReadLentMethod, r.next)
	if err == nil && len(chunk) == 0 {
		return 0, io.EOF
	}
	n := copy(p, chunk)
	r.next.Offset += int64(n)
	return n, err
}

// serveLend replies with an inventory, or with nothing if this copy needs all the lost objects too.
func (u *Uploader) serveLend(_ context.Context, ask controlapi.AskLoan, _ []byte) (none struct{}, _ []byte, _ error) {
	m, sh := u.cfg.Control.Map(), u.host.Held(ask.Shard)
	if m == nil || m.Cluster != ask.Cluster || sh == nil {
		return none, nil, nil
	}
	if !slices.ContainsFunc(ask.Lost, func(name string) bool { return !sh.Remote().NeedsObject(name) }) {
		return none, nil, nil
	}
	snapshot, err := sh.Remote().Snapshot(nil)
	if err != nil {
		return none, nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if earlier, ok := u.loans[ask.Shard]; ok {
		earlier.expiry.Stop()
	}
	end := func() { u.locked(func() { delete(u.loans, ask.Shard) }) }
	u.loans[ask.Shard] = loan{snapshot, time.AfterFunc(loanTimeout, end)}
	return none, snapshot.Append(nil), nil
}

func (u *Uploader) serveLent(_ context.Context, ask controlapi.AskLent, _ []byte) (none struct{}, _ []byte, _ error) {
	var content io.ReaderAt
	u.locked(func() {
		if l, ok := u.loans[ask.Shard]; ok {
			l.expiry.Reset(loanTimeout)
			content, _ = l.snapshot.Reader(objects.Object{Hash: ask.Hash, Size: ask.Size})
		}
	})
	if content == nil || ask.Offset < 0 || ask.Offset > ask.Size {
		return none, nil, fault.Refused("%s has lent no such bytes", u.cfg.ID)
	}
	chunk, err := io.ReadAll(io.NewSectionReader(content, ask.Offset, min(store.ChunkBytes, ask.Size-ask.Offset)))
	return none, chunk, err
}
