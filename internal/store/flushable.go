package store

import (
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

// Flushable is the bytes of memory that a checkpoint frees, with those that one under way has yet to.
type Flushable struct {
	Samples int64 // with all that keeps track of them
	Retired int64 // as in Usage
}

// Total returns the sum.
func (f Flushable) Total() int64 { return f.Samples + f.Retired }

// Flushable is as of the last entry or checkpoint. It takes no lock.
func (sh *Shard) Flushable() Flushable { return sh.headline().flushable }

// flushable needs mu.
func (sh *Shard) flushable() Flushable {
	return Flushable{Samples: sh.arena.SampleBytes(int(sh.live.series.Len())) + sh.counts.extraBytes, Retired: sh.retiredBytes()}
}

// openChunkBytes is what a series takes for its first native histogram after a checkpoint. The next scrape allocates that again,
// so it is part of the series' size.
const openChunkBytes = 480

// extraBytes returns the memory of one series' extra samples, with its place in Shard.extras.
func extraBytes(e *head.Extra) int64 {
	bytes := e.Bytes()
	if bytes == 0 { // It has only just been made, and is counted with its first sample.
		return 0
	}
	return bytes + emptyExtraBytes()
}

func emptyExtraBytes() int64 {
	return int64(unsafe.Sizeof(head.Extra{})) + MapBytes[segment.Key, *head.Extra]()
}

// countExtra follows the addition of samples of some size to e, whose extraBytes were before.
func (sh *Shard) countExtra(e *head.Extra, before, size int64) {
	sh.unflushed += size
	sh.counts.extraBytes += extraBytes(e) - before
}

// appendHistogram stores a histogram that is later than its series' other samples.
func (sh *Shard) appendHistogram(s *series, slot uint32, t int64, h *histogram.FloatHistogram) {
	if s.marks&ofHistograms == 0 {
		s.mark(ofHistograms, true)
		sh.live.histograms++
	}
	e := sh.extra(slot)
	before := extraBytes(e)
	sh.countExtra(e, before, int64(e.Append(t, h)))
}
