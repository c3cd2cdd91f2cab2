package segment

import (
	"context"
	"crypto/rand"
	"io"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A remote file is two segments. The one in the bucket has the samples, in parts that can each be read without the rest. The
// local one, its stub, has the catalog and says where each series is. remote.go reads stubs.

const (
	// A part ends after the first record or strip that makes it this long, and so many times as long as its last timeline, which
	// the next part may have to repeat.
	partBytes, timelinesPerPart = 64 << 10, 8

	// nonceField holds random bytes, so that no two files' samples have one hash.
	nonceField wire.Field = 1004
)

// partWriter is what a Writer needs to write its samples in parts.
type partWriter struct {
	entries  []byte // of the table of parts: the key is the end and the checksum, and the offset is the start
	start    int64
	checksum uint32 // of what has been flushed since start
}

// endPartIfFull follows each record and strip.
func (w *Writer) endPartIfFull() {
	if w.parts != nil && w.size()-w.parts.start >= int64(max(partBytes, timelinesPerPart*w.record.TimelineBytes())) {
		w.endPart()
	}
}

func (w *Writer) endPart() {
	w.flush()
	p := w.parts
	p.entries = w.appendOffset(Key{uint64(w.size()), uint64(p.checksum)}.append(p.entries), p.start)
	p.start = w.size()
	p.checksum = 0
	w.record.ForgetTimelines()
	w.buf = append(w.buf, 0) // Readers take offset 0 for no timeline.
}

// Draft is a stub that has yet to be written.
type Draft struct {
	parts   []byte
	retired catalogSource
	totals  totalsSection
}

// MergeForBucket is Merge for the samples of a remote file.
func MergeForBucket(ctx context.Context, out io.Writer, inputs []*Segment, opts MergeOptions) (*Draft, error) {
	w := NewWriter(out)
	w.parts = new(partWriter)
	retired, err := w.addAll(ctx, inputs, opts)
	if err != nil {
		return nil, err
	}
	w.endPart()
	w.sections = nonceField.AppendText(nil, rand.Text())
	draft := &Draft{w.parts.entries, retired, w.totals.section()}
	w.totals = nil // Only the stub has them.
	return draft, w.Finish(nil)
}

// WriteStub writes the stub of the samples that MergeForBucket wrote. Segment.Object gives object back.
func (d *Draft) WriteStub(ctx context.Context, out io.Writer, samples *Segment, object []byte) error {
	w := newStubWriter(out, samples)
	scratch := block.Samples{Memo: new(block.Memo)}
	err := samples.eachEntry(ctx, func(i int) error {
		k, d := samples.records.key(i), digest{Range: NoTimes()}
		if err := samples.Span(k, &d.Range); err != nil {
			return err
		}
		err := eachHash(loaderOf(k, samples), d.Range, &scratch, func(_ int64, hash uint64) { d.sum += hash })
		w.add(&samples.records, i, holding{kept: lives{d.Range}}, &d)
		return err
	})
	if err != nil {
		return err
	}
	return w.finish(object, d.parts, d.totals, d.retired)
}
