package host

import (
	"fmt"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/quota"
)

// A node asks before it grows. A primary logs an entry only if it has room for the samples, and no other member of the shard has
// said that it lacks room. Otherwise it refuses the entry, and checkpoints make room. The gateway sends the entry again until the
// write's deadline, so a write that waits takes none of the node's memory.
//
// Reckoning an entry takes a look at each of its series. A call is spared that if there is room for the most that its bytes could add.

// primariesAtOnce may each fill the room that they see, before any has applied what the others have logged.
const primariesAtOnce = 3

// growth is the room that a call holds until it is answered.
type growth struct {
	isReckoned bool // entry by entry; otherwise bytes is the most that the frame could add
	bytes      int64
}

// beginGrowth comes before a call's entries are vetted. It never waits.
func (h *Host) beginGrowth(c *call) {
	m := h.series.meter
	if m == nil {
		return
	}
	most := int64(c.size) * store.MostGrowth
	if c.keys != nil {
		most = int64(c.size) * store.MostKeyedGrowth
	}
	if !h.series.peers.hasShortage.Load() && m.reserveUnreckoned(most*primariesAtOnce) {
		c.growth.bytes = most * primariesAtOnce
	} else {
		c.growth.isReckoned = true
	}
}

// finish answers a call. The store has its entries by then, unless they have failed.
func (h *Host) finish(c *call, reply []byte, err error) {
	switch m := h.series.meter; {
	case c.growth.bytes == 0:
	case c.growth.isReckoned:
		m.reckoned.Add(-c.growth.bytes)
	default:
		m.unreckoned.Add(-c.growth.bytes)
	}
	c.answer(reply, err)
}

// free returns the bytes that samples may still take before any write waits.
func (m *memoryMeter) free() int64 {
	return m.sampleRoom.Load().Late - m.flushable.Load() - m.reckoned.Load()
}

func (m *memoryMeter) reserveUnreckoned(bytes int64) bool {
	if m.unreckoned.Add(bytes) > m.free() {
		m.unreckoned.Add(-bytes)
		return false
	}
	return true
}

// vetGrowth is askToGrow for a checked entry of samples.
func (h *Host) vetGrowth(c *call, e batch.Entry) (cause string) {
	sh := h.Held(e.Shard)
	if !c.growth.isReckoned || sh == nil {
		return ""
	}
	return h.askToGrow(c, e.Shard, sh.Reckon(e.Data))
}

// vetLoadGrowth is askToGrow for the packed samples that a move brings.
func (h *Host) vetLoadGrowth(c *call, id cluster.ShardID, samples []byte) (cause string) {
	const unpacked = 16
	if !c.growth.isReckoned {
		return ""
	}
	return h.askToGrow(c, id, store.Growth{Bytes: int64(len(samples)) * unpacked, HasLate: true})
}

// askToGrow reserves room for one of a call's entries, or returns why that must wait.
func (h *Host) askToGrow(c *call, id cluster.ShardID, g store.Growth) (cause string) {
	if g.Bytes == 0 {
		return ""
	}
	if backups := h.backupsFullness(id); backups.Shortage.HoldsBack(g.HasLate) {
		return "a backup is short of memory until it has written samples to files; retry shortly"
	}
	// An entry that is larger than all the room gets in once there is any.
	m, bytes := h.series.meter, g.Bytes*primariesAtOnce
	before := m.reckoned.Add(bytes) - bytes
	if m.sampleRoom.Load().Shortage(m.flushable.Load() + before).HoldsBack(g.HasLate) {
		m.reckoned.Add(-bytes)
		return fmt.Sprintf("node %s is short of memory until it has written samples to files; retry shortly", h.cfg.ID)
	}
	c.growth.bytes += bytes
	return ""
}

// mayDefer reports whether there is room for the most that deferred entries of some weight could add.
func (m *memoryMeter) mayDefer(weight int64) bool {
	return m == nil || weight*store.MostGrowth <= m.free()
}

// shortage is what the node tells its peers.
func (m *memoryMeter) shortage() quota.Shortage {
	if m == nil {
		return quota.NoShortage
	}
	return m.sampleRoom.Load().Shortage(m.flushable.Load())
}
