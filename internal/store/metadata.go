package store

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

// MetadataCapacity is one shard's share of Options.MaxMetadataBytes.
func (s *Store) MetadataCapacity() int64 { return s.maxMetadata / max(s.shards.Load(), 1) }

func (sh *Shard) applyMetadata(b *batch.Batch) {
	capacity := b.Stamp.MetadataCapacity
	if !b.Stamped {
		capacity = sh.store.MetadataCapacity()
	}
	var owners *familyOwners // only once the shard is full
	for _, m := range b.Metadata {
		for {
			before := sh.families.bytes(m.Name)
			kept := sh.describe(m.Name, m.Metadata, capacity, b.Released)
			if owners != nil {
				owners.resize(m.Name, before, sh.families.bytes(m.Name))
			}
			if kept || !b.ExemplarRoom.ByTenant {
				break
			}
			if owners == nil || owners.total != sh.described { // describe may have cut other families
				owners = ownersOf(sh.families)
			}
			freed := owners.evict(sh.families, owners.bytes[tenant.OfMetric(m.Name)]+descriptionBytes(m.Name, m.Metadata))
			if freed == 0 {
				break
			}
			sh.described -= freed
		}
	}
}

// describe keeps a description, unless it is new and would take the shard's descriptions beyond room bytes. In an entry that
// 0.2.0 wrote, only its first mention between two sweeps counts, and a family has only its last descriptions.
func (sh *Shard) describe(name string, md metadata.Metadata, capacity int64, released bool) (kept bool) {
	if released && slices.Contains(sh.families[name], description{md, sh.sweeps}) {
		return true
	}
	if sh.described == 0 {
		sh.weighDescriptions(maxDescriptions)
	}
	known := slices.ContainsFunc(sh.families[name], func(d description) bool { return d.Metadata == md })
	if !known && sh.described+descriptionBytes(name, md) > capacity && sh.surplus {
		sh.weighDescriptions(lastDescriptions)
	}
	if !known && sh.described+descriptionBytes(name, md) > capacity {
		return false
	}
	sh.described -= sh.families.bytes(name)
	most := maxDescriptions
	if released {
		most = lastDescriptions
	}
	sh.families.note(name, md, sh.sweeps, most)
	sh.described, sh.surplus = sh.described+sh.families.bytes(name), sh.surplus || len(sh.families[name]) > lastDescriptions
	return true
}

// weighDescriptions cuts each family to its last so many, and counts what is left.
func (sh *Shard) weighDescriptions(most int) {
	sh.described = 0
	sh.surplus = false
	for name, list := range sh.families {
		if len(list) > most {
			sh.families[name] = slices.Clone(list[len(list)-most:])
		}
		sh.described, sh.surplus = sh.described+sh.families.bytes(name), sh.surplus || len(sh.families[name]) > lastDescriptions
	}
}

func (fs families) expire(sweep uint64) {
	maps.DeleteFunc(fs, func(_ string, list []description) bool { return sweep-list[len(list)-1].sweep > descriptionSweeps })
}

func (fs families) append(dst []byte) []byte {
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

func readFamilies(r *wire.Reader) (fs families) {
	for range r.Count() {
		name := r.String()
		for range r.Count() {
			fs.note(name, metadata.Metadata{Type: model.MetricType(r.String()), Unit: r.String(), Help: r.String()}, r.Uvarint(), maxDescriptions)
		}
	}
	return fs
}

// Metadata returns the descriptions of one metric family, or of all if metric is "".
func (sh *Shard) Metadata(metric string) map[string][]metadata.Metadata {
	return sh.MetadataWhere(metric, func(string) bool { return true })
}

// MetadataWhere is Metadata for the families that a quick test accepts.
func (sh *Shard) MetadataWhere(metric string, wanted func(name string) bool) map[string][]metadata.Metadata {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	chosen, out := sh.families, map[string][]metadata.Metadata{}
	if metric != "" {
		chosen = families{metric: sh.families[metric]}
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
