// Package descriptions keeps a shard's metadata: the types, units and help texts that senders have given each metric family.
//
// What a Table keeps follows from the log and its sweeps, with no clock, so all copies of a shard agree.
package descriptions

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	// A metric family keeps its lastDescriptions. A gateway sends a description once in ten minutes, so one may have been
	// mentioned up to unsentSweeps later than the shard knows. It stays while it may be among the last, up to maxDescriptions.
	lastDescriptions, unsentSweeps, maxDescriptions = 8, 2, 64
	// descriptionSweeps is how long a description outlives its last mention: 15 days, at a sweep every 5 minutes.
	descriptionSweeps = 15 * 24 * 12
)

// Table is the descriptions of one shard. The zero value is empty.
type Table struct {
	families families
	bytes    int64 // of families, or 0 if they must be counted again
	surplus  bool  // a family has more than its last descriptions; known unless bytes is 0
}

// Clone returns a table that later entries do not touch.
func (t *Table) Clone() Table { return Table{families: maps.Clone(t.families)} }

type description struct {
	metadata.Metadata
	sweep uint64 // at its last mention
}

// families holds the descriptions of each metric family. Lists are replaced, never changed, so a shallow copy is a snapshot.
type families map[string][]description

// note keeps a description, and at most so many of its family. The one that was sent longest ago goes first.
func (fs *families) note(name string, md metadata.Metadata, sweep uint64, most int) {
	if *fs == nil {
		*fs = families{}
	}
	list := (*fs)[name]
	if len(list) > 0 && list[len(list)-1] == (description{md, sweep}) {
		return
	}
	list = slices.DeleteFunc(slices.Clone(list), func(d description) bool { return d.Metadata == md })
	list = append(list, description{md, sweep})
	for len(list) > most || (len(list) > lastDescriptions && list[len(list)-lastDescriptions].sweep > list[0].sweep+unsentSweeps) {
		list = list[1:]
	}
	(*fs)[name] = list
}

// bytes estimates the memory of one family.
func (fs families) bytes(name string) (n int64) {
	for _, d := range fs[name] {
		n += descriptionBytes(name, d.Metadata)
	}
	return n
}

func descriptionBytes(name string, md metadata.Metadata) int64 {
	return int64(128 + len(name) + len(md.Unit) + len(md.Help))
}

// Apply keeps an entry's descriptions, as far as the table stays within capacity bytes. sweeps counts the shard's so far.
func (t *Table) Apply(b *batch.Batch, capacity int64, sweeps uint64) {
	var owners *familyOwners // only once the shard is full
	for _, m := range b.Metadata {
		for {
			before := t.families.bytes(m.Name)
			kept := t.describe(m.Name, m.Metadata, capacity, sweeps, b.Released)
			if owners != nil {
				owners.resize(m.Name, before, t.families.bytes(m.Name))
			}
			if kept || !b.ExemplarRoom.ByTenant {
				break
			}
			if owners == nil || owners.total != t.bytes { // describe may have cut other families
				owners = ownersOf(t.families)
			}
			freed := owners.evict(t.families, owners.bytes[tenant.OfMetric(m.Name)]+descriptionBytes(m.Name, m.Metadata))
			if freed == 0 {
				break
			}
			t.bytes -= freed
		}
	}
}

// describe keeps a description, unless it is new and would take the shard's descriptions beyond capacity bytes. In an entry that
// 0.2.0 wrote, only its first mention between two sweeps counts, and a family has only its last descriptions.
func (t *Table) describe(name string, md metadata.Metadata, capacity int64, sweeps uint64, released bool) (kept bool) {
	if released && slices.Contains(t.families[name], description{md, sweeps}) {
		return true
	}
	if t.bytes == 0 {
		t.weighDescriptions(maxDescriptions)
	}
	known := slices.ContainsFunc(t.families[name], func(d description) bool { return d.Metadata == md })
	if !known && t.bytes+descriptionBytes(name, md) > capacity && t.surplus {
		t.weighDescriptions(lastDescriptions)
	}
	if !known && t.bytes+descriptionBytes(name, md) > capacity {
		return false
	}
	t.bytes -= t.families.bytes(name)
	most := maxDescriptions
	if released {
		most = lastDescriptions
	}
	t.families.note(name, md, sweeps, most)
	t.bytes, t.surplus = t.bytes+t.families.bytes(name), t.surplus || len(t.families[name]) > lastDescriptions
	return true
}

// weighDescriptions cuts each family to its last so many, and counts what is left.
func (t *Table) weighDescriptions(most int) {
	t.bytes = 0
	t.surplus = false
	for name, list := range t.families {
		if len(list) > most {
			t.families[name] = slices.Clone(list[len(list)-most:])
		}
		t.bytes, t.surplus = t.bytes+t.families.bytes(name), t.surplus || len(t.families[name]) > lastDescriptions
	}
}

// Expire follows a sweep, and drops the families that have not been mentioned for long.
func (t *Table) Expire(sweeps uint64) {
	maps.DeleteFunc(t.families, func(_ string, list []description) bool { return sweeps-list[len(list)-1].sweep > descriptionSweeps })
	t.bytes = 0
}

// Append encodes the table as docs/internals/formats/checkpoint.md says.
func (t *Table) Append(dst []byte) []byte {
	fs := t.families
	dst = binary.AppendUvarint(dst, uint64(len(fs)))
	for name, list := range fs {
		dst = binary.AppendUvarint(wire.AppendString(dst, name), uint64(len(list)))
		for _, d := range list {
			dst = wire.AppendString(wire.AppendString(wire.AppendString(dst, string(d.Type)), d.Unit), d.Help)
			dst = binary.AppendUvarint(dst, d.sweep)
		}
	}
	return dst
}

// Read is the inverse of Append.
func Read(r *wire.Reader) (t Table) {
	for range r.Count() {
		name := r.String()
		for range r.Count() {
			t.families.note(name, metadata.Metadata{Type: model.MetricType(r.String()), Unit: r.String(), Help: r.String()}, r.Uvarint(), maxDescriptions)
		}
	}
	return t
}

// Select returns the descriptions of one family, or of all if metric is "", as far as they are wanted.
func (t *Table) Select(metric string, wanted func(name string) bool) map[string][]metadata.Metadata {
	chosen, out := t.families, map[string][]metadata.Metadata{}
	if metric != "" {
		chosen = families{metric: t.families[metric]}
	}
	for name, list := range chosen {
		if !wanted(name) {
			continue
		}
		for _, d := range list {
			out[name] = append(out[name], d.Metadata)
		}
	}
	return out
}
