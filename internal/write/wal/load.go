package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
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
	// A large node's log takes seconds to read and check, so the segments after the one being loaded are scanned meanwhile.
	ahead := make([]scanned, min(runtime.GOMAXPROCS(0), maxScans))
	begin := func(i int) {
		if s := &ahead[i%len(ahead)]; i < len(starts) {
			s.reading.Go(func() { s.read(l.path(starts[i]), starts[i]) })
		}
	}
	for i := range ahead {
		begin(i)
		defer ahead[i].reading.Wait()
	}
	for i, start := range starts {
		s := &ahead[i%len(ahead)]
		s.reading.Wait()
		if err := l.loadSegment(start, i == len(starts)-1, s); err != nil {
			return fmt.Errorf("segment %s: %w", filepath.Base(l.path(start)), err)
		}
		begin(i + len(ahead))
	}
	return errors.Join(wire.SyncDir(l.dir), wire.SyncDir(filepath.Dir(l.dir)))
}

// maxScans bounds the segments that are in memory at once.
const maxScans = 8

// scanned is a segment that has been read and checked. The next one uses its memory again.
type scanned struct {
	reading  sync.WaitGroup
	capacity bytes.Buffer

	data           []byte
	records        []Record
	offsets        []int64 // parallel to records
	end            int     // as scan gives it
	holes, damaged bool
	err            error
}

func (s *scanned) read(path string, start int64) {
	s.records = s.records[:0]
	s.offsets = s.offsets[:0]
	s.data, s.holes, s.err = readFile(path, &s.capacity)
	if s.err == nil {
		s.err = checkVersion(s.data)
	}
	if s.err != nil {
		return
	}
	s.end, s.damaged = scan(s.data, start, func(r *Record, offset int64) {
		s.records = append(s.records, *r)
		s.offsets = append(s.offsets, offset)
	})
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

func (l *Log) loadSegment(start int64, last bool, s *scanned) error {
	if s.err != nil {
		return s.err
	}
	for i := range s.records {
		if r := &s.records[i]; l.opts.Visit == nil || l.opts.Visit(r) {
			l.note(r, s.offsets[i])
		}
	}
	b, end, holes := s.data, s.end, s.holes
	missing := len(l.segments) > 0 && start != l.end
	l.damaged = l.damaged || s.damaged || missing || holes || (!last && end < written(b))
	if l.damaged && l.mirrored {
		return l.errLost()
	}
	if last && holes { // It may be read again some day, so nothing is cut off.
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
