package labelpool

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/zeebo/xxh3"
)

// Dictionary holds each pair of a name and a value once, for all the shards of a node. A pod's series lie on dozens of those, and
// each would otherwise keep the pod's name, its uid and its containers' ids. It only grows, and is safe for concurrent use.
type Dictionary struct {
	seed    uint64
	token   *token
	stripes [1 << stripeBits]stripe
	chunks  atomic.Pointer[chunks]

	appending sync.Mutex // guards free, and changes of chunks. It is taken under a stripe's lock
	free      []byte     // the unused end of the last chunk

	// These are what isWasteful goes by.
	size, settled atomic.Int64 // bytes: all, and those that were copied here or came to a node's first before any set was freed
	replaces      bool         // an earlier one
	joined, freed atomic.Int64 // sets of labels, as far as their pools have told

	unowned atomic.Int64 // bytes that closed pools have brought, and no other counts yet
}

// A token lives as long as a Dictionary's pairs do, since each Text of them has it. The runtime would pack a smaller one with other objects.
type token [16]byte

// chunks holds pairs as wire.AppendLabels writes them. A pair's offset is the number of its chunk and its place in that.
type chunks [][]byte

const (
	chunkBits  = 16
	chunkBytes = 1 << chunkBits
)

// from returns the bytes that begin with a pair.
func (c chunks) from(at int) []byte { return c[at>>chunkBits][at&(chunkBytes-1):] }

// stripe finds the pairs whose hashes end in its number.
type stripe struct {
	sync.Mutex
	// Open addressing, at most three quarters full. A slot has an offset plus 1, and above that the top of the pair's hash. So
	// a search reads no pair but the one that it is looking for, and growing reads none.
	slots []uint64
	pairs int
	_     [24]byte // fills the cache line
}

const (
	stripeBits = 6
	offsetBits = 38 // 256 GiB
	// slotBytes is what a pair takes of its stripe, on average.
	slotBytes = 14
)

// NewDictionary returns an empty one.
func NewDictionary() *Dictionary {
	d := &Dictionary{token: new(token), seed: rand.Uint64()}
	d.chunks.Store(new(chunks))
	return d
}

// intern returns the offset of a pair, and the bytes that it has taken if it is new. isCopy says that its series is not new.
func (d *Dictionary) intern(item []byte, isCopy bool) (at, size int) {
	hash := xxh3.HashSeed(item, d.seed)
	s := &d.stripes[hash%uint64(len(d.stripes))]
	s.Lock()
	defer s.Unlock()
	if 4*s.pairs >= 3*len(s.slots) {
		s.grow()
	}
	tag := hash >> offsetBits
	for i := tag; ; i++ {
		slot := &s.slots[i&uint64(len(s.slots)-1)]
		if *slot == 0 {
			at = d.append(item)
			*slot = tag<<offsetBits | uint64(at+1)
			s.pairs++
			size = len(item) + slotBytes
			d.size.Add(int64(size))
			if isCopy || (!d.replaces && d.freed.Load() == 0) {
				d.settled.Add(int64(size))
			}
			return at, size
		}
		at = int(*slot&(1<<offsetBits-1)) - 1
		if *slot>>offsetBits == tag && beginsWithPair(d.chunks.Load().from(at), item) {
			return at, 0
		}
	}
}

func (s *stripe) grow() {
	old := s.slots
	s.slots = make([]uint64, max(2*len(old), 8))
	mask := uint64(len(s.slots) - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		i := slot >> offsetBits
		for s.slots[i&mask] != 0 {
			i++
		}
		s.slots[i&mask] = slot
	}
}

// append stores a pair, and returns its offset. One that is longer than a chunk gets a chunk of its own size.
func (d *Dictionary) append(item []byte) (at int) {
	d.appending.Lock()
	defer d.appending.Unlock()
	all := *d.chunks.Load()
	if len(item) > len(d.free) {
		size := chunkBytes
		if len(item) > chunkBytes/8 { // Further pairs of that length would leave much of each chunk unused.
			size = len(item)
		}
		d.free = make([]byte, size)
		longer := append(all, d.free)
		d.chunks.Store(&longer)
		all = longer
	}
	last := len(all) - 1
	at = last<<chunkBits + len(all[last]) - len(d.free)
	d.free = d.free[copy(d.free, item):]
	return at
}

// isWasteful reports whether a new Dictionary would be much smaller. It would be if a third of the series have gone, or if those
// that came and went may have brought a third of the bytes, as when a label has a request's id.
func (d *Dictionary) isWasteful() bool {
	size, freed := d.size.Load(), d.freed.Load()
	if freed == 0 || size < chunkBytes {
		return false
	}
	return 3*freed > d.joined.Load() || 2*size > 3*d.settled.Load()+2*chunkBytes
}

// Dictionaries has the Dictionary that a node's pools should use. An earlier one is garbage once they have all been renewed.
// The zero value is ready, and it is safe for concurrent use.
type Dictionaries struct {
	mu       sync.Mutex
	current  *Dictionary
	previous weak.Pointer[token] // of the Dictionary before
}

// Current returns the Dictionary for a new Pool. It begins another when the last holds much that no series has, but never a
// third. Retired series keep their Dictionary until a checkpoint, so a runaway that retires in waves would be copied with each wave.
func (ds *Dictionaries) Current() *Dictionary {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	switch last := ds.current; {
	case last == nil:
		ds.current = NewDictionary()
	case last.isWasteful() && ds.previous.Value() == nil:
		ds.previous = weak.Make(last.token)
		ds.current = NewDictionary()
		ds.current.replaces = true
	}
	return ds.current
}
