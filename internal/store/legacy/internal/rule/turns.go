package rule

import (
	"math"
	"slices"
)

const maxTurns = 16

// turn says that the stored samples from a time until the next turn are one replica's. Its id is 0 if that is not known.
type turn struct {
	from int64
	id   uint32
}

// turns ascend. Whose the samples before the first are is not known.
type turns []turn

func (ts turns) index(t int64) int {
	i := len(ts) - 1
	for i >= 0 && ts[i].from > t {
		i--
	}
	return i
}

func (ts turns) at(t int64) uint32 {
	if i := ts.index(t); i >= 0 {
		return ts[i].id
	}
	return 0
}

// allOf reports whether a replica has all of [from, to].
func (ts turns) allOf(id uint32, from, to int64) bool {
	i := ts.index(to)
	return i >= 0 && ts[i].id == id && ts[i].from <= from
}

// give makes [from, to] a replica's. The oldest turns are forgotten, but never this one.
func (ts *turns) give(id uint32, from, to int64) {
	if ts.allOf(id, from, to) {
		return
	}
	put, end := []turn{{from, id}}, len(*ts)
	if to != math.MaxInt64 {
		put, end = append(put, turn{to + 1, ts.at(to + 1)}), ts.index(to+1)+1
	}
	list := slices.Replace(*ts, ts.index(from-1)+1, end, put...)
	list = slices.CompactFunc(list, func(a, b turn) bool { return a.id == b.id })
	for len(list) > maxTurns {
		if list.index(from) > 0 {
			list = slices.Delete(list, 0, 1)
		} else {
			list[1].id = 0
			list = slices.Delete(list, 2, 3)
		}
	}
	*ts = list
}
