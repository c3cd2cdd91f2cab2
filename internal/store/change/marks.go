// Package change remembers, in bounded memory, what a shard's log has written since a given position.
//
// When it has to forget, it errs on the side of reporting more change than there was, or says that it cannot tell.
// Nothing here locks.
package change

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/wire"
)

const (
	// maxMarks keeps an answer's error within about a third of its age, which is the margin that result caches allow.
	maxMarks = 32
	// maxSharedMarks keeps it within a twentieth. A rule that runs 15 s behind asks once a minute, and repeats its last
	// evaluation if the answer is some 10 s early.
	maxSharedMarks = 256
	// grain is how far apart two times must be, in milliseconds, to get a mark each.
	grain = 1000
	// horizon is the age, in milliseconds, past which marks are the first to be joined.
	horizon = 3600_000
)

// Marks answers "what is the oldest time written after this index?". Both fields ascend along the list, because a
// write makes every earlier mark with a newer time useless.
type Marks []mark

// A mark says that the entries after the mark before it, up to index, wrote nothing older than t.
type mark struct {
	index uint64
	t     int64
}

// Add notes that the entry at index wrote nothing older than t.
func (m *Marks) Add(index uint64, t int64) { m.add(index, t, maxMarks) }

func (m *Marks) add(index uint64, t int64, most int) {
	list := *m
	for len(list) > 0 && list[len(list)-1].t >= t {
		list = list[:len(list)-1]
	}
	if n := len(list); n > 0 && uint64(t-list[n-1].t) < grain {
		list[n-1].index, *m = index, list
		return
	}
	if len(list) >= most {
		i := list.cheapestJoin(t)
		list[i].index = list[i+1].index
		list = slices.Delete(list, i+1, i+2)
	}
	*m = append(list, mark{index, t})
}

// lastLine returns the address of what Add reads first, for lane.Prefetch.
func (m Marks) lastLine() uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(m))) + uintptr(len(m)-1)*unsafe.Sizeof(mark{})
}

// cheapestJoin picks the mark to join with the next so that each mark's error stays in proportion to its age.
func (m Marks) cheapestJoin(now int64) (best int) {
	if uint64(now-m[2].t) > horizon {
		return 0
	}
	bestWidth, bestAge := math.MaxFloat64/horizon, 1.0
	for i := range len(m) - 2 {
		width, age := float64(uint64(m[i+2].t-m[i].t)), float64(now-m[i+2].t)
		if width*bestAge < bestWidth*age {
			best, bestWidth, bestAge = i, width, age
		}
	}
	return best
}

// Oldest returns a time no later than the oldest written after the index, or math.MaxInt64 if none was.
func (m Marks) Oldest(since uint64) int64 {
	t := int64(math.MaxInt64)
	for i := len(m) - 1; i >= 0 && m[i].index > since; i-- {
		t = m[i].t
	}
	return t
}

// Last returns the index of the last write.
func (m Marks) Last() uint64 {
	if len(m) == 0 {
		return 0
	}
	return m[len(m)-1].index
}

// Append encodes m.
func (m Marks) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(m)))
	for _, x := range m {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, x.index), x.t)
	}
	return dst
}

// ReadMarks decodes what Append wrote.
func ReadMarks(r *wire.Reader) (m Marks) {
	for range r.Count() {
		m = append(m, mark{r.Uvarint(), r.Varint()})
	}
	return m
}
