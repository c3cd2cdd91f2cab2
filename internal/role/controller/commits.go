package controller

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// commits is how far each shard is known to have committed, as the log keeps it.
type commits map[cluster.ShardID]cluster.Position

func (c commits) encode() []byte {
	b := binary.AppendUvarint(nil, uint64(len(c)))
	for id, pos := range c {
		b = pos.Append(binary.AppendUvarint(b, uint64(id)))
	}
	return wire.AppendChecksum(b)
}

func decodeCommits(b []byte) (commits, error) {
	r, c := wire.NewCheckedReader(b), commits{}
	for range r.Count() {
		id := cluster.ShardID(r.Uvarint())
		c[id] = cluster.ReadPosition(r)
	}
	return c, r.Done()
}
