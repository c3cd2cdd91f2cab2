package batch

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/wire"
)

// Builder builds one entry. The zero value is ready, and no method keeps its
// arguments.
type Builder struct {
	floats               floatWriter
	defines              defineWriter
	histograms, metadata section
	runs                 section     // that have ended
	sender               Sender      // of the run that has not
	sections             []byte      // the tagged ones
	pins                 []widen.Pin // among those
}

// section is a count followed by that many records.
type section struct {
	n    int
	data []byte
}

func (s *section) add(data []byte) { s.n, s.data = s.n+1, data }

func (s *section) reset() { s.n, s.data = 0, s.data[:0] }

func (s *section) append(dst []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(s.n)), s.data...)
}

// Define adds a series and returns a provisional ref, valid in this entry only.
func (b *Builder) Define(lset labels.Labels) Ref {
	b.defines.define(lset)
	return MakeRef(uint32(b.defines.n-1), ProvisionalGen)
}

// Float adds a float sample, bit for bit.
func (b *Builder) Float(ref Ref, t int64, v float64) { b.floats.add(ref, t, v) }

// Histogram adds h or, if that is nil, fh.
func (b *Builder) Histogram(ref Ref, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) {
	b.histograms.add(AppendHistogram(b.histograms.data, Histogram{Ref: ref, T: t, H: h, FH: fh}))
}

// Metadata adds the description of a metric family.
func (b *Builder) Metadata(name string, md metadata.Metadata) {
	data := b.metadata.data
	for _, s := range [...]string{name, string(md.Type), md.Unit, md.Help} {
		data = wire.AppendString(data, s)
	}
	b.metadata.add(data)
}

// Size is the length of the entry less its few header bytes; 0 if nothing was added.
func (b *Builder) Size() int {
	return len(b.floats.data) + len(b.defines.data) + len(b.histograms.data) + len(b.metadata.data) + len(b.runs.data) + len(b.sections)
}

// Append appends the entry to dst.
func (b *Builder) Append(dst []byte) []byte {
	kind := byte(kindSamples)
	if b.runs.n > 0 {
		kind = kindPaired
	}
	dst = b.defines.append(append(dst, version, kind))
	dst = wire.AppendBytes(dst, b.floats.data)
	dst = b.metadata.append(b.histograms.append(dst))
	if kind == kindPaired {
		dst = b.appendRun(append(binary.AppendUvarint(dst, uint64(b.runs.n+1)), b.runs.data...))
	}
	return append(dst, b.sections...)
}

// Reset empties b and keeps its memory.
func (b *Builder) Reset() {
	b.floats = floatWriter{data: b.floats.data[:0]}
	b.defines.reset()
	b.histograms.reset()
	b.metadata.reset()
	b.runs.reset()
	b.sections = b.sections[:0]
	b.pins = b.pins[:0]
	b.sender = Sender{}
}

// Floats adds some float samples.
func (b *Builder) Floats(floats []Float) {
	for i := range floats {
		b.floats.add(floats[i].Ref, floats[i].T, floats[i].V)
	}
}
