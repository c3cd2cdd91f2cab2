package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/wire"
)

// maxShared bounds the bytes of timelines that a Writer remembers. Series of one scrape are neighbours in a file, so
// little is lost by forgetting.
const maxShared = 256 << 10

// Writer builds the records and strips of one file, one after another. The zero value is ready.
type Writer struct {
	MinT, MaxT int64 // of the record so far, unless it is Empty
	Samples    int   // or for a strip, rows
	blockCount int
	repacks    bool // Merge copies no floats

	spans, times      []byte // of the timeline
	directory, bodies []byte

	timelines   map[string]int64 // the offsets of recent ones
	sharedBytes int
	packed      []packedTimes // of the last series' blocks
	last        []byte        // the last record's timeline
	lastAt      int64

	// Scratch.
	body, summary []byte
	values        FloatPacker
	blocks        []Block
	pending       Samples
	memo          Memo
}

// packedTimes is the times of a block, and their column.
type packedTimes struct {
	times    []int64
	column   []byte
	checksum uint32
}

// MakeDense makes the records smaller, and slower to read. With repack, Merge does that to every block of floats and every table.
func (w *Writer) MakeDense(repack bool) {
	w.values.Dense = true
	w.repacks = repack
}

// Empty reports whether the record has no sample yet.
func (w *Writer) Empty() bool { return w.Samples == 0 }

// Finish appends the record to dst, after its timeline unless the file has that already, and starts the next. offset is
// where dst begins in the file, and at is where the record does. seed ties the record to its series.
func (w *Writer) Finish(dst []byte, offset int64, seed uint32) (_ []byte, at int64) {
	return w.finish(dst, offset, seed, nil)
}

// finish ends a record, or with keys a strip.
func (w *Writer) finish(dst []byte, offset int64, seed uint32, keys []byte) (_ []byte, at int64) {
	start := len(dst)
	dst = append(wire.AppendBytes(dst, w.spans), w.times...)
	timeline, shared := w.lastAt, bytes.Equal(w.last, dst[start:])
	if !shared {
		w.last = append(w.last[:0], dst[start:]...)
		timeline, shared = w.timelines[string(w.last)]
	}
	if shared {
		dst = dst[:start]
	} else {
		timeline = offset + int64(start)
		w.share(dst[start:], timeline)
	}
	at = offset + int64(len(dst))
	w.lastAt = timeline
	dst = w.appendAfterTimeline(dst, at-timeline, seed, keys)
	w.MaxT = 0
	w.Samples = 0
	w.blockCount = 0
	w.spans = w.spans[:0]
	w.times = w.times[:0]
	w.directory = w.directory[:0]
	w.bodies = w.bodies[:0]
	return dst, at
}

// appendAfterTimeline appends the record or strip, whose timeline begins so many bytes before it.
func (w *Writer) appendAfterTimeline(dst []byte, back int64, seed uint32, keys []byte) []byte {
	w.body = binary.AppendUvarint(w.body[:0], uint64(back))
	if keys != nil {
		w.body = wire.AppendBytes(w.body, keys)
	}
	w.body = append(w.body, w.directory...)
	dst = binary.LittleEndian.AppendUint32(dst, wire.Checksum(w.spans)^wire.Checksum(w.body)^seed)
	if keys != nil {
		dst = append(dst, stripMark)
	}
	return append(wire.AppendBytes(dst, w.body), w.bodies...)
}

// AppendCopy appends the record so far, or with keys the strip, so that it can be read with no other bytes of the file. It returns
// where that is to be opened.
func (w *Writer) AppendCopy(dst []byte, seed uint32, keys []byte) (_ []byte, at int) {
	dst = append(dst, 0) // Readers take offset 0 for no timeline.
	timeline := len(dst)
	dst = append(wire.AppendBytes(dst, w.spans), w.times...)
	at = len(dst)
	return w.appendAfterTimeline(dst, int64(at-timeline), seed, keys), at
}

// Blocks counts the blocks of the record so far, or the tiles of the strip.
func (w *Writer) Blocks() int { return w.blockCount }

// TimelineBytes returns the length of the last record's timeline.
func (w *Writer) TimelineBytes() int { return len(w.last) }

// ForgetTimelines makes later records independent of all that has been written.
func (w *Writer) ForgetTimelines() {
	w.timelines = nil
	w.last = w.last[:0]
}

func (w *Writer) share(timeline []byte, at int64) {
	w.sharedBytes += len(timeline)
	if w.timelines == nil || w.sharedBytes > maxShared {
		w.timelines = map[string]int64{}
		w.sharedBytes = len(timeline)
	}
	w.timelines[string(timeline)] = at
}

// packTimes returns the column of the next block's times. It packs them only if the series before had others there.
func (w *Writer) packTimes(ts []int64) *packedTimes {
	i := min(w.blockCount, SliceLen/MaxSamples) // Later blocks share a place, or all of a long series' times would be kept.
	if i >= len(w.packed) {
		w.packed = append(w.packed, make([]packedTimes, i+1-len(w.packed))...)
	}
	last := &w.packed[i]
	if !slices.Equal(last.times, ts) {
		last.times, last.column = append(last.times[:0], ts...), w.values.appendTimes(last.column[:0], ts)
		last.checksum = wire.Checksum(last.column)
	}
	return last
}

