package shardapi

import (
	"encoding/binary"
	"errors"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// PermitsMethod takes a Request with no reads, and returns a Response with only the node's permits. It needs level.Grown.
var PermitsMethod = rpc.Method{Name: "queries.permits", Lane: rpc.Read}

// NoStamp is the Request.PermitsStamp of an asker that has no permits of the node yet.
const NoStamp = 1

// AskForPermits sets the PermitsStamp of an encoded Request. known is what the asker has of the node, or nil.
func AskForPermits(request []byte, known *cluster.Permits) []byte {
	if known == nil {
		return requestPermitsStamp.AppendUint(request, NoStamp)
	}
	return requestPermitsStamp.AppendUint(request, known.Stamp)
}

// SetPermits answers a request's PermitsStamp. The list is left out if the asker has it.
func (r *Response) SetPermits(p *cluster.Permits, asked uint64) {
	r.PermitsStamp = p.Stamp
	if p.Stamp != asked {
		r.Permits = p
	}
}

var errNoPermits = errors.New("the reply lacks the node's permits")

// PermitsIn returns the permits in an encoded Response. known is as it was given to AskForPermits.
func PermitsIn(response []byte, known *cluster.Permits) (permits *cluster.Permits, err error) {
	d := newDecoder(response)
	for f := range d.Fields() {
		switch f {
		case responsePermitsStamp:
			if stamp := d.Uvarint(); known != nil && stamp == known.Stamp {
				permits = known
			}
		case responsePermits:
			permits = d.permits()
		default:
			d.Rest()
		}
	}
	if err := d.finish("permits"); err != nil {
		return nil, err
	}
	if permits == nil {
		return nil, errNoPermits
	}
	return permits, nil
}

func appendPermits(b []byte, f wire.Field, p *cluster.Permits) []byte {
	if p == nil {
		return b
	}
	return f.Append(b, func(b []byte) []byte {
		b = binary.AppendUvarint(b, p.Processes)
		b = binary.AppendUvarint(b, uint64(len(p.Shards)))
		for _, s := range p.Shards {
			b = binary.AppendUvarint(b, uint64(s.Epoch))
			b = append(b, s.Quorum)
		}
		return b
	})
}

func (d decoder) permits() *cluster.Permits {
	processes := d.Uvarint()
	shards := list(d, func() cluster.Permit { return cluster.Permit{Epoch: uint32(d.Uvarint()), Quorum: d.Byte()} })
	return cluster.NewPermits(processes, shards)
}
