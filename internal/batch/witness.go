package batch

import (
	"context"
	"encoding/binary"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// AckedMethod carries an Inquiry from a node to a gateway, and returns Acked.
var AckedMethod = rpc.Method{Name: "write.acked", Lane: rpc.Control}

// Inquiry asks how far a gateway has seen some shards commit.
type Inquiry []cluster.ShardID

// The field of an Inquiry.
const inquiryShards wire.Field = 1

// Append encodes the inquiry onto b.
func (q Inquiry) Append(b []byte) []byte {
	return inquiryShards.Append(b, func(b []byte) []byte {
		return appendList(b, q, func(b []byte, id cluster.ShardID) []byte { return binary.AppendUvarint(b, uint64(id)) })
	})
}

// Decode replaces q with the inquiry in b.
func (q *Inquiry) Decode(b []byte) error {
	*q = Inquiry{}
	in := wire.NewReader(b)
	for f := range in.Fields() {
		switch f {
		case inquiryShards:
			*q = readList(in, func(in *wire.Reader) cluster.ShardID { return cluster.ShardID(in.Uvarint()) })
		default:
			in.Skip(f)
		}
	}
	return finish(in, "inquiry")
}

// Ask returns the replies of some gateways, in their order. That of one which fails, or is of another cluster, is empty.
func (q Inquiry) Ask(ctx context.Context, call func(context.Context, string, rpc.Method, []byte) ([]byte, error), name string, gateways []cluster.Member) []Acked {
	req, replies := q.Append(nil), make([]Acked, len(gateways))
	var calls sync.WaitGroup
	for i, g := range gateways {
		calls.Go(func() {
			var a Acked
			if b, err := call(ctx, g.Address, AckedMethod, req); err == nil && a.Decode(b) == nil && a.Cluster == name {
				replies[i] = a
			}
		})
	}
	calls.Wait()
	return replies
}

// Acked has the latest Outcome.Position of each shard of an Inquiry, or zero.
type Acked struct {
	Cluster   string
	Positions []cluster.Position
}

// The fields of Acked.
const (
	ackedCluster   wire.Field = 1
	ackedPositions wire.Field = 2
)

// Append encodes the reply onto b.
func (a Acked) Append(b []byte) []byte {
	b = ackedCluster.AppendText(b, a.Cluster)
	return ackedPositions.Append(b, func(b []byte) []byte {
		return appendList(b, a.Positions, func(b []byte, p cluster.Position) []byte { return p.Append(b) })
	})
}

// Decode replaces a with the reply in b.
func (a *Acked) Decode(b []byte) error {
	*a = Acked{}
	in := wire.NewReader(b)
	for f := range in.Fields() {
		switch f {
		case ackedCluster:
			a.Cluster = in.Text()
		case ackedPositions:
			a.Positions = readList(in, cluster.ReadPosition)
		default:
			in.Skip(f)
		}
	}
	return finish(in, "acknowledged positions")
}
