package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// SeriesKey returns the halves of the key under which nodes store a series. It is in files, so it must never change.
func SeriesKey(lset labels.Labels) (hi, lo uint64) {
	h := hashLabels(lset)
	job, instance := xxh3.HashString(lset.Get(model.JobLabel))%(1<<6), xxh3.HashString(lset.Get(model.InstanceLabel))%(1<<10)
	hi = uint64(MetricHash(lset.Get(model.MetricNameLabel)))<<32 | job<<26 | instance<<16 | uint64(binary.BigEndian.Uint16(h[:]))
	return hi, binary.BigEndian.Uint64(h[2:])
}

// labelHasher is pooled because a build with the compiler's profile moves the state and the input of sha256.Sum256 to the heap.
type labelHasher struct {
	hash.Hash
	room [1024]byte
}

var labelHashers = sync.Pool{New: func() any { return &labelHasher{Hash: sha256.New()} }}

func hashLabels(lset labels.Labels) [sha256.Size]byte {
	h := labelHashers.Get().(*labelHasher)
	defer labelHashers.Put(h)
	h.Reset()
	_, _ = h.Write(AppendLabels(h.room[:0], lset)) // It never fails.
	return [sha256.Size]byte(h.Sum(h.room[:0]))
}

// MetricHash is the top 32 bits of the keys of a metric's series.
func MetricHash(name string) uint32 { return uint32(xxh3.HashString(name)) }
