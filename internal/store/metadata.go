package store

import (
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/batch"
)

// This file connects package descriptions to a store and its shards.

// MetadataCapacity is one shard's share of Options.MaxMetadataBytes.
func (s *Store) MetadataCapacity() int64 { return s.maxMetadata / max(s.shards.Load(), 1) }

// Metadata returns the descriptions of one metric family, or of all if metric is "".
func (sh *Shard) Metadata(metric string) map[string][]metadata.Metadata {
	return sh.MetadataWhere(metric, func(string) bool { return true })
}

// MetadataWhere is Metadata for the families that a quick test accepts.
func (sh *Shard) MetadataWhere(metric string, wanted func(name string) bool) map[string][]metadata.Metadata {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.descriptions.Select(metric, wanted)
}

func (sh *Shard) applyMetadata(b *batch.Batch) {
	if len(b.Metadata) == 0 {
		return
	}
	capacity := b.Stamp.MetadataCapacity
	if !b.Stamped {
		capacity = sh.store.MetadataCapacity()
	}
	sh.descriptions.Apply(b, capacity, sh.sweeps)
}
