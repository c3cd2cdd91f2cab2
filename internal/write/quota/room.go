package quota

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// Room is a node's limits, each a store.Weight. journal/limit-in-bytes.md has the reasons.
type Room struct {
	Counted  int64 // the series limit
	Resident int64 // the same with ended series included
	Most     int64 // the ceiling, which neither rollouts nor the reserve may pass

	Bytes int64 // that Counted stands for, or 0 if the limit is fixed
	// LargestShard is the most that Memory.LargestShard can be without lowering Bytes.
	LargestShard int64
}

// FixedRoom is the Room of a node whose memory is not measured.
func FixedRoom(limit int64) Room {
	return Room{Counted: limit, Resident: 2 * limit, Most: math.MaxInt64}
}

// Shares of a node's memory, in percent.
const (
	countedPercent  = cluster.SeriesPercent
	residentPercent = 60
	// The collector works hard from 90%. The gap is for the least that queries and summaries get, and for garbage.
	mostPercent = 75
	// The shares above leave checkpointPercent for a checkpoint, which takes about as much as its shard. A larger shard lowers them.
	checkpointPercent = 5
	// Above tightPercent, a node collects its garbage often.
	tightPercent = 68

	// As in package memory, a smaller node goes by this size.
	smallestNode = 128 << 20
)

// excused returns the bytes of the heap that are not held against series. An idle node has about 16 MiB, so one of 32 MiB would
// have no room. From 512 MiB on there are none: they came on top of the ceiling, and left the collector no room.
func (m *Memory) excused() int64 { return max(32<<20-m.Total/16, 0) }

// A flood of queries makes every collection find gigabytes more, since what is allocated during one counts as live. The limit
// goes by what has stayed for two of these periods, or queries could cost a node new series for good.
const settlePeriod = 10 * time.Minute

// Memory turns a node's measured memory into Room. The zero value with Total set is that of an empty node.
type Memory struct {
	Total int64 // --memory

	Series       store.SeriesMemory
	LargestShard int64 // the bytes of its series
	Tables       int64 // of series' keys and of ended series. Only primaries have them, so they do not lower the limit
	Flushable    int64 // samples and retired series, which a checkpoint frees

	// others has the rest of the heap, such as indexes and buffers, at the last collections. The newest is first.
	others [3]int64
	// settled has the least of the rest in each of the last periods of settlePeriod. The one that began at periodBegan is first.
	settled     [3]int64
	periodBegan time.Time
}

// Collected takes the heap that a collection has found live, less what summaries and queries had.
func (m *Memory) Collected(heap int64, now time.Time) {
	copy(m.others[1:], m.others[:])
	m.others[0] = max(heap-m.Counted()-m.excused(), 0)
	if now.Sub(m.periodBegan) >= settlePeriod {
		m.periodBegan = now
		copy(m.settled[1:], m.settled[:])
		m.settled[0] = m.others[0]
	}
	m.settled[0] = min(m.settled[0], m.others[0])
}

// Counted returns the bytes that the shards' series and samples take now.
func (m *Memory) Counted() int64 { return m.seriesAtRest() + m.Flushable }

// seriesAtRest returns what the series take just after a checkpoint.
func (m *Memory) seriesAtRest() int64 { return m.Series.Bytes - m.Series.ChunkBytes + m.Tables }

// checkpointBytes returns what the largest shard's checkpoint takes beyond checkpointPercent.
func (m *Memory) checkpointBytes() int64 { return max(m.LargestShard-m.share(checkpointPercent), 0) }

// Held returns the bytes that summaries and queries cannot have.
func (m *Memory) Held() int64 { return m.Counted() + m.others[0] }

// Lasting is Held with the least that the last collections have found beside the series.
func (m *Memory) Lasting() int64 { return m.Counted() + slices.Min(m.others[:]) }

// IsTight reports whether the node is close to its ceiling.
func (m *Memory) IsTight() bool { return m.Held() > m.share(tightPercent) }

func (m *Memory) share(percent int64) int64 { return m.Total / 100 * percent }

// Room returns how many series like the node's present ones fit.
func (m *Memory) Room() Room {
	// A few series say little about the next. So the mean includes as many made-up ones as would fill 1/64 of an empty node.
	assumed := float64(m.Total) / cluster.MemoryPerSeries / 64
	assumedBytes := float64(m.share(countedPercent)) / 64
	perSeries := (float64(m.Series.Bytes) + assumedBytes) / (float64(m.Series.Weight) + assumed)
	fit := func(bytes int64) int64 { return max(m.Series.Weight+int64(float64(bytes-m.Series.Bytes)/perSeries), 1) }

	// A series that is refused at a limit is lost, so one collection in the middle of a large merge must not lower those.
	checkpoint := m.checkpointBytes()
	resident := m.share(residentPercent) - checkpoint - m.Tables - slices.Min(m.others[:])
	settled := m.share(residentPercent) - checkpoint - slices.Min(m.settled[:])
	counted := min(m.share(countedPercent), settled/4*3) // as in cluster.Capacity.MaxMemoryWith
	// Samples give way to series, down to the part that they are sure of.
	samples := min(max(m.Flushable-m.Series.ChunkBytes, 0), m.leastForSamples()/2)
	return Room{
		Counted:  fit(counted),
		Resident: fit(resident),
		Most:     fit(m.share(mostPercent) - checkpoint - m.Tables - m.others[0] - samples),

		Bytes:        counted,
		LargestShard: m.share(checkpointPercent) + checkpoint + settled - counted/3*4,
	}
}
