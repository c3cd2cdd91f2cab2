package shardapi

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// BundleMethod takes a Bundle of Requests and returns one of their Responses, in the same order.
var BundleMethod = rpc.Method{Name: "read.bundle", Lane: rpc.Read}

// Bundle is several encoded messages in one frame. A decoded one aliases its input.
type Bundle [][]byte

// Append encodes the bundle onto b.
func (u *Bundle) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, version), uint64(len(*u)))
	for _, message := range *u {
		b = wire.AppendBytes(b, message)
	}
	return b
}

// Decode replaces u with the bundle in b.
func (u *Bundle) Decode(b []byte) error {
	d := newDecoder(b)
	*u = list(d, d.Bytes)
	return d.finish("bundle")
}
