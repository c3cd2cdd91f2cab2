package host

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// exportRequest asks a peer to pin a checkpoint of a shard for copying.
type exportRequest struct {
	cluster string
	shard   cluster.ShardID
	reached uint64 // the index of the asker's own copy
}

// The fields of an exportRequest.
const (
	exportCluster wire.Field = 1
	exportShard   wire.Field = 2
	exportReached wire.Field = 3
)

func (q exportRequest) encode() []byte {
	b := exportCluster.AppendText(nil, q.cluster)
	b = exportShard.AppendUint(b, uint64(q.shard))
	return exportReached.AppendUint(b, q.reached)
}

func (q *exportRequest) decode(b []byte) error {
	r := wire.NewReader(b)
	for f := range r.Fields() {
		switch f {
		case exportCluster:
			q.cluster = r.Text()
		case exportShard:
			q.shard = cluster.ShardID(r.Uvarint())
		case exportReached:
			q.reached = r.Uvarint()
		default:
			r.Skip(f)
		}
	}
	return r.Err()
}

// copyMessage carries what one store says to another during a copy: the listing in the reply to exportMethod, and each
// request of chunkMethod.
type copyMessage struct {
	session uint64
	body    []byte
}

// The fields of a copyMessage.
const (
	copySession wire.Field = 1
	copyBody    wire.Field = 2
)

func (m copyMessage) encode() []byte {
	b := copySession.AppendUint(nil, m.session)
	return copyBody.AppendBytes(b, m.body)
}

func (m *copyMessage) decode(b []byte) error {
	r := wire.NewReader(b)
	for f := range r.Fields() {
		switch f {
		case copySession:
			m.session = r.Uvarint()
		case copyBody:
			m.body = r.Rest()
		default:
			r.Skip(f)
		}
	}
	return r.Err()
}
