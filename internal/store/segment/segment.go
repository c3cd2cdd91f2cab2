// Package segment reads and writes the store's immutable files.
//
// A segment holds each series' samples, in a strip with its siblings' or in a record of its own, and a catalog with the
// labels of series that have retired. It is read in place through a memory mapping, and costs no heap however much it holds. Each read checks the checksums
// of the bytes that it depends on, so damage gives block.ErrCorrupt and never a wrong or missing sample. A mapping
// lasts until its Segment is garbage: readers need no lock, and may go on after the file is deleted.
// docs/internals/formats/segment.md gives the layout.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/yield"
)

const (
	magic      = "TMSEG"
	version    = 7
	oldest     = 5 // Version 6 has no strips, and in version 5 no block has a flag or is a table.
	headerSize = len(magic) + 1
	footerSize = 5*8 + 5*4
)

// Segment is one open file. It is safe for concurrent use.
type Segment struct {
	Range          // of the samples
	Retired  Range // of the lives of the series in the catalog
	Samples  int64
	Checksum uint32 // of the whole file
	Dense    bool   // its samples were packed to be small, not quick to read

	data               []byte
	records, pages     table
	hasCompressedPages bool
	catalogBytes       int64 // about
	labels             labelIndex
	recordFilter       filter                   // or nil
	keys               atomic.Pointer[keyIndex] // nil if the file has none, until one is needed
	totals             totalsSection
	remote             *remote  // nil unless it is a stub
	sourcePages        sync.Map // by metric: what pagesBySource has returned
}

