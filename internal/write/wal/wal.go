// Package wal is the write-ahead log that all of a node's shards share, so that one write and one fsync serve them all.
//
// When Append returns nil its records are durable; after a crash they are all there or, if it had not returned, perhaps
// none. A record replaces those of its shard from its index on. Open removes a torn tail and reports any other damage,
// and Read never returns a record that fails its checksum. The caller keeps the log small by checkpointing the shards
// that Backlog shows to be behind and then calling Trim. All methods are safe for concurrent use.
// docs/internals/formats/wal.md gives the layout.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/wire"
)

const (
	suffix       = ".wal"
	segmentAge   = 30 * time.Second // after which the next group starts a new segment
	maxKeptBytes = 4 << 20          // of the encoding buffer, between appends
)

// Options configures a Log.
type Options struct {
	SegmentBytes int64                // a segment ends with the group that passes this size; default 16 MiB
	Sync         func(*os.File) error // default fileutil.Fdatasync
	Now          func() time.Time     // default time.Now
	// Alone reports whether the log is the only copy of its entries; by default it is not. New segments are then
	// mirrored. Open fails on damage that it cannot mend in a log that has mirrors.
	Alone func() bool
	// Replicated says that peers are known to have every entry by now, so damage that no mirror mends does not stop Open.
	Replicated bool
	// Visit is given every record that Open finds, oldest first, and says whether to keep it. The record is only valid
	// during the call.
	Visit func(*Record) bool
}

// Log is an open log. An offset is a place in the concatenation of all the segments that it has ever had.
type Log struct {
	dir      string
	opts     Options
	damaged  bool
	mirrored bool // Open found mirrors

	writing    sync.Mutex // held to change the files; taken before mu
	active     *segment   // the last segment, unless it is sealed
	ragged     bool       // a failed append may have left bytes after the end of active
	buf        []byte
	offsets    []int64
	blank      *os.File // for the next segment, or nil
	blankBytes int64    // of the one that Trim is to make, or 0

	mu       sync.RWMutex
	segments []*segment
	end      int64
	shards   map[cluster.ShardID]*index
}

type segment struct {
	file       *os.File
	mirror     *os.File // nil unless this process has written one
	start, end int64
	born       time.Time // or when it was found
	mapped     []byte    // all of it, during Mapped
}

// Open reads the log in dir, which it creates if need be.
func Open(dir string, opts Options) (*Log, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, 16<<20)
	if opts.Sync == nil {
		opts.Sync = fileutil.Fdatasync
	}
	if opts.Now == nil {
		opts.Now = time.Now
	}
	if opts.Alone == nil {
		opts.Alone = func() bool { return false }
	}
	l := &Log{dir: dir, opts: opts, shards: map[cluster.ShardID]*index{}}
	if err := l.load(); err != nil {
		l.Close()
		return nil, fmt.Errorf("open the write-ahead log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) path(start int64) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016x%s", start, suffix))
}

// Damaged reports whether Open found that records other than the last group have been lost.
func (l *Log) Damaged() bool { return l.damaged }

func (l *Log) note(r *Record, offset int64) {
	x := l.shards[r.Shard]
	if x == nil {
		x = &index{}
		l.shards[r.Shard] = x
	}
	x.put(r.Pos.Index, offset)
}

// Append writes records durably. After an error none of them is in the log, and Append may be called again.
func (l *Log) Append(records []Record) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.appendLocked(records)
}

func (l *Log) appendLocked(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	if err := l.prepareLocked(); err != nil {
		return fmt.Errorf("start a segment of the write-ahead log: %w", err)
	}
	seg, b := l.active, l.buf[:0]
	if seg.end == seg.start {
		b = appendSegmentHeader(b)
	}
	b, l.offsets = appendGroup(b, l.offsets[:0], seg.end+int64(len(b)), records)
	l.buf = nil
	if cap(b) <= maxKeptBytes {
		l.buf = wire.Reuse(b)
	}
	// A failed fsync may drop the pages that it could not write, so a retry always writes them again.
	err := seg.onBoth(func(f *os.File) error {
		if _, err := f.WriteAt(b, seg.end-seg.start); err != nil {
			return err
		}
		return l.opts.Sync(f)
	})
	if err != nil {
		l.ragged = true
		return fmt.Errorf("append to the write-ahead log: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	seg.end += int64(len(b))
	l.end = seg.end
	for from := 0; from < len(records); from += warmRun {
		some := records[from:min(from+warmRun, len(records))]
		l.warm(some)
		for i := range some {
			l.note(&some[i], l.offsets[from+i])
		}
	}
	return nil
}

const warmRun = 64

// warm brings the ends of the indexes of up to warmRun records into the cache. Each loop takes one step, so that its misses overlap.
func (l *Log) warm(records []Record) {
	var (
		indexes [warmRun]*index
		lines   [warmRun]uintptr
	)
	for i := range records {
		indexes[i] = l.shards[records[i].Shard]
		lines[i] = uintptr(unsafe.Pointer(indexes[i]))
	}
	lane.Prefetch(lines[:len(records)])
	for i, x := range indexes[:len(records)] {
		if x != nil && len(x.runs) > 0 {
			lines[i] = uintptr(unsafe.Pointer(&x.runs[len(x.runs)-1]))
		}
	}
	lane.Prefetch(lines[:len(records)])
}

// prepareLocked makes l.active a segment that ends cleanly and has room.
func (l *Log) prepareLocked() error {
	seg := l.active
	if l.ragged {
		if err := seg.onBoth(func(f *os.File) error { return errors.Join(f.Truncate(seg.end-seg.start), l.opts.Sync(f)) }); err != nil {
			return err
		}
		l.ragged = false
	}
	l.maybeSealLocked()
	if l.active != nil {
		return nil
	}
	f, err := l.createLocked(l.path(l.end))
	if err != nil {
		return err
	}
	var mirror *os.File
	if err = wire.SyncDir(l.dir); err == nil && l.opts.Alone() {
		mirror, err = l.createMirror(l.end)
	}
	if err != nil {
		f.Close()
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active = &segment{file: f, mirror: mirror, start: l.end, end: l.end, born: l.opts.Now()}
	l.segments = append(l.segments, l.active)
	return nil
}

// maybeSealLocked ends the active segment if it is full or old.
func (l *Log) maybeSealLocked() {
	seg := l.active
	if seg != nil && !l.ragged && seg.end > seg.start &&
		(seg.end-seg.start >= l.opts.SegmentBytes || l.opts.Now().Sub(seg.born) >= segmentAge) {
		l.active, l.blankBytes = nil, l.blankFor(seg.end-seg.start)
	}
}

// Size returns the bytes in the log's files.
func (l *Log) Size() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0
	}
	return l.end - l.segments[0].start
}

// segmentAt needs mu.
func (l *Log) segmentAt(offset int64) *segment {
	i, _ := slices.BinarySearchFunc(l.segments, offset, func(s *segment, offset int64) int { return cmp.Compare(s.end-1, offset) })
	return l.segments[i]
}

// Close closes the files. No other call may be in progress.
func (l *Log) Close() error {
	var err error
	if l.blank != nil {
		err = errors.Join(l.blank.Close(), os.Remove(l.blankPath()))
	}
	for _, seg := range l.segments {
		err = errors.Join(err, seg.onBoth((*os.File).Close))
	}
	return err
}
