package store

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/store/index"
)

// A variety is the values that a shard's live series have for one key, as hashes side by side. A look-up over all series asks a
// thousand shards that mostly repeat each other, and following each one's texts would cost a cache miss apiece.
type variety struct {
	key     index.Key
	covered int // how many of the nameless index's slots
	hashes  []uint64
	slots   []uint32 // of a series with each
	ends    []int    // of each in texts
	texts   []byte
}

func (v *variety) text(i int) string {
	start := 0
	if i > 0 {
		start = v.ends[i-1]
	}
	return string(v.texts[start:v.ends[i]])
}

// varietyOf returns what is true until mu is released, which the caller holds.
func (sh *Shard) varietyOf(key index.Key) *variety {
	all, n := sh.namelessIndex().Slots, &sh.nameless
	n.build.Lock()
	defer n.build.Unlock()
	i := slices.IndexFunc(n.varieties, func(v *variety) bool { return v.key == key })
	if i < 0 {
		key.Label = strings.Clone(key.Label)
		i, n.varieties = len(n.varieties), append(n.varieties, &variety{key: key})
	}
	v := n.varieties[i]
	if v.covered == len(all) {
		return v
	}
	var seen hashSet
	var scratch []byte
	for _, slot := range slices.Backward(all[v.covered:]) { // The youngest is the likeliest to have samples in a range.
		text := key.Of(&sh.live, slot, &scratch)
		if hash := xxh3.HashString(text); text != "" && !seen.has(hash) {
			seen.add(hash)
			v.hashes, v.slots = append(v.hashes, hash), append(v.slots, slot)
			v.texts = append(v.texts, text...)
			v.ends = append(v.ends, len(v.texts))
		}
	}
	v.covered = len(all)
	return v
}

// listVariety adds to l the values of all the live series that pass a test, but for those that a fork of it has. It returns false
// if it could not tell for some.
func (sh *Shard) listVariety(l *Listing, passes func(slot uint32) bool) bool {
	v, whole := sh.varietyOf(l.key), true
	l.news = l.news[:0]
	l.shared.mu.RLock()
	for i, hash := range v.hashes {
		if !l.shared.hashes.has(hash) {
			l.news = append(l.news, i)
		}
	}
	l.shared.mu.RUnlock()
	if len(l.news) == 0 {
		return true
	}
	l.news = slices.DeleteFunc(l.news, func(i int) bool {
		ok := passes(v.slots[i])
		whole = whole && ok
		return !ok
	})
	for _, i := range l.news {
		l.addSeries(v.text(i), &sh.live, v.slots[i])
	}
	l.shared.mu.Lock()
	defer l.shared.mu.Unlock()
	for _, i := range l.news {
		l.shared.hashes.add(v.hashes[i])
	}
	return whole
}

// sharedHashes are those of the values that some fork of a Listing has.
type sharedHashes struct {
	mu     sync.RWMutex
	hashes hashSet
}

// hashSet uses open addressing, and is at most a quarter full. It never has 0.
type hashSet struct {
	table []uint64
	len   int
}

func (s *hashSet) find(hash uint64) *uint64 {
	for i, mask := hash, uint64(len(s.table)-1); ; i++ {
		if p := &s.table[i&mask]; *p == hash || *p == 0 {
			return p
		}
	}
}

func (s *hashSet) has(hash uint64) bool { return s.len > 0 && *s.find(hash) != 0 }

func (s *hashSet) add(hash uint64) {
	if old := s.table; 4*s.len >= len(old) {
		s.table = make([]uint64, max(4*len(old), 64))
		for _, h := range old {
			if h != 0 {
				*s.find(h) = h
			}
		}
	}
	*s.find(hash) = hash
	s.len++
}