// Open maps a file and checks its footer.
func Open(path string) (*Segment, error) {
	f, size, err := openFile(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	s := &Segment{data: data}
	runtime.AddCleanup(s, func(data []byte) { _ = unix.Munmap(data) }, data) // fails only for what is not mapped
	if err := s.readFooter(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func openFile(path string) (*os.File, int64, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() < int64(headerSize+footerSize)) {
		return nil, 0, fmt.Errorf("%w: %s is missing or cut short", block.ErrCorrupt, path)
	}
	if err != nil {
		return nil, 0, err
	}
	f, err := os.Open(path)
	return f, info.Size(), err
}

// FromBytes opens a segment that is in memory.
func FromBytes(data []byte) (*Segment, error) {
	if len(data) < headerSize+footerSize {
		return nil, block.ErrCorrupt
	}
	s := &Segment{data: data}
	return s, s.readFooter()
}

func (s *Segment) readFooter() (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	header, footer := s.data[:headerSize], s.data[len(s.data)-footerSize:]
	in := block.NewInput(footer)
	for _, field := range []*int64{&s.MinT, &s.MaxT, &s.Retired.MinT, &s.Retired.MaxT, &s.Samples} {
		*field = int64(in.Uint64())
	}
	tablesAt := in.Uint32()
	records := in.Uint32()
	pages := in.Uint32()
	sum := in.Uint32()
	s.Checksum = in.Uint32()

	in = block.NewInput(s.data[:len(s.data)-footerSize])
	in.Take(int(tablesAt))
	s.records = readTable(&in, records)
	s.pages = readTable(&in, pages)
	sections := in.Take(in.Len())
	whole := sum == wire.Checksum(header)^wire.Checksum(sections)^wire.Checksum(footer[:footerSize-8])
	if in.Err() != nil || !whole || string(header[:len(magic)]) != magic {
		return block.ErrCorrupt
	}
	if got := header[len(magic)]; got < oldest || got > version {
		return fmt.Errorf("%w %d (this release reads %d to %d)", wire.ErrVersion, got, oldest, version)
	}
	if n := s.pages.len(); n > 1 { // The pages are neighbours. Damage to their offsets only spoils this estimate.
		s.catalogBytes = int64(min(max(s.pages.offset(n-1)-s.pages.offset(0), 0), len(s.data)))
	}
	return s.readSections(sections)
}

// The sections of a segment.
const (
	denseField      wire.Field = 1001 // is set in a file that is Dense
	labelIndexField wire.Field = 1002
)

// readSections goes through the fields between the tables and the footer. A later release says there what else the file holds,
// such as the labels of all series.
func (s *Segment) readSections(sections []byte) error {
	r := wire.NewReader(sections)
	for f := range r.Fields() {
		switch f {
		case denseField:
			s.Dense = r.Uvarint() != 0
		case remoteField:
			if err := s.openRemote(r.Rest()); err != nil {
				return err
			}
		case digestsField:
			if s.remote == nil {
				return block.ErrCorrupt
			}
			s.remote.digests = r.Rest()
		case totalsField:
			if err := s.openTotals(r.Rest()); err != nil {
				return err
			}
		case fencesField:
			if !s.records.openFences(s.data, r.Uvarint()) {
				return block.ErrCorrupt
			}
		case compressedPagesField:
			s.hasCompressedPages = r.Uvarint() != 0
		case recordFilterField:
			in := block.NewInput(r.Rest())
			if err := s.openRecordFilter(&in); err != nil {
				return err
			}
		case keyIndexField:
			if err := s.openKeyIndex(r.Rest()); err != nil {
				return err
			}
		case labelIndexField:
			if err := s.openLabelIndex(r.Rest()); err != nil {
				return err
			}
		default:
			r.Skip(f)
		}
	}
	if errors.Is(r.Err(), wire.ErrMalformed) {
		return block.ErrCorrupt
	}
	return r.Err()
}

// guard is deferred around every use of the mapping, with the result of debug.SetPanicOnFault(true). It keeps the
// mapping alive, and turns the fault from a bad sector or a truncated file into an error.
func (s *Segment) guard(old bool, err *error) {
	debug.SetPanicOnFault(old)
	if r := recover(); r != nil {
		*err = faultError(r)
	}
	runtime.KeepAlive(s)
}

func faultError(recovered any) error {
	if _, fault := recovered.(interface{ Addr() uintptr }); !fault {
		panic(recovered)
	}
	return fmt.Errorf("%w: a mapped file cannot be read", block.ErrCorrupt)
}

// Size is the length of the file.
func (s *Segment) Size() int64 { return int64(len(s.data)) }

// Series returns how many have samples here.
func (s *Segment) Series() int { return s.records.len() }

// ReadAt reads the file's bytes.
func (s *Segment) ReadAt(p []byte, off int64) (n int, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	return bytes.NewReader(s.data).ReadAt(p, off)
}

type (
	recordVisitor func(r block.Record, in Range) error
	laneVisitor   func(*laneReader) error
)

// withSeries calls one of two functions, with the record of a series or with its lane, if the segment has the series. The lane
// has the tiles that overlap a range.
func (s *Segment) withSeries(k Key, in Range, inRecord recordVisitor, inStrip laneVisitor) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	if s.remote != nil {
		return s.withRemoteSeries(k, in, inRecord, inStrip)
	}
	if in == AllTimes() && s.lacksVariants(k) { // as for a new series. Readers mostly ask for what is there.
		return nil
	}
	i := s.records.search(k)
	if i == s.records.len() || s.records.key(i) != k {
		return s.records.verify(i-1, i)
	}
	return withSeriesAt(s.data, s.records.offset(i), k, in, inRecord, inStrip)
}

func withSeriesAt(data []byte, at int, k Key, in Range, inRecord recordVisitor, inStrip laneVisitor) error {
	if block.IsStrip(data, at) {
		r := laneReaders.Get().(*laneReader)
		defer laneReaders.Put(r)
		if err := r.open(data, at, k, in); err != nil {
			return err
		}
		return inStrip(r)
	}
	var r block.Record
	if err := r.Open(data, at, k.seed()); err != nil {
		return err
	}
	return inRecord(r, in)
}

// Load merges a series' samples in [mint, maxt] into dst.
func (s *Segment) Load(k Key, mint, maxt int64, dst *block.Samples) error {
	return s.withSeries(k, Range{mint, maxt},
		func(r block.Record, in Range) error { return r.Load(in.MinT, in.MaxT, dst) },
		func(r *laneReader) error { return r.load(dst) })
}

// Span widens span to hold all of a series' samples.
func (s *Segment) Span(k Key, span *Range) error {
	if s.remote != nil {
		return s.keptSpan(k, NoTimes(), AllTimes(), span)
	}
	return s.withSeries(k, AllTimes(),
		func(r block.Record, _ Range) error { return r.Span(&span.MinT, &span.MaxT) },
		func(r *laneReader) error { return r.span(span) })
}

// Stats extends st as block.Record.Stats does.
func (s *Segment) Stats(k Key, want block.Want, mint, maxt int64, st *block.Stats, scratch *block.Samples) (bool, error) {
	ok := true
	err := s.withSeries(k, Range{mint, maxt}, func(r block.Record, in Range) (err error) {
		if ok {
			ok, err = r.Stats(want, in.MinT, in.MaxT, st, scratch)
		}
		return err
	}, func(r *laneReader) (err error) {
		if ok {
			ok, err = r.stats(want, st)
		}
		return err
	})
	return ok, err
}

// Verify reads the file at path and checks that it is the whole of s. It calls pace after each read, and stops with
// the error that pace returns.
func (s *Segment) Verify(path string, pace func(bytes int) error) error {
	f, size, err := openFile(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var sum uint32
	buf := make([]byte, min(size, 256<<10))
	for left := size - 4; left > 0; {
		n, err := io.ReadFull(f, buf[:min(left, int64(len(buf)))])
		if err != nil {
			return fmt.Errorf("%w: %w", block.ErrCorrupt, err)
		}
		if err := pace(n); err != nil {
			return err
		}
		sum, left = extendChecksum(sum, buf[:n]), left-int64(n)
	}
	if _, err := io.ReadFull(f, buf[:4]); err != nil || sum != s.Checksum || sum != binary.LittleEndian.Uint32(buf) {
		return fmt.Errorf("%w: %s fails its checksum", block.ErrCorrupt, path)
	}
	return nil
}

// CopyChecked writes the file's bytes, and fails if they are damaged.
func (s *Segment) CopyChecked(out io.Writer) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	var (
		sum   uint32
		clock yield.Clock
	)
	body, end := s.data[:len(s.data)-4], s.data[len(s.data)-4:]
	for chunk := range slices.Chunk(body, flushSize) {
		sum = extendChecksum(sum, chunk)
		if _, err := out.Write(chunk); err != nil {
			return err
		}
		clock.Tick()
	}
	if sum != s.Checksum || sum != binary.LittleEndian.Uint32(end) {
		return fmt.Errorf("%w: the file fails its checksum", block.ErrCorrupt)
	}
	_, err = out.Write(end)
	return err
}

func extendChecksum(sum uint32, p []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), p)
}
