package fan

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Key is a byte string with its hash, which can be made on any core.
type Key struct {
	Bytes []byte
	hash  uint64
}

// KeyOf keeps b.
func KeyOf(b []byte) Key { return Key{b, xxhash.Sum64(b)} }

// Index numbers the distinct keys of a list, in the order in which they first appear. Unlike a map it takes hashes that
// were made elsewhere, and allocates nothing for a key.
type Index struct {
	Of  []int32 // the number of each key
	Len int

	keys  []Key
	slots []uint64 // open addressing: the top half of a hash, and one more than its key's place in the list
}

// NewIndex keeps keys.
func NewIndex(keys []Key) *Index {
	x := &Index{Of: make([]int32, len(keys)), keys: keys, slots: make([]uint64, 1<<bits.Len(uint(len(keys)+len(keys)/2)))}
	for i, key := range keys {
		if slot := x.slot(key); *slot != 0 {
			x.Of[i] = x.Of[uint32(*slot)-1]
		} else {
			*slot, x.Of[i] = key.hash>>32<<32|uint64(i+1), int32(x.Len)
			x.Len++
		}
	}
	return x
}

// Find returns the number of a key, or -1. It is safe for concurrent use.
func (x *Index) Find(key Key) int32 {
	if slot := *x.slot(key); slot != 0 {
		return x.Of[uint32(slot)-1]
	}
	return -1
}

func (x *Index) slot(key Key) *uint64 {
	for h := key.hash; ; h++ {
		s := &x.slots[h&uint64(len(x.slots)-1)]
		if *s == 0 || *s>>32 == key.hash>>32 && bytes.Equal(x.keys[uint32(*s)-1].Bytes, key.Bytes) {
			return s
		}
	}
}
