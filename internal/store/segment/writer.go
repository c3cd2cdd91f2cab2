package segment

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"slices"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// flushSize is how much a Writer gathers for one write.
const flushSize = 64 << 10

// Writer streams one segment. Its first error sticks, and Finish returns it.
type Writer struct {
	slice    block.Samples // scratch
	out      io.Writer
	err      error
	buf      []byte
	flushed  int64
	checksum uint32

	record         block.Writer
	strip          stripWriter
	source         []entry // of the source in hand, in any order
	sorter         sourceSorter
	records, pages []byte // table entries
	span, retired  Range
	samples        int64
	dense, repacks bool
	filtersRecords bool
	parts          *partWriter   // nil unless the samples are for a bucket
	totals         *totalsWriter // nil until there is a row
	sections       []byte        // beyond those of every segment
}

// entry says where a series' record or strip lies.
type entry struct {
	key Key
	at  int64
}

// NewWriter writes to out. Series must come in the order of their Key.Source, and each only once.
func NewWriter(out io.Writer) *Writer {
	buf := append(make([]byte, 0, flushSize+flushSize/4), magic...)
	return &Writer{out: out, buf: append(buf, version), span: NoTimes(), retired: NoTimes()}
}

// Expect makes room for the table of so many series.
func (w *Writer) Expect(series int) {
	w.records = slices.Grow(w.records, series*entrySize)
}

// makeDense makes the file Dense. Unless repack is set, what is copied into it must be so already.
func (w *Writer) makeDense(repack bool) {
	w.dense = true
	w.repacks = repack
	w.strip.packer.Dense = true
	w.record.MakeDense(repack)
}

// Add writes the samples of one series, if there are any.
func (w *Writer) Add(k Key, s *block.Samples) {
	w.record.Add(s)
	w.endRecord(k)
}

// AddFrom is Add for the samples that load gives in [mint, maxt], however many histograms those are.
func (w *Writer) AddFrom(k Key, mint, maxt int64, load block.Loader) error {
	err := load.InSlices(mint, maxt, &w.slice, func(s *block.Samples) error {
		w.record.Add(s)
		return nil
	})
	w.endRecord(k)
	return err
}

func (w *Writer) endRecord(k Key) {
	if w.record.Empty() {
		return
	}
	w.span.widen(w.record.MinT, w.record.MaxT)
	w.samples += int64(w.record.Samples)
	at := w.finishInHand(k, nil)
	w.list(k, at)
	w.endPartIfFull()
}

// finishInHand writes the record in hand, or with keys the strip, and returns its offset. k is any of its series.
func (w *Writer) finishInHand(k Key, keys []byte) (at int64) {
	totalled := w.wantsTotals()
	if totalled {
		w.totalInHand(k, keys)
	}
	if keys == nil {
		w.buf, at = w.record.Finish(w.buf, w.flushed, k.seed())
	} else {
		w.buf, at = w.record.FinishStrip(w.buf, w.flushed, sourceSeed(k.Source()), keys)
	}
	if totalled {
		w.listTotals(k, at)
	}
	return at
}

// list enters a series in the table.
func (w *Writer) list(k Key, at int64) {
	if len(w.source) > 0 && w.source[0].key.Source() != k.Source() {
		w.endSource()
	}
	w.source = append(w.source, entry{k, at})
	if len(w.buf) >= flushSize {
		w.flush()
	}
}

func (w *Writer) endSource() {
	last, isFirst := Key{}, len(w.records) == 0
	if !isFirst {
		last = readKey(w.records[len(w.records)-entrySize:])
	}
	for _, e := range w.sorter.sort(w.source) {
		if !isFirst && !last.less(e.key) && w.err == nil {
			w.err = errors.New("the series of a segment are out of order")
		}
		w.records = w.appendOffset(e.key.append(w.records), e.at)
		last = e.key
		isFirst = false
	}
	w.source = w.source[:0]
}

func (w *Writer) size() int64 { return w.flushed + int64(len(w.buf)) }

func (w *Writer) appendOffset(dst []byte, at int64) []byte {
	if at > math.MaxUint32 && w.err == nil {
		w.err = errors.New("segment is larger than 4 GiB")
	}
	return binary.LittleEndian.AppendUint32(dst, uint32(at))
}

func (w *Writer) alignToCacheLine() { w.buf = append(w.buf, make([]byte, -w.size()&(cacheLine-1))...) }

// write takes any number of bytes. Linux keeps a file in pieces as large as its writes were, up to 2 MiB, and one look-up then
// holds a whole piece in memory.
func (w *Writer) write(p []byte) {
	for piece := range slices.Chunk(p, flushSize/4) {
		w.buf = append(w.buf, piece...)
		if len(w.buf) >= flushSize {
			w.flush()
		}
	}
}

func (w *Writer) flush() {
	if w.err == nil {
		_, w.err = w.out.Write(w.buf)
	}
	if w.parts != nil {
		w.parts.checksum = extendChecksum(w.parts.checksum, w.buf)
	}
	w.checksum, w.flushed, w.buf = extendChecksum(w.checksum, w.buf), w.flushed+int64(len(w.buf)), w.buf[:0]
}

// Finish writes the catalog of the given series, which it reorders, and ends the file.
func (w *Writer) Finish(retired []Entry) error { return w.finish(sortedSource(retired)) }

// FinishInOrder is Finish for series in the order of CompareInCatalog. It needs only a few entries at a time.
func (w *Writer) FinishInOrder(retired int, keyAt func(int) Key, entryAt func(int) Entry) error {
	return w.finish(sourceInOrder(retired, keyAt, entryAt))
}

func (w *Writer) finish(retired catalogSource) (err error) {
	defer (*Segment)(nil).guard(debug.SetPanicOnFault(true), &err)
	defer runtime.KeepAlive(retired.addTo) // It has the segments whose texts it has lent.
	w.endSource()
	w.addTotals(w.totals.section())
	ofCatalog, err := w.addCatalog(retired)
	if err != nil {
		return err
	}
	if w.filtersRecords {
		w.sections = recordFilterField.AppendBytes(w.sections, w.addRecordFilter())
	}
	fences := w.addFences()
	var footer []byte
	for _, field := range []int64{w.span.MinT, w.span.MaxT, w.retired.MinT, w.retired.MaxT, w.samples} {
		footer = binary.LittleEndian.AppendUint64(footer, uint64(field))
	}
	footer = w.appendOffset(footer, w.size())
	for _, entries := range [][]byte{w.records, w.pages} {
		w.addTable(entries)
		footer = binary.LittleEndian.AppendUint32(footer, uint32(len(entries)/entrySize))
	}
	sections := w.sections
	if w.dense {
		sections = denseField.AppendUint(sections, 1)
	}
	sections = append(sections, ofCatalog...)
	sections = fencesField.AppendUint(sections, uint64(fences))
	w.buf = append(w.buf, sections...)
	sum := wire.Checksum(append([]byte(magic), version)) ^ wire.Checksum(sections) ^ wire.Checksum(footer)
	w.buf = binary.LittleEndian.AppendUint32(append(w.buf, footer...), sum)
	w.buf = binary.LittleEndian.AppendUint32(w.buf, extendChecksum(w.checksum, w.buf))
	w.flush()
	return w.err
}
