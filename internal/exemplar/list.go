package exemplar

import (
	"slices"
	"sort"
)

// chunkBytes bounds what an insertion reads and copies. That is about 16 exemplars with a trace id each.
const chunkBytes = 1 << 10

// list is one series' records in order, cut into chunks that are never empty. The bytes of a chunk never change, so a
// shallow copy of a list is a snapshot.
type list []Records

// insert adds a record, unless the list has that record, or its twin right before or after it.
func (l *list) insert(r record) (added bool) {
	chunks := *l
	if len(chunks) == 0 {
		*l = chunks.append(r)
		return true
	}
	i := chunks.chunkFor(r)
	var before, after record
	rest := chunks[i]
	for len(rest) > 0 && rest.head().compare(r) <= 0 {
		before = rest.head()
		rest = rest.tail()
	}
	if len(rest) > 0 {
		after = rest.head()
	} else if i+1 < len(chunks) {
		after = chunks[i+1].head()
	}
	if before != nil && (before.compare(r) == 0 || before.isTwinOf(r)) {
		return false
	}
	if after != nil && after.isTwinOf(r) {
		return false
	}
	*l = chunks.with(r, i, len(chunks[i])-len(rest))
	return true
}

// append adds a record at the end.
func (l list) append(r record) list {
	if len(l) == 0 {
		return list{slices.Clone(Records(r))}
	}
	last := len(l) - 1
	return l.with(r, last, len(l[last]))
}

// chunkFor returns the last chunk that does not begin after r, or else the first.
func (l list) chunkFor(r record) int {
	last := len(l) - 1
	if l[last].head().compare(r) <= 0 {
		return last
	}
	next := sort.Search(last, func(i int) bool { return l[i].head().compare(r) > 0 })
	return max(next-1, 0)
}

// with puts r at an offset of chunk i.
func (l list) with(r record, i, offset int) list {
	chunk := l[i]
	fits := len(chunk)+len(r) <= chunkBytes
	if offset == len(chunk) && fits {
		l[i] = append(l[i], r...)
		return l
	}
	if offset == len(chunk) && i == len(l)-1 {
		l[i] = slices.Clone(chunk) // without the spare capacity
		return append(l, slices.Clone(Records(r)))
	}
	chunk = slices.Concat(chunk[:offset], Records(r), chunk[offset:])
	if fits {
		l[i] = chunk
		return l
	}
	second := chunk.tail()
	for len(second.tail()) > len(chunk)/2 {
		second = second.tail()
	}
	first := chunk[:len(chunk)-len(second)]
	return slices.Replace(l, i, i+1, slices.Clone(first), slices.Clone(second))
}

// dropOldest removes the first record, and returns its size.
func (l *list) dropOldest() int {
	chunks := *l
	size := chunks[0].headSize()
	chunks[0] = chunks[0].tail()
	if len(chunks[0]) == 0 {
		chunks[0] = nil
		*l = chunks[1:]
	}
	return size
}

// around returns the chunks that may have records from mint to maxt, both inclusive.
func (l list) around(mint, maxt int64) list {
	end := sort.Search(len(l), func(i int) bool { return l[i].head().time() > maxt })
	start := sort.Search(end, func(i int) bool { return l[i].head().time() >= mint })
	return l[max(start-1, 0):end]
}

// all visits the records in order.
func (l list) all(yield func(record) bool) {
	for _, rest := range l {
		for ; len(rest) > 0; rest = rest.tail() {
			if !yield(rest.head()) {
				return
			}
		}
	}
}

// between copies the records from mint to maxt, both inclusive.
func (l list) between(mint, maxt int64) Records {
	all := slices.Concat(l...)
	for len(all) > 0 && all.head().time() < mint {
		all = all.tail()
	}
	later := all
	for len(later) > 0 && later.head().time() <= maxt {
		later = later.tail()
	}
	return all[:len(all)-len(later)]
}
