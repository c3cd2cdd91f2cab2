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
	var buf [1024]byte
	return EncodedSeriesKey(AppendLabels(buf[:0], lset), lset.Get(model.MetricNameLabel), lset.Get(model.JobLabel), lset.Get(model.InstanceLabel))
}

// EncodedSeriesKey is SeriesKey for labels as AppendLabels wrote them, and the values of three of those.
func EncodedSeriesKey(encoded []byte, name, jobValue, instanceValue string) (hi, lo uint64) {
	h := sha256.Sum256(encoded)
	job, instance := xxh3.HashString(jobValue)%(1<<6), xxh3.HashString(instanceValue)%(1<<10)
	hi = uint64(MetricHash(name))<<32 | job<<26 | instance<<16 | uint64(binary.BigEndian.Uint16(h[:]))
	return hi, binary.BigEndian.Uint64(h[2:])
}

// MetricHash is the top 32 bits of the keys of a metric's series.
func MetricHash(name string) uint32 { return uint32(xxh3.HashString(name)) }
