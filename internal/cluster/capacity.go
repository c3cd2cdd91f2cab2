package cluster

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// MemoryPerSeries sets the series limit of an empty node from its --memory, and that of any node of 0.5.0.
const MemoryPerSeries = 1500

// Shares of a node's disk and of its series limit, in percent.
const (
	// SafePercent is the most that a new copy may fill. The rest is for growth, churn and merges.
	SafePercent = 85
	// RescuePercent replaces SafePercent for the second copy of a shard, without which the shard is down.
	RescuePercent = 90
	// FullPercent is where a node starts to give shards away, and where copies to the node are called off.
	FullPercent = 95
)

// Size is what one copy of a shard takes of a node.
type Size struct {
	Bytes int64 `json:"bytes,omitempty"` // on disk
	// Series stands for memory. It counts as the series limit does, so a series with long labels counts several times.
	Series int64 `json:"series,omitempty"`
}

// Plus returns the sum of two sizes.
func (s Size) Plus(other Size) Size {
	return Size{Bytes: s.Bytes + other.Bytes, Series: s.Series + other.Series}
}

// Max returns the larger of each part of two sizes.
func (s Size) Max(other Size) Size {
	return Size{Bytes: max(s.Bytes, other.Bytes), Series: max(s.Series, other.Series)}
}

// Beyond returns by how much each part of s exceeds that of other, or 0.
func (s Size) Beyond(other Size) Size {
	return Size{Bytes: max(s.Bytes-other.Bytes, 0), Series: max(s.Series-other.Series, 0)}
}

// Capacity is a node's report of what it holds and what it has room for.
//
// The node's disk counts as the bytes of its shards plus FreeBytes. So other programs' files make the disk smaller, and not
// fuller: with 1 GB of shards and 49 GB free on a disk of 1 TB, the node is 2% full.
type Capacity struct {
	// Shards has every copy on the node, also those that are still arriving or no longer wanted.
	Shards    map[ShardID]Size `json:"shards,omitempty"`
	MaxSeries int64            `json:"max_series,omitempty"`
	// Memory is the node's --memory, or 0 from 0.5.0. MaxSeries follows what the node's series take of that.
	Memory int64 `json:"memory,omitempty"`
	// FreeBytes can be written before the node refuses samples for lack of space.
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// Disk is equal for nodes that share a file system, and so their FreeBytes. It is empty if that is not known.
	Disk string `json:"disk,omitempty"`
}

// HeldBytes returns what all of Shards take.
func (c Capacity) HeldBytes() (bytes int64) {
	for _, size := range c.Shards {
		bytes += size.Bytes
	}
	return bytes
}

// Shortage describes copies that no node has room for.
type Shortage struct {
	Copies int `json:"copies"`
	// New nodes with this much disk and --memory in all would hold the copies.
	DiskBytes   int64 `json:"add_disk_bytes"`
	MemoryBytes int64 `json:"add_memory_bytes"`
}

// Advice tells an operator how to end the shortage.
func (s Shortage) Advice() string {
	return fmt.Sprintf("add nodes with %s of disk and %s of --memory in all, or more", roundUp(s.DiskBytes), roundUp(s.MemoryBytes))
}

// roundUp gives bytes with two digits, and never too few: 1,210,000 is "1.3 MB".
func roundUp(bytes int64) string {
	unit := int64(1)
	for bytes/unit >= 100 {
		unit *= 10
	}
	return humanize.Bytes(uint64((bytes + unit - 1) / unit * unit))
}

// Fullness is how much of a node its shards take, in percent.
type Fullness struct {
	Disk   int64 `json:"disk_percent"`
	Series int64 `json:"series_percent"`
}

// Headroom says whether the nodes can hold every copy, now and after the loss of one more node.
type Headroom struct {
	// Now is for the copies on lost and leaving nodes.
	Now Shortage `json:"now,omitzero"`
	// AfterLoss is for those and the copies on WorstLoss, the node whose loss would leave the most without a place.
	AfterLoss Shortage `json:"after_loss,omitzero"`
	WorstLoss ID       `json:"worst_loss,omitempty"`
	// SharingZone counts the shards that have two copies in one zone, although another zone has none.
	SharingZone int `json:"sharing_zone,omitempty"`
	// Nodes lacks the nodes that have not reported.
	Nodes map[ID]Fullness `json:"nodes,omitempty"`
}
