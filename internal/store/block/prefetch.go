package block

import "harborline.example/tidemark/internal/lane"

// These functions guess what opening a record or a strip will read, and ask the processor for it. They check nothing, since a wrong
// guess costs only time.

// Usual sizes in bytes.
const (
	usualKeys       = 180
	usualEntry      = 8 // of a directory or of spans
	usualTimes      = 96
	usualTileHeader = 256
	mostPrefetched  = 1536 // in one piece
)

func prefetch(file []byte, at, size uint) {
	if at < uint(len(file)) {
		lane.PrefetchAll(file[at:min(at+min(size, mostPrefetched), uint(len(file)))])
	}
}

// PrefetchDirectory asks for the directory at an offset, which has about so many blocks.
func PrefetchDirectory(file []byte, at, blocks int) {
	prefetch(file, uint(at), uint(usualKeys+usualEntry*blocks))
}

// PrefetchBlocks prefetches some blocks of the record or strip at an offset. from and to are fractions of its blocks, from 0 to
// 1. It returns the offset of the timeline, and prefetches that too unless it equals known.
func PrefetchBlocks(file []byte, at, known int, from, to float64) (timeline int) {
	const mostBlocks, mostHeaders = 256, 16
	start, end := directoryOf(file, at)
	if end > uint(len(file)) {
		return known
	}
	directory, inStrip := file[start:end], IsStrip(file, at)
	back, i := uvarintAt(directory, 0)
	if inStrip {
		size, keys := uvarintAt(directory, i)
		i = keys + size
	}
	var offsets [mostBlocks + 1]uint32
	offsets[0] = uint32(end)
	n := uint(0)
	for ; i < uint(len(directory)) && n < mostBlocks; n++ {
		var size uint
		if inStrip {
			size, i = uvarintAt(directory, i+4)
		} else if size, i = uvarintAt(directory, i+5); i < uint(len(directory)) {
			i += 1 + uint(directory[i])
		}
		offsets[n+1] = offsets[n] + uint32(size)
	}
	first, last := uint(from*float64(n)), min(uint(to*float64(n))+1, n)
	if inStrip {
		for k := first; k < min(last, first+mostHeaders); k++ {
			prefetch(file, uint(offsets[k]), min(usualTileHeader, uint(offsets[k+1]-offsets[k])))
		}
	} else {
		prefetch(file, uint(offsets[first]), uint(offsets[last]-offsets[first]))
	}

	timeline = max(at-int(back), 0)
	if timeline != known {
		prefetch(file, uint(timeline), (usualEntry+usualTimes)*last)
	}
	return timeline
}
