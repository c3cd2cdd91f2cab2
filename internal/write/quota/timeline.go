package quota

import (
	"cmp"
	"slices"
)

// timeline sums weights by time. It is filled, sealed, and then asked.
type timeline []moment

type moment struct{ at, weight int64 }

// sealed has one moment for each time, since a target's series mostly share theirs. It reorders l.
func (l timeline) sealed() (sums timeline) {
	slices.SortFunc(l, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	var sum int64
	for i, m := range l {
		sum += m.weight
		if i == len(l)-1 || l[i+1].at != m.at {
			sums = append(sums, moment{m.at, sum})
		}
	}
	return sums
}

// before returns the weight of all that is earlier than t.
func (l timeline) before(t int64) int64 {
	i, _ := slices.BinarySearchFunc(l, t, func(m moment, t int64) int { return cmp.Compare(m.at, t) })
	if i == 0 {
		return 0
	}
	return l[i-1].weight
}
