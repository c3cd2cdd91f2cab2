package cluster

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/dustin/go-humanize"
)

const (
	// SeriesPercent is the share of a node's --memory that its series limit stands for, unless something lowers it.
	SeriesPercent = 40
	// MemoryPerSeries gives an empty node a series limit to show. No shard is placed by it.
	MemoryPerSeries = 1500
)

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
	// Memory is what its series take of Capacity.MaxMemory, and Checkpoint what a checkpoint of them takes for a while.
	Memory     int64 `json:"memory,omitempty"`
	Checkpoint int64 `json:"checkpoint,omitempty"`
	// A node keeps the text of a label once for all its shards. Text is the part of Memory for that which this shard was the first to have,
	// and AllText what Text would be on a node with no other shard.
	Text    int64 `json:"text,omitempty"`
	AllText int64 `json:"all_text,omitempty"`
	// Series counts as the series limit does. It stands for Memory in 0.6.0.
	Series int64 `json:"series,omitempty"`
}

// join applies f to each part of two sizes, but for Series.
func (s Size) join(other Size, f func(a, b int64) int64) Size {
	return Size{
		Bytes: f(s.Bytes, other.Bytes), Memory: f(s.Memory, other.Memory), Checkpoint: f(s.Checkpoint, other.Checkpoint),
		Text: f(s.Text, other.Text), AllText: f(s.AllText, other.AllText),
	}
}

// Grown returns the size of one shard that has gained more.
func (s Size) Grown(more Size) Size { return s.join(more, func(a, b int64) int64 { return a + b }) }

// Plus returns the size of two shards, whose checkpoints take turns.
func (s Size) Plus(other Size) Size {
	sum := s.Grown(other)
	sum.Checkpoint = max(s.Checkpoint, other.Checkpoint)
	return sum
}

// Max returns the larger of each part of two sizes.
func (s Size) Max(other Size) Size { return s.join(other, func(a, b int64) int64 { return max(a, b) }) }

// Beyond returns what a copy that has reached other has yet to take.
func (s Size) Beyond(other Size) Size {
	rest := s.join(other, func(a, b int64) int64 { return max(a-b, 0) })
	rest.Checkpoint = s.Checkpoint
	return rest
}

// WithText returns the size of a copy that is the first on its node to have so much text.
func (s Size) WithText(text int64) Size {
	s.Memory += text - s.Text
	s.Text = text
	return s
}

// Growth is what one metric's move brings to its targets.
type Growth struct {
	Targets []ShardID
	Each    Size  // on average
	Series  int64 // likewise
}

// Capacity is a node's report of what it holds and what it has room for.
//
// The node's disk counts as the bytes of its shards plus FreeBytes. So other programs' files make the disk smaller, and not
// fuller: with 1 GB of shards and 49 GB free on a disk of 1 TB, the node is 2% full.
type Capacity struct {
	// Shards has every copy on the node, also those that are still arriving or no longer wanted.
	Shards map[ShardID]Size `json:"shards,omitempty"`
	// Memory is the node's --memory, or 0 from 0.5.0.
	Memory int64 `json:"memory,omitempty"`
	// MaxMemory is the node's series limit in bytes, and MaxSeries the same in series like its present ones, as 0.6.0 needs it.
	MaxMemory int64 `json:"max_memory,omitempty"`
	MaxSeries int64 `json:"max_series,omitempty"`
	// MaxCheckpoint is the largest Size.Checkpoint that leaves MaxMemory as it is, or 0 if any does.
	MaxCheckpoint int64 `json:"max_checkpoint,omitempty"`
	// FreeBytes can be written before the node refuses samples for lack of space.
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// Disk is equal for nodes that share a file system, and so their FreeBytes. It is empty if that is not known.
	Disk string `json:"disk,omitempty"`
}

// InBytes completes a report that has only counts of series, as those of 0.6.0 do. It takes all of that node's series to be alike.
func (c Capacity) InBytes() Capacity {
	if c.MaxMemory > 0 || c.MaxSeries == 0 {
		return c
	}
	c.MaxMemory = cmp.Or(c.Memory, c.MaxSeries*MemoryPerSeries) / 100 * SeriesPercent
	c.Shards = maps.Clone(c.Shards)
	for id, size := range c.Shards {
		size.Memory = cmp.Or(size.Memory, c.MemoryOf(size.Series))
		c.Shards[id] = size
	}
	return c
}

// MemoryOf returns what so many series like the node's take. It is for a node of 0.6.0, which does not say.
func (c Capacity) MemoryOf(series int64) int64 {
	const mostOfLimit = 100.0 / SeriesPercent // all the memory
	share := min(float64(series)/float64(max(c.MaxSeries, 1)), mostOfLimit)
	return int64(share * float64(c.MaxMemory))
}

// MaxMemoryWith returns what MaxMemory would be with a shard whose checkpoint takes so much. The limit is 3/4 of what is left beside that.
func (c Capacity) MaxMemoryWith(checkpoint int64) int64 {
	if c.MaxCheckpoint == 0 {
		return c.MaxMemory
	}
	return c.MaxMemory - max(checkpoint-c.MaxCheckpoint, 0)/4*3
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
