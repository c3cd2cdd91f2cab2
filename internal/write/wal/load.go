package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"harborline.example/tidemark/internal/wire"
)

// sectorBytes is how much a read error is taken to cost.
const sectorBytes = 4096

func (l *Log) load() error {
	if err := errors.Join(os.MkdirAll(l.dir, 0o700), os.RemoveAll(l.blankPath())); err != nil {
		return err
	}
	if err := l.mendAll(); err != nil {
		return err
	}
	starts, err := listSegments(l.dir)
	if err != nil {
		return err
	}
	var readers [readersAtOnce]segmentReader
	for some := range slices.Chunk(starts, len(readers)) {
		var reading sync.WaitGroup
		for i, start := range some {
			reading.Go(func() { readers[i].read(l.path(start), start) })
		}
		reading.Wait()
		for i, start := range some {
			if err := l.loadSegment(start, start == starts[len(starts)-1], &readers[i]); err != nil {
				return fmt.Errorf("segment %s: %w", filepath.Base(l.path(start)), err)
			}
		}
	}
	return errors.Join(wire.SyncDir(l.dir), wire.SyncDir(filepath.Dir(l.dir)))
}

func listSegments(dir string) (starts []int64, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		name, ok := strings.CutSuffix(e.Name(), suffix)
		if start, err := strconv.ParseUint(name, 16, 62); ok && err == nil {
			starts = append(starts, int64(start))
		}
	}
	return starts, err
}

// readersAtOnce segments are read and checked together.
const readersAtOnce = 4

// segmentReader has what scan has found in a segment.
type segmentReader struct {
	capacity       bytes.Buffer
	data           []byte
	records        []Record
	offsets        []int64
	end            int
	holes, damaged bool
	err            error
}

func (r *segmentReader) read(path string, start int64) {
	r.records = r.records[:0]
	r.offsets = r.offsets[:0]
	r.data, r.holes, r.err = readFile(path, &r.capacity)
	if r.err == nil {
		r.err = checkVersion(r.data)
	}
	if r.err != nil {
		return
	}
	r.end, r.damaged = scan(r.data, start, func(record *Record, offset int64) {
		r.records = append(r.records, *record)
		r.offsets = append(r.offsets, offset)
	})
}

func (l *Log) loadSegment(start int64, last bool, found *segmentReader) error {
	if found.err != nil {
		return found.err
	}
	for i := range found.records {
		r := &found.records[i]
		if l.opts.Visit == nil || l.opts.Visit(r) {
			l.note(r, found.offsets[i])
		}
	}
	b, end := found.data, found.end
	missing := len(l.segments) > 0 && start != l.end
	l.damaged = l.damaged || found.damaged || missing || found.holes || (!last && end < written(b))
	if l.damaged && l.mirrored {
		return l.errLost()
	}
	if last && found.holes { // It may be read again some day, so nothing is cut off.
		end = len(b)
	}
	if last && end <= segmentHeader {
		l.end = start
		return errors.Join(l.removeMirror(start), os.Remove(l.path(start)))
	}
	f, err := os.OpenFile(l.path(start), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.end = start + int64(end)
	l.segments = append(l.segments, &segment{file: f, start: start, end: l.end, born: l.opts.Now()})
	if !last {
		return nil
	}
	// What a killed process wrote may still be only in the page cache, and is about to be counted as durable.
	return errors.Join(l.removeTail(start, end), f.Truncate(int64(end)), l.opts.Sync(f))
}

// removeTail cuts a torn write off a segment's mirror, or it would come back as damage once that is no longer the last.
func (l *Log) removeTail(start int64, end int) error {
	if err := os.Truncate(l.mirrorPath(start), int64(end)); err != nil {
		return unlessMissing(err)
	}
	return wire.SyncDir(l.mirrorPath(start))
}

// readFile reuses memory, since getting that takes longer than filling it.
func readFile(path string, capacity *bytes.Buffer) (b []byte, holes bool, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, false, err
	}
	capacity.Reset()
	capacity.Grow(int(info.Size()))
	b = capacity.AvailableBuffer()[:info.Size()]
	holes, err = readAround(f, b)
	return b, holes, err
}

// readAround fills b, with zeros for the sectors that cannot be read, and reports whether there were any.
func readAround(f io.ReaderAt, b []byte) (holes bool, err error) {
	if _, err := f.ReadAt(b, 0); !wire.IsDamage(err) {
		return false, err
	}
	for at := 0; at < len(b); at += sectorBytes {
		sector := b[at:min(at+sectorBytes, len(b))]
		if _, err := f.ReadAt(sector, int64(at)); wire.IsDamage(err) {
			clear(sector)
			holes = true
		} else if err != nil {
			return holes, err
		}
	}
	return holes, nil
}
