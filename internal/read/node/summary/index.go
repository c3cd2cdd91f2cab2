package summary

import "math/bits"

// maxUnindexed is the length up to which a list is searched in turn.
const maxUnindexed = 8

// keyed is a list of keys without repeats.
type keyed[K any] interface {
	count() int
	key(i int) K
	is(i int, key K) bool
}

type hashable interface{ Hash() uint64 }

// index finds a key in a list. It is open addressing with positions plus one, at most three quarters
// full, and nil for a short list. A map would cost a small part more than all else in it.
type index []int32

func find[K hashable, L keyed[K]](x index, list L, key K) (int, bool) {
	if x != nil {
		i := int(*slot(x, list, key)) - 1
		return i, i >= 0
	}
	for i := range list.count() {
		if list.is(i, key) {
			return i, true
		}
	}
	return 0, false
}

func slot[K hashable, L keyed[K]](x index, list L, key K) *int32 {
	for h := key.Hash(); ; h++ {
		if s := &x[h&uint64(len(x)-1)]; *s == 0 || list.is(int(*s-1), key) {
			return s
		}
	}
}

// extend returns the index of list, given that of all but its last item, or nil.
func extend[K hashable, L keyed[K]](x index, list L) index {
	n := list.count()
	if n <= maxUnindexed {
		return nil
	}
	first := n - 1
	if 3*len(x) < 4*n {
		x = make(index, 1<<bits.Len(uint(n+n/3)))
		first = 0
	}
	for i := first; i < n; i++ {
		x.insert(list.key(i).Hash(), i)
	}
	return x
}

// insert adds position i, whose key is not in the index.
func (x index) insert(hash uint64, i int) {
	mask := uint64(len(x) - 1)
	for x[hash&mask] != 0 {
		hash++
	}
	x[hash&mask] = int32(i + 1)
}
