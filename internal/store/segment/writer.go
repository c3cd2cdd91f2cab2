package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"runtime"
	"runtime/debug"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/yield"
)

// flushSize is how much a Writer gathers for one write.
const flushSize = 64 << 10

// NoTimes returns the empty range.
func NoTimes() Range { return Range{math.MaxInt64, math.MinInt64} }

// Writer streams one segment. Its first error sticks, and Finish returns it.
type Writer struct {
	slice    block.Samples // scratch
	out      io.Writer
	err      error
	buf      []byte
	flushed  int64
	checksum uint32

	record         block.Writer
	records, pages []byte // table entries
	span, retired  Range
	samples        int64
}

// NewWriter writes to out.
func NewWriter(out io.Writer) *Writer {
	buf := append(make([]byte, 0, flushSize+flushSize/4), magic...)
	return &Writer{out: out, buf: append(buf, version), span: NoTimes(), retired: NoTimes()}
}

// Add writes the samples of one series, if there are any. Keys must ascend.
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
	var at int64
	w.buf, at = w.record.Finish(w.buf, w.flushed, k.seed())
	w.records = w.appendOffset(k.append(w.records), at)
	if len(w.buf) >= flushSize {
		w.flush()
	}
}

func (w *Writer) size() int64 { return w.flushed + int64(len(w.buf)) }

func (w *Writer) appendOffset(dst []byte, at int64) []byte {
	if at > math.MaxUint32 && w.err == nil {
		w.err = errors.New("segment is larger than 4 GiB")
	}
	return binary.LittleEndian.AppendUint32(dst, uint32(at))
}

func (w *Writer) flush() {
	if w.err == nil {
		_, w.err = w.out.Write(w.buf)
	}
	w.checksum, w.flushed, w.buf = extendChecksum(w.checksum, w.buf), w.flushed+int64(len(w.buf)), w.buf[:0]
}

// Finish writes the catalog of the given series, which it reorders, and ends the file.
func (w *Writer) Finish(retired []Entry) error {
	w.addCatalog(retired)
	var footer []byte
	for _, field := range []int64{w.span.MinT, w.span.MaxT, w.retired.MinT, w.retired.MaxT, w.samples} {
		footer = binary.LittleEndian.AppendUint64(footer, uint64(field))
	}
	footer = w.appendOffset(footer, w.size())
	for _, entries := range [][]byte{w.records, w.pages} {
		w.buf = appendTable(w.buf, entries)
		footer = binary.LittleEndian.AppendUint32(footer, uint32(len(entries)/entrySize))
	}
	sum := wire.Checksum(append([]byte(magic), version)) ^ wire.Checksum(footer)
	w.buf = binary.LittleEndian.AppendUint32(append(w.buf, footer...), sum)
	w.buf = binary.LittleEndian.AppendUint32(w.buf, extendChecksum(w.checksum, w.buf))
	w.flush()
	return w.err
}

// Merge writes one segment that holds all of the inputs' samples and retired series from floor on.
func Merge(ctx context.Context, out io.Writer, inputs []*Segment, floor int64) (err error) {
	defer inputs[0].guard(debug.SetPanicOnFault(true), &err)
	defer runtime.KeepAlive(inputs)
	w := NewWriter(out)
	if err := w.mergeRecords(ctx, inputs, floor); err != nil {
		return err
	}
	var retired []Entry
	at := map[Key]int{}
	for _, s := range inputs {
		err := s.Select(nil, floor, math.MaxInt64, func(e Entry) {
			if i, seen := at[e.Key]; seen {
				retired[i].widen(e.MinT, e.MaxT)
				retired[i].Note = max(retired[i].Note, e.Note)
			} else {
				at[e.Key], retired = len(retired), append(retired, e)
			}
		})
		if err != nil {
			return err
		}
	}
	return w.Finish(retired)
}

func (w *Writer) mergeRecords(ctx context.Context, inputs []*Segment, floor int64) error {
	for _, s := range inputs {
		if err := s.records.verify(0, s.records.len()); err != nil {
			return err
		}
	}
	next, records := make([]int, len(inputs)), make([]block.Record, len(inputs))
	var clock yield.Clock
	for done := 0; w.err == nil && ctx.Err() == nil; done++ {
		if done%8 == 0 {
			clock.Tick()
		}
		k, more := leastKey(inputs, next)
		if !more {
			return nil
		}
		n := 0
		for i, s := range inputs {
			if next[i] < s.records.len() && s.records.key(next[i]) == k {
				if err := records[n].Open(s.data, s.records.offset(next[i]), k.seed()); err != nil {
					return err
				}
				next[i], n = next[i]+1, n+1
			}
		}
		if err := w.record.Merge(records[:n], floor); err != nil {
			return err
		}
		w.endRecord(k)
	}
	return errors.Join(w.err, ctx.Err())
}

func leastKey(inputs []*Segment, next []int) (least Key, found bool) {
	for i, s := range inputs {
		if next[i] < s.records.len() {
			if k := s.records.key(next[i]); !found || k.Compare(least) < 0 {
				least, found = k, true
			}
		}
	}
	return least, found
}