// Add packs samples that are later than those added so far.
func (w *Writer) Add(s *Samples) {
	if len(s.H) == 0 {
		w.addFloats(s.T, s.V)
		return
	}
	var odd Histograms // those that suit no table
	flush := func() {
		for _, b := range odd.blocks {
			b.checksum = b.sum()
			w.put(&b)
		}
		odd = Histograms{}
	}
	for from, to := 0, 0; from < len(s.T); from = to {
		if s.H[from] == nil {
			for to < len(s.T) && s.H[to] == nil {
				to++
			}
			flush()
			w.addFloats(s.T[from:to], s.V[from:to])
		} else {
			to += tableLen(s.H[from:])
			if to-from >= minTable {
				flush()
				for at, n := range Cuts(to - from) {
					w.addTable(s.T[from+at:][:n], s.H[from+at:][:n])
				}
			} else {
				for i := from; i < to; i++ {
					odd.add(s.T[i], s.H[i])
				}
			}
		}
	}
	flush()
}

// Cuts cuts samples into the fewest blocks, of equal length. It gives the start and the length of each.
func Cuts(samples int) iter.Seq2[int, int] {
	return func(yield func(at, n int) bool) {
		for at, left := 0, (samples+MaxSamples-1)/MaxSamples; left > 0; left-- {
			n := (samples - at) / left
			if !yield(at, n) {
				return
			}
			at += n
		}
	}
}

func (w *Writer) addFloats(ts []int64, vs []float64) {
	for at, n := range Cuts(len(ts)) {
		ts, vs := ts[at:], vs[at:]
		b, values := Block{MinT: ts[0], MaxT: ts[n-1], Count: n}, vs[:n]
		endsStale := n > 1 && value.IsStaleNaN(vs[n-1])
		if endsStale {
			values = values[:n-1]
		}
		w.values.Scan(values)
		var form Form
		w.body, form = w.values.AppendBody(w.body[:0])
		b.kind, b.flags = form.split()
		times := w.packTimes(ts[:n])
		b.times, b.body, b.checksum = times.column, w.body, times.checksum^wire.Checksum(w.body)
		if endsStale {
			b.flags |= flagEndsStale
		} else {
			w.summary = w.values.AppendSummary(w.summary[:0])
			b.summary = w.summary
		}
		w.put(&b)
	}
}

func (w *Writer) put(b *Block) {
	w.putSpan(b.MinT, b.MaxT, b.Count, b.times)
	d := binary.LittleEndian.AppendUint32(append(w.directory, b.kind|b.flags), b.checksum)
	d = append(binary.AppendUvarint(d, uint64(len(b.body))), byte(len(b.summary)))
	w.directory = append(d, b.summary...)
	w.bodies = append(w.bodies, b.body...)
}

// putSpan adds a block's times to the timeline.
func (w *Writer) putSpan(minT, maxT int64, count int, times []byte) {
	if w.Empty() {
		w.MinT = minT
	}
	w.spans = binary.AppendVarint(w.spans, minT-w.MaxT)
	w.spans = binary.AppendUvarint(w.spans, uint64(maxT-minT))
	w.spans = binary.AppendUvarint(append(w.spans, byte(count-1)), uint64(len(times)))
	w.times = append(w.times, times...)
	w.MaxT = maxT
	w.Samples += count
	w.blockCount++
}

// Merge adds the samples at or after floor from several records of one series. It copies the blocks that are half
// full and overlap no other, and packs the rest again.
func (w *Writer) Merge(records []Record, floor int64) error {
	w.blocks = w.blocks[:0]
	for i := range records {
		r := &records[i]
		for r.next() {
			if r.block.MaxT >= floor {
				w.blocks = append(w.blocks, r.block)
			}
		}
		if err := r.directory.Err(); err != nil {
			return err
		}
	}
	slices.SortFunc(w.blocks, func(a, b Block) int { return cmp.Compare(a.MinT, b.MinT) })

	const mostPending = 256 * MaxSamples
	pending := &w.pending
	held := 0 // bytes of histograms, since pending was last cut
	pending.Memo = &w.memo
	pending.Admit = func(bytes int) bool { held += bytes; return true }
	pending.Reset()
	for i := range w.blocks {
		if held > SliceBytes || len(pending.T) > mostPending {
			w.addBefore(pending, w.blocks[i].MinT)
			held = 0
		}
		b, split := &w.blocks[i], len(pending.T)
		alone := (split == 0 || pending.T[split-1] < b.MinT) && (i+1 == len(w.blocks) || b.MaxT < w.blocks[i+1].MinT)
		repack := w.repacks && (b.kind <= kindBits || b.kind == kindTable)
		if alone && b.MinT >= floor && b.halfFull() && !repack {
			w.Add(pending)
			pending.Reset()
			if err := b.verify(); err != nil {
				return err
			}
			w.put(b)
			continue
		}
		if err := b.load(floor, math.MaxInt64, pending); err != nil {
			return err
		}
		pending.settle(split)
	}
	w.Add(pending)
	return nil
}

// addBefore adds the samples before t, and removes them from s.
func (w *Writer) addBefore(s *Samples, t int64) {
	n, _ := slices.BinarySearch(s.T, t)
	s.padH()
	w.Add(&Samples{T: s.T[:n], V: s.V[:n], H: s.H[:n]})
	s.T, s.V, s.H, s.Rising = slices.Delete(s.T, 0, n), slices.Delete(s.V, 0, n), slices.Delete(s.H, 0, n), 0
}

// halfFull leaves out a block of floats with no flags, which may be of the format before there were any.
func (b *Block) halfFull() bool {
	return (b.Count >= MaxSamples/2 && (b.flags != 0 || b.kind == kindTable)) || (b.kind > kindBits && b.kind < kindTable && b.Count >= maxHistograms*3/4)
}
