package demand

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	seenBytes = 32 << 20
	seenWays  = 4
	// A slot is forgotten once it has gone unused for seenLife ticks, which is a little over five minutes.
	seenTick = 30 * second
	seenLife = 11
)

// seen counts recent requests per shape in up to 32 MiB, of which only the pages in use are resident. It holds about four
// million shapes, which is five minutes of 10,000 new ones a second, and drops the least recent first.
// One goroutine at a time may add, and any may count meanwhile.
type seen struct {
	seed  maphash.Seed
	slots []atomic.Uint64
}

type seenSlot struct {
	tag   uint32
	tick  uint16
	count uint16
}

func unpack(v uint64) seenSlot { return seenSlot{uint32(v >> 32), uint16(v >> 16), uint16(v)} }

func (s seenSlot) pack() uint64 { return uint64(s.tag)<<32 | uint64(s.tick)<<16 | uint64(s.count) }

// newSeen takes less than seenBytes if that is over half of the memory given, which may be 0 for no bound.
func newSeen(memory int64) seen {
	const bucketBytes = 8 * seenWays
	buckets := seenBytes / bucketBytes
	for memory > 0 && buckets > 1 && int64(buckets)*bucketBytes > memory/2 {
		buckets /= 2
	}
	return seen{seed: maphash.MakeSeed(), slots: make([]atomic.Uint64, buckets*seenWays)}
}

// find returns the slot that key has or should take, and the value that it has as of now.
func (s seen) find(key string, now int64) (*atomic.Uint64, seenSlot) {
	h, tick := maphash.String(s.seed, key), uint16(now/seenTick)
	fresh := seenSlot{tag: uint32(h>>32) | 1, tick: tick}
	bucket := s.slots[(h*seenWays)&uint64(len(s.slots)-1):][:seenWays]
	victim, oldest := &bucket[0], unpack(bucket[0].Load())
	for i := range bucket {
		slot := unpack(bucket[i].Load())
		if slot.tag == fresh.tag {
			if tick-slot.tick <= seenLife {
				fresh.count = slot.count
			}
			return &bucket[i], fresh
		}
		if slot.tag == 0 || (oldest.tag != 0 && tick-slot.tick > tick-oldest.tick) {
			victim, oldest = &bucket[i], slot
		}
	}
	return victim, fresh
}

// add counts one request and returns the count with it.
func (s seen) add(key string, now int64) int {
	slot, value := s.find(key, now)
	value.count = max(value.count, value.count+1) // it stops at its largest value
	slot.Store(value.pack())
	return int(value.count)
}

func (s seen) count(key string, now int64) int {
	_, value := s.find(key, now)
	return int(value.count)
}
