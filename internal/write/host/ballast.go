package host

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"harborline.example/tidemark/internal/cluster"
)

// After a restart or a loss, a shard answers only once its members have logged a few entries. Another program may have filled the disk
// by then. So a node keeps a file that only takes room, and gives pieces of it up while one of its shards cannot answer.
// While all of them can, it keeps the file, since samples would use it up within seconds.
const (
	ballastShare, maxBallast = 64, 16 << 20
	firstBallastPiece        = 64 << 10
)

// ballast is that file. With no path it has no bytes.
type ballast struct {
	mu   sync.Mutex
	path string
}

// refill brings the file to its full size, if that leaves most of the spare bytes.
func (b *ballast) refill(diskSize, spare int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	full := min(diskSize/ballastShare, maxBallast)
	if b.path == "" || spare < 4*full || b.sizeLocked() >= full {
		return nil
	}
	f, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Preallocate(f, full, true), f.Close())
}

// release frees up to some bytes, and reports whether it has freed any.
func (b *ballast) release(bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	size := b.sizeLocked()
	return size > 0 && os.Truncate(b.path, max(size-bytes, 0)) == nil
}

func (b *ballast) sizeLocked() int64 {
	info, err := os.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// hasSilentShard reports whether this node is in the view of a shard for which it cannot answer.
func (h *Host) hasSilentShard() bool {
	m := h.cfg.Control.Map()
	if m == nil {
		return false
	}
	for id := range cluster.ShardID(len(m.Shards)) {
		if !h.MayRead(id) && m.Shards[id].View.Has(h.cfg.ID) {
			return true
		}
	}
	return false
}

// withBallast calls a write, and again with ever more room for as long as it lacks that and a shard is silent.
func (h *Host) withBallast(write func() error) error {
	for piece := int64(firstBallastPiece); ; piece = min(2*piece, maxBallast) {
		err := write()
		if !errors.Is(err, syscall.ENOSPC) || !h.hasSilentShard() || !h.ballast.release(piece) {
			return err
		}
	}
}
