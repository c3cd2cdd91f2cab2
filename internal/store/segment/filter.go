package segment

import (
	"encoding/binary"
	"math/bits"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A shard looks for each new series in its files, while writes wait. Their record tables are too large to stay in memory. A Bloom
// filter takes a twelfth of the size, and rules out 99% of absent series in one cache line. A catalog has one of its retired series.
// No catalog lists a replica's streams, so a file that may have those has one of its record table, and so does a stub.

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

func emptyFilter(keys int) filter { return make(filter, (keys/keysPerBlock+1)*filterBlockSize) }

func (f filter) add(k Key) {
	line, probes := f.probe(k)
	for _, bit := range probes {
		line[bit/8] |= 1 << (bit % 8)
	}
}

func newFilter(records *table) filter {
	f := emptyFilter(records.len())
	for i := range records.len() {
		f.add(records.key(i))
	}
	sealLines(f)
	return f
}

// sealLines ends each cache line with the checksum of the rest.
func sealLines(lines []byte) {
	for ; len(lines) > 0; lines = lines[cacheLine:] {
		binary.LittleEndian.PutUint32(lines[cacheLine-4:], wire.Checksum(lines[:cacheLine-4]))
	}
}

func isWholeLine(line []byte) bool {
	return wire.Checksum(line[:cacheLine-4]) == binary.LittleEndian.Uint32(line[cacheLine-4:])
}

// rulesOut reports whether the table has no variant of a key. A damaged block rules nothing out.
func (f filter) rulesOut(k Key) bool {
	line, probes := f.probe(k)
	present := byte(1)
	for _, bit := range probes {
		present &= line[bit/8] >> (bit % 8)
	}
	return present == 0 && isWholeLine(line)
}

// recordFilterField has the offset and the length of the filter of a record table, in a file that is no stub.
const recordFilterField = wire.Optional + 842

// FilterRecords gives the file a filter of its record table.
func (w *Writer) FilterRecords() { w.filtersRecords = true }

// addRecordFilter writes it, and returns its offset and its length.
func (w *Writer) addRecordFilter() (section []byte) {
	f := newFilter(&table{entries: w.records})
	w.alignToCacheLine()
	section = w.appendOffset(nil, w.size())
	w.write(f)
	return binary.LittleEndian.AppendUint32(section, uint32(len(f)))
}

// openRecordFilter reads what addRecordFilter has returned.
func (s *Segment) openRecordFilter(in *block.Input) error {
	file := block.NewInput(s.data)
	file.Take(int(in.Uint32()))
	s.recordFilter = file.Take(int(in.Uint32()))
	if in.Err() != nil || file.Err() != nil || !areLines(s.recordFilter) {
		return block.ErrCorrupt
	}
	return nil
}

func areLines(data []byte) bool { return len(data) > 0 && len(data)%cacheLine == 0 }

// lacksVariants reports whether the file is known to have no samples of any variant of a key.
func (s *Segment) lacksVariants(k Key) bool {
	return s.recordFilter != nil && s.recordFilter.rulesOut(k)
}
