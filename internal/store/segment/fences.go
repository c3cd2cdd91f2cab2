package segment

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Fences are a tree over the record table, in which a look-up waits for memory once for each 16-fold narrowing. Their lowest level
// has the high word of every 16th key, and each further level every 16th word of the one below. They only say where to look, so they
// need no checksum.

const (
	// fencesField has their offset in the file.
	fencesField wire.Field = 1003

	fanOut    = 16
	fenceSize = 8
	nodeSize  = fanOut * fenceSize
	cacheLine = 64
)

// fenceLevels returns the bytes of each level over so many entries, the lowest first.
func fenceLevels(entries int) (sizes []int) {
	for n := entries; n > fanOut; {
		n = (n + fanOut - 1) / fanOut
		sizes = append(sizes, (n+fanOut-1)/fanOut*nodeSize)
	}
	return sizes
}

// addFences writes the fences of the record table, and returns their offset, or 0 if the table needs none.
func (w *Writer) addFences() (at int64) {
	entries := len(w.records) / entrySize
	stride := 1
	for _, size := range fenceLevels(entries) {
		if at == 0 {
			w.alignToCacheLine()
			at = w.size()
		}
		stride *= fanOut
		for i := range size / fenceSize {
			word := uint64(math.MaxUint64)
			if last := (i+1)*stride - 1; last < entries-1 {
				word = readKey(w.records[last*entrySize:]).Hi
			}
			w.buf = binary.LittleEndian.AppendUint64(w.buf, word)
		}
	}
	return at
}

// openFences finds the fences at an offset in a file, and reports whether they lie within it.
func (t *table) openFences(file []byte, at uint64) bool {
	for _, size := range fenceLevels(t.len()) {
		if at > uint64(len(file)) || uint64(size) > uint64(len(file))-at {
			return false
		}
		t.fences = append(t.fences, file[at:at+uint64(size)])
		at += uint64(size)
	}
	slices.Reverse(t.fences)
	return true
}

// node returns node i of a level of fences, counted from the top. Below the last level a node is a group of entries.
func (t *table) node(level, i int) []byte {
	if level < len(t.fences) {
		nodes := t.fences[level]
		return nodes[min(i*nodeSize, len(nodes)-nodeSize):][:nodeSize]
	}
	from := min(i*groupSize, len(t.entries))
	return t.entries[from:min(from+groupSize, len(t.entries))]
}

// descend returns the child of node i of a level that has the first key whose high word is not below hi.
func (t *table) descend(level, i int, hi uint64) int {
	node, stride := t.node(level, i), fenceSize
	if level == len(t.fences) {
		stride = entrySize
	}
	at := 0
	for half := fanOut / 2; half > 0; half /= 2 {
		if probe := (at + half - 1) * stride; probe < len(node) {
			_, less := bits.Sub64(binary.LittleEndian.Uint64(node[probe:]), hi, 0)
			at += half & -int(less)
		}
	}
	return i*fanOut + at
}

// fenced reports whether descend leads anywhere. It does not in the files of release 0.3.0, or in a page table.
func (t *table) fenced() bool { return len(t.fences) > 0 || t.len() <= fanOut }
