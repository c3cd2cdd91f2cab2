package store

import "unsafe"

// SeriesMemory is the size of a shard's series in memory. Samples, indexes and retired series are no part of it.
type SeriesMemory struct {
	Weight int64 // as in Count.Resident
	Bytes  int64
	// TextBytes is the part of Bytes that is the labels' text.
	TextBytes int64
	// ChunkBytes is the part of Bytes that is kept for the open chunks of native histograms. Those that exist are in Flushable too.
	ChunkBytes int64
}

// SeriesMemory is as of the last entry that may have changed it, or the last Review. It takes no lock.
func (sh *Shard) SeriesMemory() SeriesMemory {
	chunks := sh.headline().histograms * openChunkBytes
	return SeriesMemory{
		Weight: sh.counts.resident.Load(), Bytes: sh.counts.bytes.Load() + chunks, TextBytes: sh.counts.textBytes.Load(), ChunkBytes: chunks,
	}
}

// measureSeries renews SeriesMemory's bytes. The caller holds mu.
func (sh *Shard) measureSeries() {
	sh.counts.bytes.Store(sh.seriesBytes())
	sh.counts.textBytes.Store(int64(sh.live.pool.PairBytes()))
}

// MapBytes is about what a map takes for each entry. Its tables are between 7/16 and 7/8 full.
func MapBytes[K comparable, V any]() int64 {
	var slot struct {
		key   K
		value V
	}
	return int64(unsafe.Sizeof(slot)+1) * 3 / 2
}

// seriesBytes sums what grows with the shard's series, without visiting any. The caller holds mu.
func (sh *Shard) seriesBytes() int64 {
	l := &sh.live
	bytes := l.places.Bytes() + l.series.Bytes() + l.identities.Bytes() + l.tallies.Bytes()
	bytes += l.cohorts.Bytes() + int64(4*l.byKey.cells) + int64(l.pool.Bytes()) + sh.arena.StripBytes(int(l.series.Len()))
	bytes += int64(l.series.Len()) * int64(unsafe.Sizeof(uint32(0))) // metric.Slots

	perMetric := int64(unsafe.Sizeof(metric{})) + MapBytes[string, uint32]() + l.writes.MetricBytes()
	bytes += int64(len(l.metrics)) * perMetric
	bytes += int64(len(sh.counts.groups)) * MapBytes[Group, Count]()

	bytes += sh.replicas.Bytes(l.streams)
	return bytes + sh.writers.Bytes()
}

// retiredBytes is about what the series in limbo take. The caller holds mu.
func (sh *Shard) retiredBytes() int64 {
	retirees := int64(sh.counts.frozenRetirees + len(sh.limboLog.came) - len(sh.limboLog.left))
	return retirees * (int64(unsafe.Sizeof(retiree{})) + MapBytes[[2]uint64, *retiree]())
}
