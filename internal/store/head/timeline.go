package head

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A timeline is a list of times that only grows. Each of its series has the first so many. The first to get a new time
// adds it, and one that gets another time than the next goes on in a copy, which those that do the same will share.
type timeline struct {
	last  int64
	step  int64  // the first gap
	gaps  []byte // each gap between two times less step, in width bytes
	n     uint32
	width uint8

	// It began with the first kept times of another, if kept is not 0, and then time.
	parent, kept uint32
	time         int64
}

// timelines are those of one generation.
type timelines struct {
	all      []timeline
	recent   []uint32 // by a hash of how they began. It may forget some, which only costs memory
	expected int
}

// gap returns the distance from time i to the next.
func (l *timeline) gap(i uint32) int64 {
	if l.width == 1 {
		return l.step + int64(int8(l.gaps[i]))
	}
	return l.otherGap(i)
}

func (l *timeline) otherGap(i uint32) int64 {
	switch l.width {
	case 0:
		return l.step
	case 2:
		return l.step + int64(int16(binary.LittleEndian.Uint16(l.gaps[2*int(i):])))
	case 4:
		return l.step + int64(int32(binary.LittleEndian.Uint32(l.gaps[4*int(i):])))
	}
	return l.step + int64(binary.LittleEndian.Uint64(l.gaps[8*int(i):]))
}

func appendGap(dst []byte, x int64, width uint8) []byte {
	if width == 1 {
		return append(dst, byte(x))
	}
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], uint64(x))
	return append(dst, b[:width]...)
}

func (l *timeline) add(t int64) {
	if l.n == 1 {
		l.step = t - l.last
	}
	x := t - l.last - l.step
	if cut(x, uint(l.width)) != x {
		l.widen(uint8(1) << bits.Len(uint(bits.Len64(uint64(x^x>>63))/8)))
	}
	l.gaps, l.last, l.n = appendGap(l.gaps, x, l.width), t, l.n+1
}

// widen leaves the old bytes alone, since readers may still have them.
func (l *timeline) widen(width uint8) {
	const capacity = 32
	wider := make([]byte, 0, max(int(l.n), capacity)*int(width))
	for i := range l.n - 1 {
		wider = appendGap(wider, l.gap(i)-l.step, width)
	}
	l.gaps = wider
	l.width = width
}

// follow makes t the time after those of b, and returns the bytes that it took.
func (ls *timelines) follow(b *Buffer, source uint64, t int64) int {
	if b.n > 0 {
		switch l := &ls.all[b.line-1]; {
		case b.n == l.n:
			l.add(t)
			return int(l.width)
		case b.n+1 == l.n && t == l.last, b.t+l.gap(b.n-1) == t:
			return 0
		}
	}
	return ls.branch(b, source, t)
}

func (ls *timelines) branch(b *Buffer, source uint64, t int64) int {
	next := timeline{last: t, n: 1, kept: b.n, time: t}
	if b.n > 0 {
		next.parent = b.line
	}
	if need := max(len(ls.all), ls.expected, 8); len(ls.recent) <= need {
		ls.recent = make([]uint32, 1<<bits.Len(uint(need+need/2)))
	}
	const odd = 0x9e3779b97f4a7c15
	slot := &ls.recent[((source*odd+uint64(next.parent))*odd+uint64(t))*odd>>32&uint64(len(ls.recent)-1)]
	if *slot != 0 {
		if l := &ls.all[*slot-1]; l.time == t && l.parent == next.parent && l.kept == b.n {
			b.line = *slot
			return 0
		}
	}
	if b.n > 0 {
		parent := &ls.all[b.line-1]
		next.last = b.t
		next.n = b.n
		next.step = parent.step
		next.width = parent.width
		next.gaps = slices.Clone(parent.gaps[:int(b.n-1)*int(parent.width)])
		next.add(t)
	}
	if n := len(ls.all); n == cap(ls.all) {
		ls.all = append(make([]timeline, 0, max(ls.expected+ls.expected/16, n+n/4+4)), ls.all...)
	}
	ls.all = append(ls.all, next)
	*slot = uint32(len(ls.all))
	b.line = *slot
	return len(next.gaps)
}
