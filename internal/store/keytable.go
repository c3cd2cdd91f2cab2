package store

import (
	"math/bits"
	"runtime"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/segment"
)

// keyTable finds a live series' slot by its key. It is in parts, by the leading bits of a hash, and each is rebuilt by itself.
// A single table of four million series would keep writes out for 200 ms.
type keyTable struct {
	parts []*keyPart // by the leading depth bits. A part of a lesser depth is there several times in a row
	depth uint
	cells int // of all parts
	next  int // the place in parts at which shrink goes on
}

// keyPart uses open addressing. A cell holds the slot plus 1, and in the bits that slots do not need a tag from the key. So a
// search visits no series but the one that it finds, even in a part that is nearly full. The cell of a series that has retired stays
// until the part is rebuilt.
type keyPart struct {
	cells    []uint32
	slotMask uint32
	used     int // cells
	depth    uint
}

// A part is rebuilt when fullPercent of its cells are used, or live series have under emptyPercent of the table's. It is then
// tidyPercent full, or grownPercent if none has retired.
const fullPercent, emptyPercent, grownPercent, tidyPercent = 85, 50, 60, 70

const (
	// A part with more series than this is rebuilt as two. That takes under a millisecond.
	partSeries = 16 << 10
	// maxKeyDepth bounds the directory. Keys that a sender has chosen to share so many bits make one large part.
	maxKeyDepth = 14
)

// mix takes the low half of a key. A pair's streams differ from their series only in its low bits.
func mix(low uint64) uint64 { return low * 0x9e3779b97f4a7c15 }

// leading returns so many bits of a key's hash.
func leading(low uint64, depth uint) int { return int(mix(low) >> (64 - depth)) }

// partOf takes a table that has parts.
func (t *keyTable) partOf(low uint64) *keyPart { return t.parts[leading(low, t.depth)] }

// home returns the first cell to try for the low half of a key, and its tag.
func (p *keyPart) home(low uint64) (cell int, tag uint32) {
	at, _ := bits.Mul64(mix(low)<<p.depth, uint64(len(p.cells)))
	return int(at), uint32(low) &^ p.slotMask
}

func (p *keyPart) next(cell int) int {
	if cell+1 == len(p.cells) {
		return 0
	}
	return cell + 1
}

// put adds a key that the part has room for, unless it has that already.
func (p *keyPart) put(low uint64, slot uint32) {
	i, tag := p.home(low)
	for ; p.cells[i] != 0; i = p.next(i) {
		if p.cells[i] == tag|(slot+1) {
			return
		}
	}
	p.cells[i] = tag | (slot + 1)
	p.used++
}

func (l *liveSet) find(k segment.Key) (slot uint32, ok bool) {
	if len(l.byKey.parts) == 0 {
		return 0, false
	}
	p := l.byKey.partOf(k.Lo)
	for i, tag := p.home(k.Lo); p.cells[i] != 0; i = p.next(i) {
		cell := p.cells[i]
		if slot := cell&p.slotMask - 1; cell&^p.slotMask == tag && l.has(slot) && l.keyAt(slot) == k {
			return slot, true
		}
	}
	return 0, false
}

// warmKeys brings what find will touch first into the cache, with the misses overlapped.
func (l *liveSet) warmKeys(keys []segment.Key) {
	if len(l.byKey.parts) == 0 {
		return
	}
	var sum uint32
	for _, k := range keys {
		p := l.byKey.partOf(k.Lo)
		i, _ := p.home(k.Lo)
		sum += p.cells[i]
	}
	runtime.KeepAlive(sum)
}

// index adds to the table a series that has just been given its slot.
func (l *liveSet) index(slot uint32, k segment.Key) {
	t := &l.byKey
	if len(t.parts) == 0 {
		l.indexAll()
		return
	}
	p := t.partOf(k.Lo)
	if 100*(p.used+1) <= fullPercent*len(p.cells) && slot < p.slotMask {
		p.put(k.Lo, slot)
		return
	}
	at := leading(k.Lo, t.depth)
	members, percent := l.membersOf(at), tidyPercent
	if len(members) >= p.used {
		percent = grownPercent
	}
	l.rebuildPart(at, append(members, keyedSlot{k.Lo, slot}), percent)
}

type keyedSlot struct {
	low  uint64
	slot uint32
}

