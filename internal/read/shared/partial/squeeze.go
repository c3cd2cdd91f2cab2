package partial

import (
	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/pool"
)

const (
	// squeezedTable is the first byte of a table that is compressed. A Snappy block of the whole table follows.
	squeezedTable = 0xff
	// A table is worth compressing from leastSqueezed bytes on, if its first squeezeTrial bytes shrink to a third.
	// One that shrinks less has short matches, which take longer to decode than to send.
	leastSqueezed, squeezeTrial = 16 << 10, 8 << 10
	// maxSqueeze is above what Snappy can reach.
	maxSqueeze = 32
)

// maybeSqueeze gives an encoded table to pool.Bytes and returns it compressed, if that is worth it. A few steps of many groups
// are mostly labels, whose names and values repeat. A table of mostly values is left alone: it can be
// very large, and one core of the gateway would decode it.
func maybeSqueeze(table []byte, of []*Table) []byte {
	if len(table) < leastSqueezed || 2*labelBytes(of) < len(table) || s2.MaxEncodedLen(len(table)) < 0 {
		return table
	}
	roomy := pool.Bytes.Get(s2.MaxEncodedLen(len(table)))
	defer pool.Bytes.Put(roomy)
	roomy = roomy[:cap(roomy)]
	if 3*len(s2.EncodeSnappy(roomy, table[:squeezeTrial])) > squeezeTrial {
		return table
	}
	block := s2.EncodeSnappy(roomy, table)
	pool.Bytes.Put(table)
	squeezed := append(pool.Bytes.Get(1+len(block)), squeezedTable)
	return append(squeezed, block...)
}

func labelBytes(tables []*Table) (n int) {
	for _, t := range tables {
		for i := range t.groups {
			n += int(t.groups[i].labels.ByteSize())
		}
	}
	return n
}

// unsqueezed returns the table that maybeSqueeze was given.
func unsqueezed(b []byte) ([]byte, error) {
	if len(b) == 0 || b[0] != squeezedTable {
		return b, nil
	}
	if n, err := s2.DecodedLen(b[1:]); err != nil || n > maxSqueeze*len(b) {
		return nil, errMalformed
	}
	table, err := s2.Decode(nil, b[1:])
	if err != nil {
		return nil, errMalformed
	}
	return table, nil
}
