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
	sectionExemplarCopies   wire.Field = 25
	sectionByTenant         wire.Field = 45
)

// ExemplarRoom is how many bytes of exemplars a shard keeps after an entry.
type ExemplarRoom struct {
	Capacity int64 // 0 if the entry states none
	// Copies is how much may come on top for metrics that other shards hold too, during a move.
	Copies int64
	// ByTenant takes room from the tenant that has the most, also for descriptions.
	ByTenant bool
}

// Append extends an entry with Batch.ExemplarRoom.
func (r ExemplarRoom) Append(entry []byte) []byte {
	entry = sectionExemplarCapacity.AppendInt(entry, r.Capacity)
	entry = sectionExemplarCopies.AppendInt(entry, r.Copies)
	return sectionByTenant.AppendBool(entry, r.ByTenant)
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
				b.ExemplarRoom.Capacity = capacity
			}
		case f == sectionExemplarCopies:
			copies := r.Varint()
			if b != nil {
				b.ExemplarRoom.Copies = copies
			}
		case f == sectionByTenant:
			byTenant := r.Bool()
			if b != nil {
				b.ExemplarRoom.ByTenant = byTenant
			}
		case f == sectionHorizon:
			horizon := ReadHorizon(r)
			if b != nil {
				b.Horizon = horizon
			}
		case f == sectionSweptPart:
			part := readSlotRange(r)
			if b != nil && b.Upkeep != nil {
				b.Upkeep.Part = part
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
		case f == sectionOnlyKept:
			onlyKept := r.Bool()
			if b != nil && b.Deletion != nil {
				b.Deletion.OnlyKept = onlyKept
			}
		case f == sectionAlsoFormer:
			alsoFormer := r.Bool()
			if b != nil && b.Deletion != nil {
				b.Deletion.AlsoFormer = alsoFormer
			}
		case f == sectionAsPrometheus:
			asPrometheus := r.Bool()
			if b != nil && b.Deletion != nil {
				b.Deletion.AsPrometheus = asPrometheus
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
		b.Deletion.settle(b.Pins)
	}
	return hasExemplars
}
