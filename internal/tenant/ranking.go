package tenant

import (
	"cmp"
	"container/heap"
)

// A Ranking tells which of many tenants comes first, as when one of them must give up room. Ties go by name.
type Ranking struct{ heap rankHeap }

// Rank takes over ids. After any change to how a tenant compares, the caller must Update or Remove it before it changes another.
func Rank(ids []ID, compare func(a, b ID) int) *Ranking {
	r := &Ranking{rankHeap{ids: ids, places: make(map[ID]int, len(ids)), compare: compare}}
	for i, id := range ids {
		r.heap.places[id] = i
	}
	heap.Init(&r.heap)
	return r
}

// First returns false if there are no tenants.
func (r *Ranking) First() (ID, bool) {
	if len(r.heap.ids) == 0 {
		return Default, false
	}
	return r.heap.ids[0], true
}

// Update adds a tenant, or moves it to its new place.
func (r *Ranking) Update(id ID) {
	if place, ok := r.heap.places[id]; ok {
		heap.Fix(&r.heap, place)
	} else {
		heap.Push(&r.heap, id)
	}
}

// Remove takes a tenant that is in the ranking.
func (r *Ranking) Remove(id ID) { heap.Remove(&r.heap, r.heap.places[id]) }

type rankHeap struct {
	ids     []ID
	places  map[ID]int
	compare func(a, b ID) int
}

func (h *rankHeap) Len() int { return len(h.ids) }

func (h *rankHeap) Less(i, j int) bool {
	return cmp.Or(h.compare(h.ids[i], h.ids[j]), cmp.Compare(h.ids[i], h.ids[j])) < 0
}

func (h *rankHeap) Swap(i, j int) {
	h.ids[i], h.ids[j] = h.ids[j], h.ids[i]
	h.places[h.ids[i]] = i
	h.places[h.ids[j]] = j
}

func (h *rankHeap) Push(x any) {
	h.places[x.(ID)] = len(h.ids)
	h.ids = append(h.ids, x.(ID))
}

func (h *rankHeap) Pop() any {
	last := h.ids[len(h.ids)-1]
	h.ids = h.ids[:len(h.ids)-1]
	delete(h.places, last)
	return last
}
