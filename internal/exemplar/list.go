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

// last returns the newest record, or nil if there is none.
func (l list) last() record {
	if len(l) == 0 {
		return nil
	}
	rest := l[len(l)-1]
	for len(rest.tail()) > 0 {
		rest = rest.tail()
	}
	return rest.head()
}

// merge adds sorted records to a list that is not empty, in one pass. It rewrites only the chunks that they fall in.
// It leaves out each record that repeats a neighbour, and calls added for the others.
func (l *list) merge(sorted []record, added func(record)) {
	chunks := *l
	first := chunks.chunkFor(sorted[0])
	end := first
	var merged list
	for ; len(sorted) > 0; end++ {
		var next record
		count := len(sorted)
		if end+1 < len(chunks) {
			next = chunks[end+1].head()
			count, _ = slices.BinarySearchFunc(sorted, next, record.compare)
		}
		if count == 0 {
			merged = append(merged, chunks[end])
		} else {
			merged = append(merged, mergeChunk(chunks[end], sorted[:count], next, added)...)
		}
		sorted = sorted[count:]
	}
	*l = slices.Replace(chunks, first, end, merged...)
}

// mergeChunk returns what takes the place of a chunk. next is the record after the chunk, or nil.
func mergeChunk(old Records, sorted []record, next record, added func(record)) (merged list) {
	var before record
	for len(old) > 0 || len(sorted) > 0 {
		after := next
		if len(old) > 0 {
			after = old.head()
		}
		isOldFirst := len(old) > 0 && (len(sorted) == 0 || after.compare(sorted[0]) <= 0)
		if isOldFirst {
			merged = merged.append(after)
			before = after
			old = old.tail()
			continue
		}
		if r := sorted[0]; !r.repeats(before, after) {
			merged = merged.append(r)
			before = r
			added(r)
		}
		sorted = sorted[1:]
	}
	merged.evenOutEnd()
	return merged
}

// evenOutEnd moves records to the last chunk from the one before, until both are about as long.
// Otherwise every late record would split a chunk of one record off a full one.
func (l list) evenOutEnd() {
	last := len(l) - 1
	if last == 0 {
		return
	}
	both := slices.Concat(l[last-1], l[last])
	second := both[len(l[last-1]):]
	for rest := both.tail(); len(rest) > len(second); rest = rest.tail() {
		if len(rest) <= len(both)/2 {
			second = rest
		}
	}
	l[last-1] = slices.Clone(both[:len(both)-len(second)])
	l[last] = slices.Clone(second)
}

// append adds a record at the end.
func (l list) append(r record) list {
	if len(l) == 0 {
		return list{slices.Clone(Records(r))}
	}
	last := len(l) - 1
	if len(l[last])+len(r) <= chunkBytes {
		l[last] = append(l[last], r...)
		return l
	}
	l[last] = slices.Clone(l[last]) // without the spare capacity
	return append(l, slices.Clone(Records(r)))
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

// between copies the records from mint to maxt, both inclusive, but for those that have an earlier twin in l.
// A list has such twins if another record lay between them when the second came.
func (l list) between(mint, maxt int64) (records Records) {
	var earliest map[string]record // by content: the last of a replica's records that was no twin
	for r := range l.all {
		if r.time() > maxt {
			break
		}
		if r.replica() != 0 && r.time() >= earliestTwin(mint) { // Copies differ in what else their chunks have.
			content := string(r[valueAt:replicaAt]) + string(r.labels())
			if first := earliest[content]; first != nil && first.isTwinOf(r) {
				continue
			}
			if earliest == nil {
				earliest = map[string]record{}
			}
			earliest[content] = r
		}
		if r.time() >= mint {
			records = append(records, r...)
		}
	}
	return records
}
