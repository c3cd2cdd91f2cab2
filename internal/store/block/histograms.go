package block

import (
	"fmt"
	"math"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/native"
)

const (
	// maxHistograms is smaller than MaxSamples because a chunk can only be read from its start.
	maxHistograms = 120
	// maxCells bounds the buckets of all the histograms in a chunk that has more than one.
	maxCells = 1 << 17

	// A chunk pads each histogram to the union of their layouts, and is written again whenever that grows. It ends
	// before it has written maxWaste times the buckets that it was given, with baseCells more for each histogram.
	maxWaste, baseCells = 16, 8

	// An appender takes 16 bytes a bucket, and a histogram at least one in the log. So from this many on, a series'
	// appender is no larger than its share of the log, whose limit is what bounds the memory of new samples.
	worthAppender = 16
)

// Histograms packs native histograms that arrive in time order. The zero value is empty.
type Histograms struct {
	blocks   []Block // the last is open
	chunk    chunkenc.Chunk
	appender chunkenc.Appender // or nil, if it must be made from the chunk
	appended int
	// Numbers of buckets, for the open chunk: in its layout, that it was given, that it has written, and the most
	// that one of its histograms lists.
	width, given, written, listed int
	lastLayout                    int // where the last of the open block's layouts has its spans
	closedBytes                   int // that the blocks before the open one point to
}

// fits reports whether the open chunk should take a histogram that lists some buckets, of which n are not empty.
func (hs *Histograms) fits(kind byte, listed, n int) bool {
	if len(hs.blocks) == 0 {
		return false
	}
	open := &hs.blocks[len(hs.blocks)-1]
	cells, least := (open.Count+1)*max(n, hs.width), hs.width
	if n > hs.width {
		least = cells
	}
	return open.kind == kind && open.Count < maxHistograms && max(cells, (open.Count+1)*max(listed, hs.listed)) <= maxCells &&
		hs.written+least <= maxWaste*(hs.given+n+baseCells)
}

// Append adds a histogram that is later than all the others, and returns about how many bytes it takes, at least one.
func (hs *Histograms) Append(t int64, h *histogram.FloatHistogram) int {
	open := max(len(hs.blocks)-1, 0)
	size := hs.add(t, h)
	for ; open < len(hs.blocks)-1; open++ {
		hs.closedBytes += hs.blocks[open].heldBytes()
	}
	hs.appended++
	if hs.appended < worthAppender {
		hs.appender = nil
	}
	return size
}

// Bytes returns the memory that hs takes, itself included.
func (hs *Histograms) Bytes() int64 {
	const chunkBytes, appenderBytes = 32, 256
	bytes := int(unsafe.Sizeof(*hs)) + cap(hs.blocks)*int(unsafe.Sizeof(Block{})) + hs.closedBytes
	if len(hs.blocks) > 0 {
		bytes += chunkBytes + hs.blocks[len(hs.blocks)-1].heldBytes()
	}
	if hs.appender != nil {
		bytes += appenderBytes + 16*hs.width
	}
	return int64(bytes)
}

func (b *Block) heldBytes() int { return cap(b.body) + cap(b.times) }

func (hs *Histograms) add(t int64, given *histogram.FloatHistogram) int {
	h, compact := new(*given), native.IsCompact(given) // The chunk may replace its buckets by padded ones.
	if !compact {
		h = native.CompactTo(new(histogram.FloatHistogram), given)
	}
	listed := native.Buckets(given)
	n := native.Buckets(h)
	// The chunk finds the resets by itself, among the neighbours that the sample has now.
	doubtHint(h)
	whole := toWhole(h)
	kind := byte(kindHistogram)
	if whole == nil {
		kind = kindFloatHistogram
	}
	if !hs.fits(kind, listed, n) {
		hs.chunk = must(chunkenc.NewEmptyChunk(encodingOf(kind)))
		hs.appender = nil
		hs.blocks = append(hs.blocks, Block{MinT: t, kind: kind})
	}
	if hs.appender == nil {
		hs.appender = must(hs.chunk.Appender())
	}
	var (
		next    chunkenc.Chunk
		recoded bool
		err     error
	)
	if whole != nil {
		next, recoded, hs.appender, err = hs.appender.AppendHistogram(nil, 0, t, whole, false)
		hs.width = len(whole.PositiveBuckets) + len(whole.NegativeBuckets)
	} else {
		next, recoded, hs.appender, err = hs.appender.AppendFloatHistogram(nil, 0, t, h, false)
		hs.width = native.Buckets(h)
	}
	if must(next, err) != nil {
		hs.chunk = next
		if !recoded {
			hs.blocks = append(hs.blocks, Block{MinT: t, kind: kind})
		}
	}
	open := &hs.blocks[len(hs.blocks)-1]
	if open.Count == 0 {
		hs.given = 0
		hs.written = 0
		hs.listed = 0
	} else if recoded {
		hs.written += open.Count * hs.width
	}
	hs.given = hs.given + n + baseCells
	hs.written = hs.written + hs.width
	hs.listed = max(hs.listed, listed)
	before := len(open.body) + len(open.times)
	hs.noteLayout(open, given, compact)
	open.MaxT, open.Count, open.body = t, open.Count+1, hs.chunk.Bytes()
	return max(1, len(open.body)+len(open.times)-before)
}

