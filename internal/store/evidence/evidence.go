// Package evidence lets a shard apply an entry of old samples without reading the bucket.
//
// Copies of a shard give up their local samples at different moments, and an entry must have the same result on all. So the
// primary looks up what the shard has at the entry's old times, and adds that to the entry. Gather does so, and Read decodes it.
package evidence

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// The results of log entries depend on these. They are in milliseconds.
const (
	// NeighbourReach is how far from a time Around looks.
	NeighbourReach = 5 * 60_000
	// ApartReach is how far from a time a sample shows that a process was set apart to its series.
	ApartReach = 3600_000
)

// Evidence is what a primary had stored at the times of those of an entry's samples that are before some time.
// The zero value covers nothing.
type Evidence struct {
	isCurrent bool
	before    int64
	series    map[segment.Key][]Sample // by time. One that is missing could not be looked up.
}

// Sample is a stored one.
type Sample struct {
	T           int64
	V           float64 // or a histogram's native.Digest
	IsHistogram bool
}

func (s Sample) compare(t int64) int { return cmp.Compare(s.T, t) }

// Covers reports whether e tells all that the files within the horizon have of a series at t.
func (e *Evidence) Covers(key segment.Key, t int64) bool {
	_, known := e.series[key]
	return known && e.isCurrent && t < e.before
}

// Find returns the sample that e has of a series at t.
func (e *Evidence) Find(key segment.Key, t int64) (Sample, bool) {
	stored := e.series[key]
	i, found := slices.BinarySearchFunc(stored, t, Sample.compare)
	if !found {
		return Sample{}, false
	}
	return stored[i], true
}

// HasSamples reports whether e has any of a series.
func (e *Evidence) HasSamples(key segment.Key) bool { return len(e.series[key]) > 0 }

// IsFiled reports whether Gather was told that a file has the series.
func (e *Evidence) IsFiled(key segment.Key) bool {
	_, isFiled := e.series[existenceOf(key)]
	return isFiled
}

// existenceOf returns the key whose presence says that a series is filed.
func existenceOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: ^k.Lo ^ 120} }

// Around returns the samples that e has of a series shortly before and after t. Either may be nil.
func (e *Evidence) Around(key segment.Key, t int64) (before, after *Sample) {
	stored := e.series[key]
	near := func(i int) *Sample {
		if i < 0 || i == len(stored) || max(t-stored[i].T, stored[i].T-t) > NeighbourReach {
			return nil
		}
		return &stored[i]
	}
	from, _ := slices.BinarySearchFunc(stored, t, Sample.compare)
	to, _ := slices.BinarySearchFunc(stored, t+1, Sample.compare)
	return near(from - 1), near(to)
}

func appendStored(dst []byte, key segment.Key, stored []Sample) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, key.Hi), key.Lo)
	dst = binary.AppendUvarint(dst, uint64(len(stored)))
	var previous int64
	for _, s := range stored {
		dst = binary.AppendVarint(dst, s.T-previous)
		dst = wire.AppendBool(wire.AppendFloat(dst, s.V), s.IsHistogram)
		previous = s.T
	}
	return dst
}

// Read returns no evidence if it is malformed. isCurrent says whether what the primary had at a position still holds.
func Read(data []byte, isCurrent func(cluster.Position) bool) Evidence {
	r := wire.NewReader(data)
	e := Evidence{isCurrent(cluster.ReadPosition(r)), r.Varint(), map[segment.Key][]Sample{}}
	for r.Len() > 0 && r.Err() == nil {
		key := segment.Key{Hi: r.Uint64(), Lo: r.Uint64()}
		stored := make([]Sample, r.Count())
		var previous int64
		for i := range stored {
			stored[i] = Sample{previous + r.Varint(), r.Float(), r.Bool()}
			previous = stored[i].T
		}
		e.series[key] = stored
	}
	if r.Err() != nil {
		return Evidence{}
	}
	return e
}
