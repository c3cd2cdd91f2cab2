package batch

import (
	"slices"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/wire"
)

// The sections that may end an entry.
const (
	sectionExemplars        wire.Field = 22 // once for each series
	sectionExemplarCapacity wire.Field = 23
)

// AppendExemplarCapacity extends an entry with Batch.ExemplarCapacity.
func AppendExemplarCapacity(entry []byte, capacity int64) []byte {
	return sectionExemplarCapacity.AppendInt(entry, capacity)
}

// Exemplars adds some exemplars of one series.
func (b *Builder) Exemplars(s exemplar.Series) {
	b.sections = sectionExemplars.Append(b.sections, s.Append)
}

// readSections reads the end of an entry.
func readSections(r *wire.Reader, b *Batch) (hasExemplars bool) {
	for f := range r.Fields() {
		hasExemplars = hasExemplars || f == sectionExemplars
		switch {
		case f == sectionExemplarCapacity:
			capacity := r.Varint()
			if b != nil {
				b.ExemplarCapacity = capacity
			}
		case f == sectionHorizon:
			horizon := ReadHorizon(r)
			if b != nil {
				b.Horizon = horizon
			}
		case f == sectionEvidence:
			evidence := r.Rest()
			if b != nil {
				b.Evidence = slices.Clone(evidence)
			}
		case f == sectionPin:
			pin := widen.ReadPin(r)
			if b != nil {
				b.Pins = append(b.Pins, pin)
			}
		case f != sectionExemplars:
			r.Skip(f)
		case b == nil:
			exemplar.SkipSeries(r)
		default:
			s := exemplar.ReadSeries(r)
			s.Records = slices.Clone(s.Records)
			b.Exemplars = append(b.Exemplars, s)
		}
	}
	if b != nil && b.Deletion != nil {
		b.Deletion.Pins = b.Pins
	}
	return hasExemplars
}
