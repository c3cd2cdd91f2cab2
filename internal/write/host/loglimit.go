package host

import "sync/atomic"

// A checkpoint costs time and disk for every live series, however few samples it has. So the log must hold many samples
// of each: with a fixed limit, ten times the series would cost a hundred times as much.
const (
	// A sample takes about 5 bytes, and a shard is due at half the limit or more. Its tiles are then at least half full, so
	// compaction copies them and need not pack them again.
	logBytesPerSeries = 1280
	minLogBytes       = 256 << 20
)

// logLimit is how far from the end of the log a shard's oldest entry may be.
type logLimit struct{ atomic.Int64 }

// follow sets the limit for the number of live series. It falls no lower than two thirds of the log's present size, so
// that a restart, or the loss of many series, does not by itself make the log too full for writes.
func (l *logLimit) follow(series, size, most int64) {
	l.Store(min(max(series*logBytesPerSeries, minLogBytes, min(l.Load(), size/3*2)), most))
}

// logBytesFor returns how much of the log would take some bytes of memory, given that its present size takes unflushed bytes.
// A counter takes a third as much in memory as in the log, and a random float nearly as much.
func logBytesFor(memory, size, unflushed int64) int64 {
	const maxRatio = 8
	ratio := float64(size) / float64(max(unflushed, 1))
	return int64(float64(memory) * min(max(ratio, 1), maxRatio))
}
