package quota

import "slices"

// Samples stay in memory until a checkpoint, and so do retired series. These are the flushable bytes. They may have what the
// series and the rest of the heap leave below the ceiling, and a write that finds no room waits for a checkpoint.

// Parts of a node's memory.
const (
	// leastSamplesPart is sure, however much else there is. As much again is kept for samples that come in order.
	leastSamplesPart = 16
	// The log's limit keeps plain samples within mostSamplesPercent too.
	mostSamplesPercent = 37
)

// Shortage says which writes must wait for a checkpoint.
type Shortage uint8

const (
	// NoShortage holds no write back.
	NoShortage Shortage = iota
	// ShortForLate holds back writes with late samples, which take ten times as much as others. So a backlog does not slow the present.
	ShortForLate
	// ShortForAll holds back every write of samples.
	ShortForAll
)

// HoldsBack reports whether a write must wait.
func (s Shortage) HoldsBack(hasLate bool) bool {
	return s == ShortForAll || (s == ShortForLate && hasLate)
}

// SampleRoom has the flushable bytes at which each thing happens, in rising order.
type SampleRoom struct {
	Checkpoint int64 // the fullest shards write checkpoints
	Late       int64 // ShortForLate
	All        int64 // ShortForAll
}

// Shortage takes the flushable bytes.
func (r SampleRoom) Shortage(bytes int64) Shortage {
	switch {
	case bytes > r.All:
		return ShortForAll
	case bytes > r.Late:
		return ShortForLate
	}
	return NoShortage
}

func (m *Memory) leastForSamples() int64 { return max(m.Total, smallestNode) / leastSamplesPart }

// SampleRoom returns the room for flushable bytes.
func (m *Memory) SampleRoom() SampleRoom {
	least := m.leastForSamples()
	left := m.share(mostPercent) - m.checkpointBytes() - m.seriesAtRest() - slices.Min(m.others[:])
	room := max(min(left, m.Series.ChunkBytes+m.share(mostSamplesPercent)), least)
	// Checkpoints begin once half is gone. The chunks of histograms are no reason for one, since the next scrape brings them back.
	margin := max(room-m.Series.ChunkBytes, least) / 2
	return SampleRoom{Checkpoint: room - margin, Late: room, All: room + least}
}
