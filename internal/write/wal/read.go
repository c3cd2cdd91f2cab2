package wal

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// ErrGone means that the log does not hold an entry, or holds it damaged.
var ErrGone = errors.New("entry is not in the write-ahead log")

// probe is how much is read on the guess that the record is no longer.
const probe = 1024

// Read gives visit a shard's entries from one index to another, inclusive, until it returns false. A record is only
// valid during the call.
func (l *Log) Read(shard cluster.ShardID, from, to uint64, visit func(*Record) bool) error {
	var buf []byte
	for i := from; i <= to; i++ {
		seg, offset, ok := l.locate(shard, i)
		if !ok {
			return fmt.Errorf("shard %d, index %d: %w", shard, i, ErrGone)
		}
		var err error
		if buf, err = seg.read(buf, offset); err != nil {
			return fmt.Errorf("shard %d, index %d: %w: %w", shard, i, ErrGone, err)
		}
		r, ok := maybeRecord(buf)
		if !ok || r.Shard != shard || r.Pos.Index != i {
			return fmt.Errorf("shard %d, index %d: %w: damage in %s", shard, i, ErrGone, l.path(seg.start))
		}
		if !visit(&r) {
			break
		}
	}
	return nil
}

// locate returns a snapshot of the segment that holds an entry, and the entry's offset.
func (l *Log) locate(shard cluster.ShardID, i uint64) (segment, int64, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	x := l.shards[shard]
	if first, end := x.span(); i < first || i >= end {
		return segment{}, 0, false
	}
	offset := x.offset(i)
	return *l.segmentAt(offset), offset, true
}

// read replaces buf with the record at offset, and perhaps more.
func (s *segment) read(buf []byte, offset int64) ([]byte, error) {
	buf = buf[:0]
	want := int64(probe)
	if s.mapped != nil { // A second read then costs nothing.
		want = frameHeader
	}
	for ; ; want = recordSize(buf) {
		have, size := len(buf), int(min(want, s.end-offset))
		if size <= have {
			return buf, nil
		}
		buf = slices.Grow(buf, size-have)[:size]
		if err := s.readAt(buf[have:], offset-s.start+int64(have)); err != nil {
			return buf, err
		}
	}
}
