package block

import (
	"bytes"
	"encoding/binary"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/native"
)

// A Prometheus chunk pads its histograms with empty buckets to one layout, so it loses which empty buckets a sender had listed.
// To return histograms as they were sent, the block also stores the senders' layouts, in Block.times. Each item there is a
// sample's index and the spans that hold from that sample on. No spans means that the samples are compact.
//
// A chunk of 0.2.0 has no layouts. Its samples keep all their empty buckets, as that release returned them, unless they are
// native.MostlyPadding.

// maxBuckets is above the buckets of any histogram in normal form.
const maxBuckets = 1 << 27

func appendSpans(dst []byte, h *histogram.FloatHistogram) []byte {
	for _, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		dst = binary.AppendUvarint(dst, uint64(len(spans)))
		for _, s := range spans {
			dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(s.Offset)), uint64(s.Length))
		}
	}
	return dst
}

// readSpans returns one side's spans and how many buckets they have.
func readSpans(in *Input) (spans []histogram.Span, buckets int) {
	for n := in.Uvarint(); n > 0 && !in.failed; n-- {
		s := histogram.Span{Offset: int32(in.Varint()), Length: uint32(in.Uvarint())}
		spans, buckets = append(spans, s), buckets+int(s.Length)
	}
	return spans, buckets
}

// noteLayout records the layout of the open block's next histogram, unless the one before has it too.
func (hs *Histograms) noteLayout(open *Block, h *histogram.FloatHistogram, compact bool) {
	if compact {
		h = new(histogram.FloatHistogram) // Having no spans says so.
	}
	var capacity [64]byte
	if spans := appendSpans(capacity[:0], h); len(open.times) == 0 || !bytes.Equal(open.times[hs.lastLayout:], spans) {
		hs.lastLayout = len(open.times) + 1
		open.times = append(append(open.times, byte(open.Count)), spans...)
	}
}

// layouts is a cursor over the layouts of one block.
type layouts struct {
	in                 Input
	next               int  // the sample at which the layout changes, or -1
	listed, compact    bool // Neither is set in a block without layouts.
	positive, negative []histogram.Span
}

func readLayouts(column []byte) layouts {
	l := layouts{in: NewInput(column)}
	l.findNext()
	return l
}

func (l *layouts) findNext() {
	l.next = -1
	if l.in.Len() > 0 {
		l.next = int(l.in.Byte())
	}
}

// advance must be called for each sample in turn.
func (l *layouts) advance(sample int) error {
	if sample != l.next {
		return nil
	}
	var positives, negatives int
	l.positive, positives = readSpans(&l.in)
	l.negative, negatives = readSpans(&l.in)
	l.listed = positives+negatives > 0
	l.compact = positives+negatives == 0
	if positives+negatives > maxBuckets {
		return ErrCorrupt
	}
	l.findNext()
	return l.in.Err()
}

// apply returns a padded histogram in the current layout. The result is scratch.
func (l *layouts) apply(padded *histogram.FloatHistogram, x *unpacker) *histogram.FloatHistogram {
	x.cells = native.Relist(x.cells[:0], l.positive, padded.PositiveSpans, padded.PositiveBuckets)
	positives := len(x.cells)
	x.cells = native.Relist(x.cells, l.negative, padded.NegativeSpans, padded.NegativeBuckets)
	x.listed = *padded
	x.listed.PositiveSpans = l.positive
	x.listed.PositiveBuckets = x.cells[:positives]
	x.listed.NegativeSpans = l.negative
	x.listed.NegativeBuckets = x.cells[positives:]
	return &x.listed
}
