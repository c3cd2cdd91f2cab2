package objects

import (
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/store/partcache"
)

// A write does not wait for the parts that it needs. It asks for them and is sent again, so they must still be there then,
// whether or not the cache has room. heldBytes is enough for hundreds of series, and a write of more gets further with each try.
const (
	heldFor   = 30 * time.Second
	heldBytes = 64 << 20
)

// heldParts keeps the parts that writes have lately asked for in memory. The zero value is empty.
type heldParts struct {
	mu     sync.RWMutex
	parts  map[partcache.Key][]byte
	order  []partcache.Key // the oldest first
	size   int
	expiry *time.Timer
}

func (h *heldParts) get(k partcache.Key) []byte {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.parts[k]
}

// put takes a copy of a part of any size.
func (h *heldParts) put(k partcache.Key, data []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.parts[k] != nil {
		return
	}
	for len(h.order) > 0 && h.size > heldBytes {
		h.size -= len(h.parts[h.order[0]])
		delete(h.parts, h.order[0])
		h.order = h.order[1:]
	}
	if h.expiry == nil {
		h.parts = map[partcache.Key][]byte{}
		h.expiry = time.AfterFunc(heldFor, h.clear)
	}
	h.expiry.Reset(heldFor)
	h.parts[k] = slices.Clone(data)
	h.order = append(h.order, k)
	h.size += len(data)
}

func (h *heldParts) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	clear(h.parts)
	h.order = nil
	h.size = 0
}
