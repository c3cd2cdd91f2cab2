package quota

import (
	"cmp"
	"slices"
)

// timeline sums weights by time. It is filled, sealed, and then asked.
type timeline []moment

type moment struct{ at, weight int64 }

func (l timeline) seal() {
	slices.SortFunc(l, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(l); i++ {
		l[i].weight += l[i-1].weight
	}
}

// before returns the weight of all that is earlier than t.
func (l timeline) before(t int64) int64 {
	i, _ := slices.BinarySearchFunc(l, t, func(m moment, t int64) int { return cmp.Compare(m.at, t) })
	if i == 0 {
		return 0
	}
	return l[i-1].weight
}
