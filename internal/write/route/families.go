package route

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A shard keeps a family's last eight descriptions. While a family has had no more than settledFamily in one period, a
	// gateway sends each of them once. With more, one may have been pushed out, so it sends every mention.
	settledFamily = 4
	knownFamilies = 1 << 15
)

// families has the keys of the descriptions that each metric family has had in a period.
type families struct {
	mu   sync.Mutex
	sent *simplelru.LRU[Key, []Key]
}

// noteDescribed records that a shard has been sent a description.
func (w *Writer) noteDescribed(d description) {
	if d.key == (Key{}) { // see skipDescriptions
		return
	}
	f := &w.families
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sent == nil {
		f.sent, _ = simplelru.NewLRU[Key, []Key](knownFamilies, nil) // fails only for a size below 1
	}
	keys, _ := f.sent.Get(d.family)
	if len(keys) > settledFamily {
		return
	}
	if !slices.Contains(keys, d.key) {
		keys = append(keys, d.key)
		f.sent.Add(d.family, keys)
	}
	if len(keys) <= settledFamily {
		w.described.put(series{key: d.key})
		return
	}
	for _, key := range keys {
		w.described.put(series{key: key, place: place{ref: noRef}})
	}
}
