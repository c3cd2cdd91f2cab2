package host

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

// shortMethod tells a peer that the node whose id it carries is short of room.
var shortMethod = rpc.Method{Name: "replica.short", Lane: rpc.Write}

const (
	// A sixteenth of the disk, up to maxReserve, is kept for what a checkpoint writes besides samples, and for writes under way.
	reserveShare, maxReserve = 16, 256 << 20
	// shortFor is how long a node's word that it is short of room holds. It says so every second.
	shortFor = 3 * time.Second

	noRoom = "the disks of this shard's nodes are nearly full; it takes samples again once some expire or are deleted"
)

// Space is a disk's size and what is free on it, in bytes.
type Space struct {
	Size, Free int64
	Device     uint64 // tells the file systems of one machine apart
}

func spaceOf(dir string) (Space, error) {
	var (
		disk   syscall.Statfs_t
		folder syscall.Stat_t
	)
	err := cmp.Or(syscall.Statfs(dir, &disk), syscall.Stat(dir, &folder))
	return Space{
		Size:   int64(disk.Blocks) * blockBytes(&disk),
		Free:   int64(disk.Bavail) * blockBytes(&disk),
		Device: uint64(folder.Dev), //nolint:unconvert // It is an int32 on macOS.
	}, err
}

// spare is what is free beyond the reserve.
func (s Space) spare() int64 { return s.Free - min(s.Size/reserveShare, maxReserve) }

// Spare returns the bytes that dir's disk has beyond the reserve, or no limit if it does not say.
func Spare(dir string) int64 {
	if disk, err := spaceOf(dir); err == nil && disk.Size > 0 {
		return disk.spare()
	}
	return math.MaxInt64
}

// capacity keeps samples from filling the disks that a shard needs. Freeing space takes space: the floor is logged, and a file
// goes only after a checkpoint. So the log shrinks with the free space, a node is short of room when a checkpoint of its
// whole log only just fits, and a shard takes no samples unless enough of its members are not.
type capacity struct {
	anyShort atomic.Bool // spares writes the lock
	// waitBefore is nil, or the time before which samples must wait for the bucket. See paceOldSamples.
	waitBefore atomic.Pointer[int64]

	mu    sync.Mutex
	short map[cluster.ID]time.Duration // until when
}

func (r *capacity) noteShort(id cluster.ID, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.short == nil {
		r.short = map[cluster.ID]time.Duration{}
	}
	r.short[id] = now + shortFor
	r.anyShort.Store(true)
}

func (r *capacity) expire(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.short, func(_ cluster.ID, until time.Duration) bool { return until <= now })
	r.anyShort.Store(len(r.short) > 0)
}

// suffices reports whether enough of a view's members have room to commit by themselves.
func (r *capacity) suffices(members ...cluster.ID) bool {
	if !r.anyShort.Load() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	roomy := 0
	for _, id := range members {
		if _, short := r.short[id]; !short {
			roomy++
		}
	}
	return roomy >= min(len(members), 2)
}

// cramped reports whether a shard takes no samples for want of room.
func (h *Host) cramped(id cluster.ShardID) bool {
	if !h.capacity.anyShort.Load() {
		return false
	}
	m := h.cfg.Control.Map()
	return m != nil && int(id) < len(m.Shards) && !h.capacity.suffices(m.Shards[id].View.InSync...)
}

// hasSamples is for a checked entry.
func hasSamples(entry []byte) bool {
	var b batch.Batch
	return b.Decode(entry) == nil && len(b.Floats)+len(b.Histograms)+len(b.Exemplars) > 0
}

// followRoom sets the log's limit for the live series, the memory and the disk, and tells the peers if the disk is short of room.
func (h *Host) followRoom() {
	size, usage := h.log.Size(), h.cfg.Store.Stats()
	h.followMemory()
	most := min(h.cfg.MaxLogBytes, logBytesFor(h.cfg.MaxUnflushedBytes, size, usage.Unflushed))
	if disk, err := h.cfg.Space(h.cfg.Dir); err != nil {
		h.noteDiskFailure(err, time.Second)
	} else if disk.Size > 0 { // Some file systems give no size.
		spare := disk.spare()
		most = min(most, max((spare+size)/4, h.segmentBytes()))
		_ = h.ballast.refill(disk.Size, spare-size) // If the disk is failing, the log says so.
		h.paceOldSamples(spare - size)
		if spare < size {
			h.capacity.noteShort(h.cfg.ID, h.now())
			h.metrics.diskErrors.Inc() // so that the alert for a full disk fires
			h.tellShort()
			h.unmapFiles(checkpointRetry)
		}
	}
	h.capacity.expire(h.now())
	h.limit.follow(usage.Series, size, most)
}

// unmapFiles collects garbage, unless it did within some time. A deleted file keeps its room until then.
func (h *Host) unmapFiles(within time.Duration) {
	if last, now := h.unmappedAt.Load(), h.now(); now-time.Duration(last) >= within && h.unmappedAt.CompareAndSwap(last, int64(now)) {
		go runtime.GC()
	}
}

func (h *Host) tellShort() {
	if m := h.cfg.Control.Map(); m != nil {
		h.tellPeers(m, shortMethod, []byte(h.cfg.ID))
	}
}

// segmentBytes is the size of the log's files. The log cannot be trimmed to less than one.
func (h *Host) segmentBytes() int64 { return min(h.cfg.MaxUnflushedBytes, DefaultMaxLogBytes) / 32 }
