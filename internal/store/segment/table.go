package segment

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// Key identifies a series on every replica and in every file. It is 32 bits of a hash of its metric name and 16 of its
// source, which keep together the series that are read together, then 80 bits of the SHA-256 of all its labels, so no
// sender can aim at another's series.
type Key struct{ Hi, Lo uint64 }

// NameLabel holds a series' metric name.
const NameLabel = "__name__"

// KeyOf returns the key of a series.
func KeyOf(lset labels.Labels) Key {
	hi, lo := wire.SeriesKey(lset)
	return Key{hi, lo}
}

// MetricHash is the Metric of the keys of that name.
func MetricHash(name string) uint32 { return wire.MetricHash(name) }

// Metric is a hash of the series' metric name.
func (k Key) Metric() uint32 { return uint32(k.Hi >> 32) }

// Source is a hash of the series' metric name, job and instance. Keys sort by it first.
func (k Key) Source() uint64 { return k.Hi >> 16 }

// Scrape is a hash of the job and the instance alone.
func (k Key) Scrape() uint16 { return uint16(k.Source()) }

// seed is mixed into the checksum of what k points to, so that a damaged offset cannot lead to another series' data.
func (k Key) seed() uint32 { return uint32(k.Hi>>32 ^ k.Hi ^ k.Lo>>32 ^ k.Lo) }

func (k Key) less(o Key) bool { return k.Hi < o.Hi || (k.Hi == o.Hi && k.Lo < o.Lo) }

// Compare orders keys as files do.
func (k Key) Compare(o Key) int {
	if k.Hi != o.Hi {
		return cmp.Compare(k.Hi, o.Hi)
	}
	return cmp.Compare(k.Lo, o.Lo)
}

func (k Key) append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, k.Hi), k.Lo)
}

func readKey(p []byte) Key {
	return Key{binary.LittleEndian.Uint64(p), binary.LittleEndian.Uint64(p[8:])}
}

const (
	keySize   = 16
	entrySize = keySize + 4
	groupSize = 16 * entrySize // of the entries that share a checksum
)

// table maps ordered keys to offsets in the file. It is searched in place.
type table struct {
	entries, checksums []byte
	fences             [][]byte // by level, from the top
}

// addTable writes the entries, then a checksum for each group of them.
func (w *Writer) addTable(entries []byte) {
	w.write(entries)
	for group := range slices.Chunk(entries, groupSize) {
		w.buf = binary.LittleEndian.AppendUint32(w.buf, wire.Checksum(group))
	}
}

func readTable(in *block.Input, n uint32) table {
	size := int(n) * entrySize
	return table{entries: in.Take(size), checksums: in.Take((size + groupSize - 1) / groupSize * 4)}
}

func (t *table) len() int { return len(t.entries) / entrySize }

func (t *table) key(i int) Key { return readKey(t.entries[i*entrySize:]) }

// offset returns where entry i points. What lies there knows its own length and checksum.
func (t *table) offset(i int) int {
	return int(binary.LittleEndian.Uint32(t.entries[i*entrySize+keySize:]))
}

// search returns the first entry whose key is not less than k, if the table is undamaged.
func (t *table) search(k Key) int {
	if !t.fenced() {
		return t.searchIn(0, t.len(), k)
	}
	near := 0
	for level := range len(t.fences) + 1 {
		lane.PrefetchAll(t.node(level, near))
		near = t.descend(level, near, k.Hi)
	}
	return t.searchNear(near, k)
}

// searchNear is search for a key that is probably near entry i.
func (t *table) searchNear(i int, k Key) int {
	lo := 0
	hi := t.len()
	for step := 1; lo <= i && i < hi; step *= 2 {
		if t.key(i).less(k) {
			lo, i = i+1, i+step
		} else {
			hi, i = i, i-step
		}
	}
	return t.searchIn(lo, hi, k)
}

func (t *table) searchIn(lo, hi int, k Key) int {
	n := hi - lo
	for n > 0 {
		half := n / 2
		if t.key(lo + half).less(k) {
			lo, n = lo+half+1, n-half-1
		} else {
			n = half
		}
	}
	return lo
}

// verify checks the entries from first to last, as far as they exist. A search has compared the two entries around its
// result, so checking those proves it right.
func (t *table) verify(first, last int) error {
	for g := max(first, 0) * entrySize / groupSize; g <= last*entrySize/groupSize && g*4 < len(t.checksums); g++ {
		group := t.entries[g*groupSize : min((g+1)*groupSize, len(t.entries))]
		if wire.Checksum(group) != binary.LittleEndian.Uint32(t.checksums[g*4:]) {
			return block.ErrCorrupt
		}
	}
	return nil
}
