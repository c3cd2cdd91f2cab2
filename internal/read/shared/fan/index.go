package fan

import (
	"math/bits"
	"slices"
)

// Index gives 64-bit hashes the numbers from 0 on. The hashes can be made on any core, and it is small enough to stay in one's
// cache. The zero value is empty. Many may read it at once.
type Index struct {
	Hashes []uint64 // by number
	slots  []int32  // open addressing: a number plus one, or 0. At most half full.
}

func (x *Index) slot(hash uint64) *int32 {
	for h := hash; ; h++ {
		if s := &x.slots[h&uint64(len(x.slots)-1)]; *s == 0 || x.Hashes[*s-1] == hash {
			return s
		}
	}
}

// Find returns the number of a hash, or -1.
func (x *Index) Find(hash uint64) int {
	if len(x.slots) == 0 {
		return -1
	}
	return int(*x.slot(hash)) - 1
}

// Reserve makes room for so many more.
func (x *Index) Reserve(more int) {
	if len(x.slots) > 2*(len(x.Hashes)+more) {
		return
	}
	x.Hashes, x.slots = slices.Grow(x.Hashes, more), make([]int32, 2<<bits.Len(uint(len(x.Hashes)+more)))
	for i, hash := range x.Hashes {
		*x.slot(hash) = int32(i + 1)
	}
}

// Add finds or gives a number.
func (x *Index) Add(hash uint64) (number int, isNew bool) {
	if len(x.slots) <= 2*(len(x.Hashes)+1) {
		x.Reserve(len(x.Hashes) + 1)
	}
	s := x.slot(hash)
	isNew = *s == 0
	if isNew {
		x.Hashes = append(x.Hashes, hash)
		*s = int32(len(x.Hashes))
	}
	return int(*s) - 1, isNew
}

// Bytes returns x's memory.
func (x *Index) Bytes() int { return 8*cap(x.Hashes) + 4*len(x.slots) }
