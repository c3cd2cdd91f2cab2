package batch

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// PrepareMethod carries a Frame of deletions to a replica, which does what it can of them ahead of the log. The reply
// has a byte for each entry: 1 if the shard is known to hold nothing to delete.
var PrepareMethod = rpc.Method{Name: "write.prepare", Lane: rpc.Bulk}

// Deletion removes the samples in [MinT, MaxT] of the series that match any of the selectors. Samples that later entries
// write stay.
type Deletion struct {
	// ID is random, and the same in each try of one request. A shard applies only the first that it gets. 0 is no identity.
	ID         uint64
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64
}

// Append appends the entry that holds only d.
func (d *Deletion) Append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(append(dst, version, kindDeletion), d.MinT), d.MaxT)
	dst = binary.AppendUvarint(dst, d.ID)
	return appendList(dst, d.Selectors, wire.AppendMatchers)
}

func readDeletion(r *wire.Reader) *Deletion {
	return &Deletion{MinT: r.Varint(), MaxT: r.Varint(), ID: r.Uvarint(), Selectors: readList(r, (*wire.Reader).Matchers)}
}
