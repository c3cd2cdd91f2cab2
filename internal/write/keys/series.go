// Package keys lets a gateway name a series to its primary without its labels, and without remembering it.
//
// A series' key is a hash of its labels under the cluster's secret. A sample travels with 32 bits of that, its short key, which
// the primary looks up in the shard's Table. Short keys collide, so the samples go in groups, each with a check of the other
// 64 bits. A Resolver takes a group only if the series that it has found add up to that check. So a sample reaches another
// series only if the two agree in 96 bits that no sender can compute.
//
// A Table is only a cache. A series that it lacks is sent again with its labels.
package keys

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
)

// Plus adds the key of a label to a sum of others. The key of a series is the sum over its labels, in any order.
func (k Key) Plus(label Key) Key { return Key{k.A + label.A, k.B + label.B} }

// Series returns the part of a sum that names a series.
func (k Key) Series() batch.SeriesKey {
	return batch.SeriesKey{Short: max(uint32(k.B>>32), 1), Tail: k.A}
}

// The tags of the name and the value in remote write's Label.
const nameTag, valueTag = 0x0a, 0x12

// Label returns the key of one label. That is the Sum of the label as remote write 1.0 encodes it, so a decoder need not copy it.
func (h Hasher) Label(name, value string) Key {
	var room [256]byte
	encoded := binary.AppendUvarint(append(room[:0], nameTag), uint64(len(name)))
	encoded = append(encoded, name...)
	encoded = binary.AppendUvarint(append(encoded, valueTag), uint64(len(value)))
	return h.Sum(append(encoded, value...))
}

// Labels returns the key of a series.
func (h Hasher) Labels(lset labels.Labels) (sum Key) {
	lset.Range(func(l labels.Label) { sum = sum.Plus(h.Label(l.Name, l.Value)) })
	return sum
}

// Term is what a series adds to its group's check. It depends on where the sample stands, or two series with one short key
// could swap their samples unnoticed. place counts the floats of the shard's entry from 0, and its histograms from FirstHistogram.
func Term(tail uint64, shard uint32, place int) uint64 {
	// This is a bijection of the tail, so one wrong series always changes the sum.
	x := tail + (uint64(shard)<<32+uint64(place))*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// FirstHistogram is above the place of any float.
const FirstHistogram = 1 << 30

// Minus undoes Plus.
func (k Key) Minus(label Key) Key { return Key{k.A - label.A, k.B - label.B} }