// membersOf returns the live series of the part at a place in the directory. One whose slot an earlier member had may come twice.
func (l *liveSet) membersOf(at int) []keyedSlot {
	const batch = 64 // series whose cache misses overlap
	p := l.byKey.parts[at]
	members := make([]keyedSlot, 0, p.used+1)
	for _, cell := range p.cells {
		if slot := cell&p.slotMask - 1; slot < l.slots() {
			members = append(members, keyedSlot{slot: slot})
		}
	}
	var lines [2 * batch]uintptr
	prefix, kept := at>>(l.byKey.depth-p.depth), members[:0]
	for from := -2 * batch; from < len(members); from += batch {
		some := func(ahead int) []keyedSlot {
			return members[min(max(from+ahead, 0), len(members)):min(max(from+ahead+batch, 0), len(members))]
		}
		wanted := lines[:0]
		for _, m := range some(2 * batch) {
			wanted = append(wanted, l.places.Address(m.slot))
		}
		for _, m := range some(batch) {
			wanted = append(wanted, l.identities.Address(*l.places.At(m.slot)-1))
		}
		lane.Prefetch(wanted)
		for _, m := range some(0) {
			if !l.has(m.slot) {
				continue
			}
			if m.low = l.identityAt(m.slot).digest.low(); leading(m.low, p.depth) == prefix {
				kept = append(kept, m)
			}
		}
	}
	return kept
}

// rebuildPart replaces the part at a place in the directory with one or two that have its members, and are about so many percent full.
func (l *liveSet) rebuildPart(at int, members []keyedSlot, percent int) {
	t := &l.byKey
	old := t.parts[at]
	prefix, depth := at>>(t.depth-old.depth), old.depth
	t.cells -= len(old.cells)
	sizes := []int{len(members)}
	if len(members) > partSeries && depth < maxKeyDepth {
		depth++
		prefix *= 2
		sizes = []int{0, 0}
		for _, m := range members {
			sizes[leading(m.low, depth)-prefix]++
		}
	}
	if depth > t.depth {
		t.deepen()
	}
	for i, size := range sizes {
		l.newPart(prefix+i, depth, size, percent)
	}
	for _, m := range members {
		t.partOf(m.low).put(m.low, m.slot)
	}
}

func (t *keyTable) deepen() {
	parts := make([]*keyPart, 2*len(t.parts))
	for i := range parts {
		parts[i] = t.parts[i/2]
	}
	t.parts = parts
	t.depth++
}

// newPart puts an empty part in the directory, for so many series whose hashes begin with some bits.
func (l *liveSet) newPart(prefix int, depth uint, series, percent int) {
	t := &l.byKey
	p := &keyPart{cells: make([]uint32, 100*series/percent+4), depth: depth}
	p.slotMask = uint32(uint64(1)<<min(bits.Len(2*uint(l.slots())), 32) - 1)
	t.cells += len(p.cells)
	places := 1 << (t.depth - depth)
	for i := range places {
		t.parts[prefix*places+i] = p
	}
}

// shrinkKeys follows the removal of so many series. If the table is mostly empty, it rebuilds parts in proportion to those.
func (l *liveSet) shrinkKeys(removed int) {
	t := &l.byKey
	for budget := max(8*removed, 1); budget > 0 && 100*int(l.series.Len()) < emptyPercent*t.cells; {
		at := t.next % len(t.parts)
		p := t.parts[at]
		budget -= len(p.cells)
		l.rebuildPart(at, l.membersOf(at), tidyPercent)
		t.next = (at>>(t.depth-p.depth) + 1) << (t.depth - p.depth)
	}
}

// indexAll builds the table afresh.
func (l *liveSet) indexAll() {
	depth := min(uint(bits.Len32(l.series.Len()/partSeries)), maxKeyDepth)
	l.byKey = keyTable{parts: make([]*keyPart, 1<<depth), depth: depth}
	sizes := make([]int, 1<<depth)
	for _, id := range l.identities.All() {
		sizes[leading(id.digest.low(), depth)]++
	}
	for i, size := range sizes {
		l.newPart(i, depth, size, tidyPercent)
	}
	var capacity [viewLen]keyedSlot
	some := capacity[:0]
	for slot := range l.all {
		some = append(some, keyedSlot{l.identityAt(slot).digest.low(), slot})
		if len(some) == cap(some) {
			l.byKey.putAll(some)
			some = some[:0]
		}
	}
	l.byKey.putAll(some)
}

// putAll is put for some keys, with their waits for memory overlapped.
func (t *keyTable) putAll(some []keyedSlot) {
	var sum uint32
	for _, k := range some {
		p := t.partOf(k.low)
		i, _ := p.home(k.low)
		sum += p.cells[i]
	}
	runtime.KeepAlive(sum)
	for _, k := range some {
		t.partOf(k.low).put(k.low, k.slot)
	}
}
