package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// A segment is a header and then groups. A group holds the records of one Append, and counts only if all of them pass their
// checksums, which makes an Append atomic. After a damaged group header, scan looks for the next group byte by byte. So it can
// tell a torn last write, which nothing follows, from damage in the middle.

const (
	magic   = "TMWAL"
	version = 1

	segmentHeader = len(magic) + 1 + 4
	frameHeader   = 8  // a length and a checksum, before each group and each record
	usualNumbers  = 16 // bytes that a record's numbers seldom exceed
)

// Record is one entry of one shard's log.
type Record struct {
	Shard     cluster.ShardID
	Pos       cluster.Position
	PrevEpoch uint32 // of the entry before
	Commit    uint64 // an index, at most Pos.Index, that was known to have committed
	Data      []byte
}

// Prev is the position of the entry before.
func (r *Record) Prev() cluster.Position {
	return cluster.Position{Epoch: r.PrevEpoch, Index: r.Pos.Index - 1}
}

func appendSegmentHeader(b []byte) []byte {
	start := len(b)
	b = append(append(b, magic...), version)
	return binary.LittleEndian.AppendUint32(b, wire.Checksum(b[start:]))
}

// checkVersion fails on a whole header of another version. Damage to the header is harmless, since groups check themselves.
func checkVersion(b []byte) error {
	const sum = segmentHeader - 4
	if len(b) >= segmentHeader && wire.Checksum(b[:sum]) == binary.LittleEndian.Uint32(b[sum:]) && b[sum-1] != version {
		return fmt.Errorf("%w %d", wire.ErrVersion, b[sum-1])
	}
	return nil
}

// groupSum ties a group's header to its place in the log, so that one which is stale or misplaced does not pass.
func groupSum(offset int64, size uint32) uint32 {
	var b [12]byte
	binary.LittleEndian.PutUint64(b[:], uint64(offset))
	binary.LittleEndian.PutUint32(b[8:], size)
	return wire.Checksum(b[:])
}

// appendGroup appends records as one group that will lie at offset in the log, and appends each one's offset to at.
func appendGroup(b []byte, at []int64, offset int64, records []Record) ([]byte, []int64) {
	start, capacity := len(b), frameHeader
	for i := range records {
		capacity += frameHeader + usualNumbers + len(records[i].Data)
	}
	b = binary.LittleEndian.AppendUint64(slices.Grow(b, capacity), 0)
	for i := range records {
		at = append(at, offset+int64(len(b)-start))
		b = records[i].append(b)
	}
	size := uint32(len(b) - start - frameHeader)
	binary.LittleEndian.PutUint32(b[start:], size)
	binary.LittleEndian.PutUint32(b[start+4:], groupSum(offset, size))
	return b, at
}

// maybeGroup returns the body of the group that b begins with, if its header is right and the body is all there.
func maybeGroup(b []byte, offset int64) ([]byte, bool) {
	if len(b) < frameHeader {
		return nil, false
	}
	size := binary.LittleEndian.Uint32(b)
	if size == 0 || int64(size) > int64(len(b)-frameHeader) || binary.LittleEndian.Uint32(b[4:]) != groupSum(offset, size) {
		return nil, false
	}
	return b[frameHeader:][:size], true
}

func (r *Record) append(b []byte) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint64(b, 0)
	for _, u := range [...]uint64{uint64(r.Shard), uint64(r.Pos.Epoch), r.Pos.Index, uint64(r.Pos.Epoch - r.PrevEpoch), r.Pos.Index - r.Commit} {
		b = binary.AppendUvarint(b, u)
	}
	b = append(b, r.Data...)
	body := b[start+frameHeader:]
	binary.LittleEndian.PutUint32(b[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+4:], wire.Checksum(body))
	return b
}

// recordSize returns the length, header included, that the record at the start of b claims.
func recordSize(b []byte) int64 {
	if len(b) < frameHeader {
		return frameHeader
	}
	return frameHeader + int64(binary.LittleEndian.Uint32(b))
}

// maybeRecord decodes the record that b begins with. Its Data points into b.
func maybeRecord(b []byte) (Record, bool) {
	size := recordSize(b)
	if size > int64(len(b)) || wire.Checksum(b[frameHeader:size]) != binary.LittleEndian.Uint32(b[4:]) {
		return Record{}, false
	}
	r := wire.NewReader(b[frameHeader:size])
	shard := r.Uvarint()
	epoch := r.Uvarint()
	index := r.Uvarint()
	epochGap := r.Uvarint()
	commitGap := r.Uvarint()
	if r.Err() != nil || max(shard, epoch) > math.MaxUint32 || index == 0 || epochGap > epoch || commitGap > index {
		return Record{}, false
	}
	return Record{
		Shard: cluster.ShardID(shard), Pos: cluster.Position{Epoch: uint32(epoch), Index: index},
		PrevEpoch: uint32(epoch - epochGap), Commit: index - commitGap, Data: r.Take(r.Len()),
	}, true
}

// written returns the length of a segment without the zeros at its end.
func written(b []byte) int {
	for len(b) >= 8 && binary.LittleEndian.Uint64(b[len(b)-8:]) == 0 {
		b = b[:len(b)-8]
	}
	return len(bytes.TrimRight(b, "\x00"))
}

// scan visits the records of each whole group in a segment that begins at offset start of the log. It returns where the
// last whole group ends, and whether anything before that is damaged.
func scan(b []byte, start int64, visit func(r *Record, offset int64)) (end int, damaged bool) {
	var records []Record
	var offsets []int64
	end = min(segmentHeader, len(b))
	for i, limit := end, written(b); i < limit; {
		body, ok := maybeGroup(b[i:], start+int64(i))
		if !ok {
			i++
			continue
		}
		group := i
		i += frameHeader + len(body)
		records, offsets = records[:0], offsets[:0]
		for ok && len(body) > 0 {
			var r Record
			if r, ok = maybeRecord(body); ok {
				records, offsets = append(records, r), append(offsets, start+int64(i-len(body)))
				body = body[recordSize(body):]
			}
		}
		if !ok {
			continue
		}
		for k := range records {
			visit(&records[k], offsets[k])
		}
		end, damaged = i, damaged || group != end
	}
	return end, damaged
}