// must is for chunkenc calls that fail only on an unknown encoding, or when told not to start a new chunk.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Load merges the samples in [mint, maxt] into dst.
func (hs *Histograms) Load(mint, maxt int64, dst *Samples) error {
	split := len(dst.T)
	for i := range hs.blocks {
		if b := &hs.blocks[i]; b.overlaps(mint, maxt) && dst.admits(0) {
			if err := b.loadHistograms(mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	dst.settle(split)
	return nil
}

func encodingOf(kind byte) chunkenc.Encoding {
	if kind == kindHistogram {
		return chunkenc.EncHistogram
	}
	return chunkenc.EncFloatHistogram
}

// unpacker is the scratch for decoding histograms.
type unpacker struct {
	padded, listed, normal histogram.FloatHistogram
	cells                  []float64 // of a table, or the buckets that a histogram lists
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// reduced stands in Samples.H for a histogram that is not there. As a gauge, it never has its hint changed.
var reduced = &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType}

func (s *Samples) admits(bytes int) bool { return s.Admit == nil || s.Admit(bytes) }

// appendHistogram appends the normal form of h, which it does not keep. If padded, its empty buckets are not its sender's.
func (s *Samples) appendHistogram(t int64, h *histogram.FloatHistogram, padded bool, x *unpacker) {
	var v float64
	copyTo := native.CopyTo
	if padded {
		copyTo = native.CompactTo
	}
	if s.Reduce != nil {
		v = s.Reduce(copyTo(&x.normal, h))
		h = reduced
	} else {
		h = copyTo(s.Spare.Next(h), h)
		if !s.admits(h.Size()) {
			return
		}
	}
	s.padH()
	s.T = append(s.T, t)
	s.V = append(s.V, v)
	s.H = append(s.H, h)
}

func (b *Block) loadHistograms(mint, maxt int64, dst *Samples) error {
	it := must(chunkenc.FromData(encodingOf(b.kind), b.body)).Iterator(nil)
	x := unpackers.Get().(*unpacker)
	defer unpackers.Put(x)
	layouts := readLayouts(b.times)
	for i := 0; it.Next() != chunkenc.ValNone && it.AtT() <= maxt; i++ {
		if err := layouts.advance(i); err != nil {
			return err
		}
		if it.AtT() < mint {
			continue
		}
		t, h := it.AtFloatHistogram(&x.padded)
		if layouts.listed {
			h = layouts.apply(h, x)
		}
		dst.appendHistogram(t, h, layouts.compact || (!layouts.listed && native.MostlyPadding(h)), x)
	}
	if err := it.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// toWhole returns h with integer counts, which pack much smaller, or nil if that would lose anything.
func toWhole(h *histogram.FloatHistogram) *histogram.Histogram {
	exact := true
	whole := func(f float64) int64 {
		exact = exact && !math.Signbit(f) && f < 1<<53 && f == math.Trunc(f)
		return int64(f)
	}
	deltas := func(counts []float64) []int64 {
		out, prev := make([]int64, len(counts)), int64(0)
		for i, f := range counts {
			n := whole(f)
			out[i], prev = n-prev, n
		}
		return out
	}
	out := &histogram.Histogram{
		CounterResetHint: h.CounterResetHint, Schema: h.Schema, CustomValues: h.CustomValues,
		Count: uint64(whole(h.Count)), Sum: h.Sum,
		ZeroThreshold: h.ZeroThreshold, ZeroCount: uint64(whole(h.ZeroCount)),
		PositiveSpans: h.PositiveSpans, PositiveBuckets: deltas(h.PositiveBuckets),
		NegativeSpans: h.NegativeSpans, NegativeBuckets: deltas(h.NegativeBuckets),
	}
	if !exact {
		return nil
	}
	return out
}
