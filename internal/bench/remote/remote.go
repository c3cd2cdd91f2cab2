// Package remote writes the pieces of a remote-write request, without building the messages first.
package remote

import (
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf tags, which are a field number and a wire type.
const (
	// TagSeries starts a series in version 1.0.
	TagSeries = 1<<3 | 2
	// TagLabels starts a label in version 1.0, and all label references in 2.0.
	TagLabels = 1<<3 | 2

	tagSample     = 2<<3 | 2
	tagLabelName  = 1<<3 | 2
	tagLabelValue = 2<<3 | 2
	tagValue      = 1<<3 | 1
	tagTimestamp  = 2 << 3
)

// Prometheus' defaults for a queue: it sends when it has RequestSamples, or after SendDeadline milliseconds.
const (
	RequestSamples = 2000
	SendDeadline   = 5000
)

// HistorySamples bounds a request of history, which comes to about a megabyte before compression.
const HistorySamples = 50_000

// AppendLabel appends a label of version 1.0.
func AppendLabel(b []byte, name string, value []byte) []byte {
	size := 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
	b = binary.AppendUvarint(append(b, TagLabels), uint64(size))
	b = binary.AppendUvarint(append(b, tagLabelName), uint64(len(name)))
	b = append(b, name...)
	b = binary.AppendUvarint(append(b, tagLabelValue), uint64(len(value)))
	return append(b, value...)
}

// AppendSample appends a float sample, which is alike in both versions.
func AppendSample(b []byte, t int64, v float64) []byte {
	b = append(b, tagSample, byte(10+protowire.SizeVarint(uint64(t))), tagValue)
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
	return protowire.AppendVarint(append(b, tagTimestamp), uint64(t))
}

// Compressor reuses its buffer. The zero value is ready.
type Compressor struct{ packed []byte }

// Compress returns the body of a request. The caller owns it, since an HTTP transport may read it after a failed call.
func (c *Compressor) Compress(plain []byte) []byte {
	c.packed = s2.EncodeSnappy(c.packed[:cap(c.packed)], plain)
	return append([]byte(nil), c.packed...)
}
