package segment

import (
	"encoding/binary"
	"math/bits"
	"runtime/debug"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A shard looks for each new series in its files, while writes wait. Their record tables are too large to stay in memory. A Bloom
// filter takes a twelfth of the size, and rules out 99% of absent series in one cache line. A stub has one of its record table, and
// a catalog has two of its retired series.

const (
	filterBlockSize = cacheLine
	filterBits      = 8 * (filterBlockSize - 4) // of a block, before its checksum
	keysPerBlock    = 40
	bitsPerKey      = 6
)

// filter is blocks of bits. The variants of a key count as one.
type filter []byte

// probe returns the block of a key, and its bits there.
func (f filter) probe(k Key) (line []byte, probes [bitsPerKey]uint16) {
	const golden = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(k.Hi^golden, k.firstVariant().Lo^golden)
	i, _ := bits.Mul64((high^low)*golden, uint64(len(f)/filterBlockSize))
	rest := high ^ low
	for n := range probes {
		var bit uint64
		bit, rest = bits.Mul64(rest, filterBits)
		probes[n] = uint16(bit)
	}
	return f[i*filterBlockSize:][:filterBlockSize], probes
}

func filterSize(keys int) int { return (keys/keysPerBlock + 1) * filterBlockSize }

func newFilter(keys int, keyAt func(int) Key) filter {
	f := make(filter, filterSize(keys))
	for i := range keys {
		line, probes := f.probe(keyAt(i))
		for _, bit := range probes {
			line[bit/8] |= 1 << (bit % 8)
		}
	}
	for line := f; len(line) > 0; line = line[filterBlockSize:] {
		binary.LittleEndian.PutUint32(line[filterBits/8:], wire.Checksum(line[:filterBits/8]))
	}
	return f
}

// rulesOut reports whether the table has no variant of a key. A damaged block rules nothing out.
func (f filter) rulesOut(k Key) bool {
	line, probes := f.probe(k)
	present := byte(1)
	for _, bit := range probes {
		present &= line[bit/8] >> (bit % 8)
	}
	return present == 0 && wire.Checksum(line[:filterBits/8]) == binary.LittleEndian.Uint32(line[filterBits/8:])
}

// retiredFiltersField has the offset and the length of a catalog's two filters.
const retiredFiltersField = wire.Optional + 840

// rehashed returns the key for a catalog's second filter. That is read for one new series in a hundred, so only the first must
// stay in memory. With just one, a shard of 25 files would search all their tables for every fourth new series.
func (k Key) rehashed() Key { return Key{^k.Hi, bits.RotateLeft64(k.Lo, 32)} }

// addRetiredFilters returns the value of retiredFiltersField.
func (w *Writer) addRetiredFilters(keys []Key) (section []byte) {
	if len(keys) == 0 {
		return nil
	}
	w.alignToCacheLine()
	section = w.appendOffset(nil, w.size())
	w.write(newFilter(len(keys), func(i int) Key { return keys[i] }))
	w.write(newFilter(len(keys), func(i int) Key { return keys[i].rehashed() }))
	return binary.LittleEndian.AppendUint32(section, uint32(filterSize(len(keys))))
}

func (s *Segment) openRetiredFilters(section []byte) error {
	in := block.NewInput(section)
	at, size := in.Uint32(), in.Uint32()
	file := block.NewInput(s.data)
	file.Take(int(at))
	for i := range s.retiredFilters {
		s.retiredFilters[i] = file.Take(int(size))
	}
	if in.Err() != nil || file.Err() != nil || size == 0 || size%filterBlockSize != 0 {
		return block.ErrCorrupt
	}
	return nil
}

// MayList reports whether the catalog may have a series. It is wrong for one absent series in 10,000, and for all in a catalog
// of release 0.5.0 or earlier.
func (s *Segment) MayList(k Key) (_ bool, err error) {
	first, second := s.retiredFilters[0], s.retiredFilters[1]
	if first == nil {
		return s.pages.len() > 0, nil
	}
	defer s.guard(debug.SetPanicOnFault(true), &err)
	return !first.rulesOut(k) && !second.rulesOut(k.rehashed()), nil
}
