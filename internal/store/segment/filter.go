package segment

import (
	"encoding/binary"
	"math/bits"

	"harborline.example/tidemark/internal/wire"
)

// A shard looks for each new series in all its files, while writes wait. With a year of stubs, their record tables are too large
// to stay in memory. So a stub has a Bloom filter, a twelfth of that size, which rules out 99% of absent series in one cache line.

const (
	filterBlockSize = cacheLine
	filterBits      = 8 * (filterBlockSize - 4) // of a block, before its checksum
	keysPerBlock    = 40
	bitsPerKey      = 6
)

// filter is blocks of bits. The variants of a key count as one.
type filter []byte

// probe returns the block of a key, and its bits there.
func (f filter) probe(k Key) (block []byte, probes [bitsPerKey]uint16) {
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

func newFilter(records *table) filter {
	f := make(filter, (records.len()/keysPerBlock+1)*filterBlockSize)
	for i := range records.len() {
		block, probes := f.probe(records.key(i))
		for _, bit := range probes {
			block[bit/8] |= 1 << (bit % 8)
		}
	}
	for block := f; len(block) > 0; block = block[filterBlockSize:] {
		binary.LittleEndian.PutUint32(block[filterBits/8:], wire.Checksum(block[:filterBits/8]))
	}
	return f
}

// rulesOut reports whether the table has no variant of a key. A damaged block rules nothing out.
func (f filter) rulesOut(k Key) bool {
	block, probes := f.probe(k)
	present := byte(1)
	for _, bit := range probes {
		present &= block[bit/8] >> (bit % 8)
	}
	return present == 0 && wire.Checksum(block[:filterBits/8]) == binary.LittleEndian.Uint32(block[filterBits/8:])
}
