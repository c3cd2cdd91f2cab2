package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// AckedMethod carries an Inquiry from a node to a gateway, and returns Acked.
var AckedMethod = rpc.Method{Name: "write.acked", Lane: rpc.Control}

// Inquiry asks how far a gateway has seen some shards commit.
type Inquiry []cluster.ShardID

// Append appends the encoding of q to dst.
func (q Inquiry) Append(dst []byte) []byte {
	return appendList(append(dst, version), q, func(dst []byte, id cluster.ShardID) []byte { return binary.AppendUvarint(dst, uint64(id)) })
}

// Decode replaces q with what Append wrote.
func (q *Inquiry) Decode(data []byte) (err error) {
	*q, err = decodeMessage("inquiry", data, func(r *wire.Reader) cluster.ShardID { return cluster.ShardID(r.Uvarint()) })
	return err
}

// Acked has the latest Outcome.Position of each shard of an Inquiry, or zero.
type Acked struct {
	Cluster   string
	Positions []cluster.Position
}

// Append appends the encoding of a to dst.
func (a Acked) Append(dst []byte) []byte {
	return appendList(wire.AppendString(append(dst, version), a.Cluster), a.Positions, func(dst []byte, p cluster.Position) []byte { return p.Append(dst) })
}

// Decode replaces a with what Append wrote.
func (a *Acked) Decode(data []byte) error {
	r := wire.NewReader(data)
	r.Version(version)
	*a = Acked{r.String(), readList(r, cluster.ReadPosition)}
	return r.Done()
}
