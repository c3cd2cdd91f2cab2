package cache

import (
	"container/list"
	"slices"

	"harborline.example/tidemark/internal/tenant"
)

// A tier says how much an item is worth. A shelf that must shrink takes from the lowest tier that has more than its share.
type tier int

// An item is new until it is used again. Most new items are of queries that never repeat.
const (
	plainNew tier = iota
	preferredNew
	plainUsed
	preferredUsed
	tiers
)

// sixteenths are the tiers' shares of a shelf's room.
var sixteenths = [tiers]int64{plainNew: 1, preferredNew: 3, plainUsed: 4}

func tierOf(preferred, used bool) (t tier) {
	if preferred {
		t += preferredNew
	}
	if used {
		t += plainUsed
	}
	return t
}

// A shelf has one tenant's items of an LRU.
type shelf struct {
	owner  tenant.Scope
	queues [tiers]list.List // of items, longest unused first
	bytes  [tiers]int64
	total  int64
	index  int // in its shelfHeap
}

// lowest returns the first tier that has an item, or tiers.
func (s *shelf) lowest() (t tier) {
	for t < tiers && s.queues[t].Len() == 0 {
		t++
	}
	return t
}

// toTakeFrom returns the tier that loses an item when the shelf holds more than room.
// A tier keeps its last item while others can give, so that one larger than the share gets its chance.
func (s *shelf) toTakeFrom(room int64) tier {
	for t := range tiers {
		if s.bytes[t] > room/16*sixteenths[t] && s.queues[t].Len() > 1 {
			return t
		}
	}
	return s.lowest()
}

// A shelfHeap has the largest first.
type shelfHeap []*shelf

func (h *shelfHeap) Len() int           { return len(*h) }
func (h *shelfHeap) Less(i, j int) bool { return (*h)[i].total > (*h)[j].total }

func (h *shelfHeap) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (h *shelfHeap) Push(x any) {
	s := x.(*shelf)
	s.index = len(*h)
	*h = append(*h, s)
}

func (h *shelfHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return s
}
