package widen

import "math/bits"

// A Tally counts a metric's samples on some shards, by age. Without a deletion, which cancels a move, samples only expire. So targets
// that have caught up since the sources were counted have at least as many of each age. Late writes could make up for a sample that
// the copy has skipped, but only if they are of a similar age.
type Tally struct {
	From  int64     `json:"from"`   // inclusive
	Until int64     `json:"until"`  // the time from which ages count, inclusive
	Floor int64     `json:"floor"`  // the latest retention floor of the shards, after the count
	ByAge [65]int64 `json:"by_age"` // by the number of bits in the age, in milliseconds
}

// Add counts some samples' times.
func (t *Tally) Add(times []int64) {
	for _, at := range times {
		t.ByAge[t.classOf(at)]++
	}
}

func (t *Tally) classOf(at int64) int { return bits.Len64(uint64(t.Until - min(at, t.Until))) }

// Merge adds the tally of another shard, which has the same Until.
func (t *Tally) Merge(other *Tally) {
	t.Floor = max(t.Floor, other.Floor)
	for class, n := range other.ByAge {
		t.ByAge[class] += n
	}
}

// Lacks returns how many of the sources' samples the targets' tally must be lacking. It passes over the ages that may have expired in between.
func (t *Tally) Lacks(sources *Tally) (missing int64) {
	classes := len(t.ByAge)
	if t.Floor > t.From {
		classes = t.classOf(t.Floor)
	}
	for class := range classes {
		missing += max(sources.ByAge[class]-t.ByAge[class], 0)
	}
	return missing
}
