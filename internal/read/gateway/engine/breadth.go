package engine

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// breadths estimates how many series a selector has, from only the names of the labels that it matches by equality. So a
// panel about one pod is known to be small before its metric has ever been read. Each slot holds a slowly decaying maximum.
// Racing updates may be lost. Selectors may share a slot, which only makes a small selector look large.
type breadths [1 << 10]atomic.Int64

// breadthMemory is about how many reads it takes to forget a large read.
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
