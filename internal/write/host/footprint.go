package host

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// unknownFree is reported for a file system that gives no size. It is more than any node holds.
const unknownFree = 1 << 50

// unmapEvery bounds the collections that free deleted files, since a long read may keep those mapped all the same.
const unmapEvery = 5 * time.Second

var errNoRoomForCopy = errors.New("the disk has too little room for a new copy")

// Capacity returns what this node held and had room for about a second ago. It does not touch the disk, which may hang.
func (h *Host) Capacity() cluster.Capacity { return *h.footprint.Load() }

// measureFootprint renews what Capacity returns.
func (h *Host) measureFootprint() {
	c := cluster.Capacity{Shards: map[cluster.ShardID]cluster.Size{}, MaxSeries: h.series.max.Load(), Memory: h.cfg.Memory}
	if m := h.series.meter; m != nil {
		c.MaxMemory = m.limitBytes.Load()
		c.MaxCheckpoint = m.largestShard.Load()
	}
	for _, s := range h.slots.all() {
		var size cluster.Size
		if sh := s.held.Load(); sh != nil {
			size = SizeOf(sh)
		}
		size.Bytes += s.arriving.Load()
		if size != (cluster.Size{}) {
			c.Shards[s.id] = size
		}
	}
	// The disk is read last, so that bytes which arrive meanwhile make it seem smaller and never larger.
	if disk, err := h.cfg.Space(h.cfg.Dir); err == nil {
		c.FreeBytes = h.freeBytes(disk)
		machine, _, err := net.SplitHostPort(h.cfg.Self.Address)
		if err == nil {
			c.Disk = fmt.Sprint(machine, "/", disk.Device)
		}
	}
	h.footprint.Store(&c)
	if deletedFilesMatter(c, h.cfg.Store.MappedBytes()) {
		h.unmapFiles(unmapEvery)
	}
}

// SizeOf returns what a shard takes of this node.
func SizeOf(sh *store.Shard) cluster.Size {
	usage, series := sh.Usage(), sh.SeriesMemory()
	size := SizeInMemory(series)
	size.Bytes = usage.Bytes + usage.Unflushed
	size.Series = usage.Weight
	size.Text = (1 + textCopies) * series.TextBytes
	size.AllText = max((1+textCopies)*sh.AllTextBytes(), size.Text)
	return size
}

// deletedFilesMatter reports whether files that are mapped, but are no shard's, take over a hundredth of the disk. After merges or moves
// they can take a fifth, and the controller would then move shards off a node that has room.
func deletedFilesMatter(c cluster.Capacity, mappedBytes int64) bool {
	return (mappedBytes-c.HeldBytes())*100 > c.HeldBytes()+c.FreeBytes
}

// freeBytes is what can be written before followRoom finds the node short of room. The log's size stands for the samples
// that its checkpoints will write.
func (h *Host) freeBytes(disk Space) int64 {
	if disk.Size == 0 {
		return unknownFree
	}
	return max(disk.spare()-h.log.Size(), 0)
}

// checkRoomForCopy stops a new holder's copy if the disk has filled since the controller chose this node, as when another
// program writes there. The controller calls the move off once it hears of that. A replica that catches up is never stopped.
func (h *Host) checkRoomForCopy(id cluster.ShardID) error {
	m := h.cfg.Control.Map()
	if m == nil || int(id) >= len(m.Shards) {
		return nil
	}
	shard := &m.Shards[id]
	isReplica := slices.Contains(shard.Replicas, h.cfg.ID) && shard.Joining != h.cfg.ID
	if isReplica || shard.View.Has(h.cfg.ID) {
		return nil
	}
	disk, err := h.cfg.Space(h.cfg.Dir)
	if err != nil {
		return err
	}
	last := h.Capacity()
	total := last.HeldBytes() + last.FreeBytes
	if h.freeBytes(disk)*100 <= total*(100-cluster.FullPercent) {
		return errNoRoomForCopy
	}
	return nil
}
