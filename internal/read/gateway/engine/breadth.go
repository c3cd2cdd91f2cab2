package engine

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// breadths remembers about the most series that a selector has lately had, by the names of the labels that it fixes. So a
// panel about one pod is known to be small before its metric has ever been read. Racing updates may lose one, and selectors may
// share a slot, which only makes the small look large.
type breadths [1 << 10]atomic.Int64

// breadthMemory is in about how many reads a large one is forgotten.
const breadthMemory = 1024

func (b *breadths) slot(l *leaf.Leaf) *atomic.Int64 {
	var h uint64
	for _, m := range l.Matchers {
		if m.Type == labels.MatchEqual {
			h = h*31 + xxhash.Sum64String(m.Name)
		}
	}
	return &b[h%uint64(len(b))]
}

func (b *breadths) note(l *leaf.Leaf, series int64) {
	slot := b.slot(l)
	was := slot.Load()
	slot.Store(max((series+1)*breadthMemory, was-was/breadthMemory))
}

// of returns false if no such selector has been read.
func (b *breadths) of(l *leaf.Leaf) (series int64, known bool) {
	series = b.slot(l).Load() / breadthMemory
	return series, series > 0
}
