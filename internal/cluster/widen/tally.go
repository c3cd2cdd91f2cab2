package widen

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A Tally counts a metric's samples on some shards, by age. Without a deletion, which cancels a move, samples only expire. So targets
// that have caught up since the sources were counted have at least as many of each age. Late writes could make up for a sample that
// the copy has skipped, but only if they are of a similar age.
type Tally struct {
	From   int64      `json:"from"`   // inclusive
	Until  int64      `json:"until"`  // the time from which ages count, inclusive
	Floor  int64      `json:"floor"`  // the latest retention floor of the shards, after the count
	ByAge  [65]int64  `json:"by_age"` // by the number of bits in the age, in milliseconds
	Hashes [65]uint64 `json:"hashes"` // the sums of those samples' hashes
}

// Add counts some samples of the series whose labels have a hash.
func (t *Tally) Add(series uint64, times []int64, values []float64) {
	var sample [24]byte
	binary.LittleEndian.PutUint64(sample[:], series)
	for i, at := range times {
		binary.LittleEndian.PutUint64(sample[8:], uint64(at))
		binary.LittleEndian.PutUint64(sample[16:], math.Float64bits(values[i]))
		t.ByAge[t.classOf(at)]++
		t.Hashes[t.classOf(at)] += xxhash.Sum64(sample[:])
	}
}

func (t *Tally) classOf(at int64) int { return bits.Len64(uint64(t.Until - min(at, t.Until))) }

// Merge adds the tally of another shard, which has the same Until.
func (t *Tally) Merge(other *Tally) {
	t.Floor = max(t.Floor, other.Floor)
	for class, n := range other.ByAge {
		t.ByAge[class] += n
		t.Hashes[class] += other.Hashes[class]
	}
}

// classes leaves out the ages that may have expired since the sources were counted.
func (t *Tally) classes() int {
	if t.Floor > t.From {
		return t.classOf(t.Floor)
	}
	return len(t.ByAge)
}

// Lacks returns how many of the sources' samples the targets' tally must be lacking.
func (t *Tally) Lacks(sources *Tally) (missing int64) {
	for class := range t.classes() {
		missing += max(sources.ByAge[class]-t.ByAge[class], 0)
	}
	return missing
}

// Differs reports whether the targets have as many samples of some age as the sources had, but not the same.
func (t *Tally) Differs(sources *Tally) bool {
	for class := range t.classes() {
		if t.ByAge[class] == sources.ByAge[class] && t.Hashes[class] != sources.Hashes[class] {
			return true
		}
	}
	return false
}
