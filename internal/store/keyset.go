package store

import (
	"math/bits"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/store/segment"
)

// A series that retires and comes back is listed once for each of its lives. A selection keeps those that it has given out in a
// keySet, so that it gives none twice and no query counts its samples twice.

// keySet is a set of series, each with the time of its oldest sample. Nearly every search in it finds nothing, which a
// small filter tells without a visit to the list. The zero value is empty.
type keySet struct {
	list    []keyedTime
	indexed int      // so many of list are in filter
	filter  []uint64 // three bits of one word for each key
	table   []uint32 // open addressing; holds 1 more than an index in list. It has the first tabled of them
	tabled  int
}

type keyedTime struct {
	key    segment.Key
	oldest int64
}

func (s *keySet) add(key segment.Key, oldest int64) { s.list = append(s.list, keyedTime{key, oldest}) }

func (s *keySet) bytes() int {
	return cap(s.list)*int(unsafe.Sizeof(keyedTime{})) + 8*len(s.filter) + 4*len(s.table)
}

func (s *keySet) word(key segment.Key) (word *uint64, mask uint64) {
	h := key.Lo
	return &s.filter[h>>18&uint64(len(s.filter)-1)], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63)
}

// has reports whether the set holds a key.
func (s *keySet) has(key segment.Key) bool {
	if len(s.list) == 0 {
		return false
	}
	const keysPerWord = 4
	if len(s.list) > keysPerWord*len(s.filter) {
		s.filter = make([]uint64, 1<<bits.Len(uint(len(s.list)/2)))
		s.indexed = 0
	}
	for ; s.indexed < len(s.list); s.indexed++ {
		word, mask := s.word(s.list[s.indexed].key)
		*word |= mask
	}
	if word, mask := s.word(key); *word&mask != mask {
		return false
	}
	if 2*len(s.list) > len(s.table) {
		s.table = make([]uint32, 2<<bits.Len(uint(len(s.list))))
		s.tabled = 0
	}
	for ; s.tabled < len(s.list); s.tabled++ {
		*s.probe(s.list[s.tabled].key) = uint32(s.tabled + 1)
	}
	return *s.probe(key) != 0
}

func (s *keySet) probe(key segment.Key) *uint32 {
	for i := key.Lo >> 32; ; i++ {
		if p := &s.table[i&uint64(len(s.table)-1)]; *p == 0 || s.list[*p-1].key == key {
			return p
		}
	}
}

// keepUpTo drops the series whose oldest sample is after t, unless they are too few to be worth the work. A selection goes from
// new listings to old ones, and calls it once all that remain end by t.
func (s *keySet) keepUpTo(t int64) {
	gone, n := func(k keyedTime) bool { return k.oldest > t }, 0
	for _, k := range s.list {
		if gone(k) {
			n++
		}
	}
	if 3*n > len(s.list) {
		clear(s.filter)
		clear(s.table)
		s.list = slices.DeleteFunc(s.list, gone)
		s.indexed = 0
		s.tabled = 0
	}
}
