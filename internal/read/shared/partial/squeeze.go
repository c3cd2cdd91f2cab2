package partial

import (
	"github.com/klauspost/compress/s2"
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

// appendSqueezed appends an encoded table compressed, and reports whether that was worth it. A few steps of many groups
// are mostly labels, whose names and values repeat. A table of mostly values is left alone: it can be
// very large, and one core of the gateway would decode it.
func appendSqueezed(b, table []byte, of []*Table) (_ []byte, ok bool) {
	if len(table) < leastSqueezed || 2*labelBytes(of) < len(table) || s2.MaxEncodedLen(len(table)) < 0 {
		return b, false
	}
	buf := scratchBytes.Get().(*[]byte)
	defer scratchBytes.Put(buf)
	*buf = s2.EncodeSnappy((*buf)[:cap(*buf)], table[:squeezeTrial])
	if 3*len(*buf) > squeezeTrial {
		return b, false
	}
	*buf = s2.EncodeSnappy((*buf)[:cap(*buf)], table)
	return append(append(b, squeezedTable), *buf...), true
}

func labelBytes(tables []*Table) (n int) {
	for _, t := range tables {
		for i := range t.groups {
			n += int(t.groups[i].labels.ByteSize())
		}
	}
	return n
}

// unsqueezed returns the table that appendSqueezed was given.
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
