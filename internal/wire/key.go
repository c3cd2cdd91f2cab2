package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// SeriesKey returns the halves of the key under which nodes store a series. It is in files, so it must never change.
func SeriesKey(lset labels.Labels) (hi, lo uint64) {
	var buf [512]byte
	h := sha256.Sum256(AppendLabels(buf[:0], lset))
	job, instance := xxh3.HashString(lset.Get(model.JobLabel))%(1<<6), xxh3.HashString(lset.Get(model.InstanceLabel))%(1<<10)
	hi = uint64(MetricHash(lset.Get(model.MetricNameLabel)))<<32 | job<<26 | instance<<16 | uint64(binary.BigEndian.Uint16(h[:]))
	return hi, binary.BigEndian.Uint64(h[2:])
}

// MetricHash is the top 32 bits of the keys of a metric's series.
func MetricHash(name string) uint32 { return uint32(xxh3.HashString(name)) }
