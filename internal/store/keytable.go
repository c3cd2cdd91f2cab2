package store

import (
	"math/bits"
	"runtime"

	"harborline.example/tidemark/internal/store/segment"
)

// keyTable finds a live series' slot by its key, by open addressing. A cell holds the slot plus 1, and in the bits that slots
// do not need a tag from the key. So a search visits no series but the one that it finds, even in a table that is nearly full.
// The cell of a series that has retired stays until the table is rebuilt.
type keyTable struct {
	cells    []uint32
	slotMask uint32
	used     int // cells
}

// A table is rebuilt when fullPercent of its cells are used, or live series have under emptyPercent. It is then tidyPercent full,
// or grownPercent if none has retired.
const fullPercent, emptyPercent, grownPercent, tidyPercent = 85, 50, 60, 70

// home returns the first cell to try for the low half of a key, and its tag.
func (t *keyTable) home(low uint64) (cell int, tag uint32) {
	mixed := low * 0x9e3779b97f4a7c15 // A pair's streams differ from their series only in the low bits.
	at, _ := bits.Mul64(mixed, uint64(len(t.cells)))
	return int(at), uint32(low) &^ t.slotMask
}

func (t *keyTable) next(cell int) int {
	if cell+1 == len(t.cells) {
		return 0
	}
	return cell + 1
}

// put adds a key that the table lacks, and has room for.
func (t *keyTable) put(low uint64, slot uint32) {
	i, tag := t.home(low)
	for t.cells[i] != 0 {
		i = t.next(i)
	}
	t.cells[i] = tag | (slot + 1)
	t.used++
}

func (l *liveSet) find(k segment.Key) (slot uint32, ok bool) {
	t := &l.byKey
	if len(t.cells) == 0 {
		return 0, false
	}
	for i, tag := t.home(k.Lo); t.cells[i] != 0; i = t.next(i) {
		cell := t.cells[i]
		if slot := cell&t.slotMask - 1; cell&^t.slotMask == tag && l.has(slot) && l.keyAt(slot) == k {
			return slot, true
		}
	}
	return 0, false
}

// warmKeys brings what find will touch first into the cache, with the misses overlapped.
func (l *liveSet) warmKeys(keys []segment.Key) {
	t := &l.byKey
	if len(t.cells) == 0 {
		return
	}
	var sum uint32
	for _, k := range keys {
		i, _ := t.home(k.Lo)
		sum += t.cells[i]
	}
	runtime.KeepAlive(sum)
}

// index adds to the table a series that has just been given its slot.
func (l *liveSet) index(slot uint32, k segment.Key) {
	t := &l.byKey
	switch {
	case 100*(t.used+1) <= fullPercent*len(t.cells) && slot < t.slotMask:
		t.put(k.Lo, slot)
	case t.used < len(l.series):
		l.rehash(grownPercent)
	default:
		l.rehash(tidyPercent)
	}
}

// rehash builds the table afresh, about so many percent full.
func (l *liveSet) rehash(percent int) {
	t := &l.byKey
	size := 100*len(l.series)/percent + 4
	if size <= cap(t.cells) && size >= cap(t.cells)-cap(t.cells)/8 {
		t.cells = t.cells[:cap(t.cells)]
		clear(t.cells)
	} else {
		t.cells = make([]uint32, size)
	}
	t.used = 0
	t.slotMask = uint32(uint64(1)<<min(bits.Len(uint(2*len(l.places))), 32) - 1)
	for slot, place := range l.places {
		if place != 0 {
			t.put(l.identities[place-1].digest.low(), uint32(slot))
		}
	}
}
