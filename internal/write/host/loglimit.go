package host

import "sync/atomic"

// A checkpoint costs time and disk for every live series, however few samples it has. So the log must hold a few minutes
// of each: with a fixed limit, ten times the series would cost a hundred times as much.
const (
	logBytesPerSeries = 320
	minLogBytes       = 256 << 20
)

// logLimit is how far from the end of the log a shard's oldest entry may be.
type logLimit struct{ atomic.Int64 }

// follow sets the limit for the number of live series. It falls no lower than two thirds of the log's present size, so
// that a restart, or the loss of many series, does not by itself make the log too full for writes.
func (l *logLimit) follow(series, size, most int64) {
	l.Store(min(max(series*logBytesPerSeries, minLogBytes, min(l.Load(), size/3*2)), most))
}
