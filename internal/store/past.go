package store

import (
	"math"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/head"
)

// PastLen is the most series that a Past holds, and maxListed the most samples that it lists of each.
const PastLen, maxListed = 64, 128

// Past is what ReadEdge needs of some series' samples from before the last checkpoint, for the windows that begin in a stretch
// of time. It lists the samples in that stretch, counts those after it, and has the last two. It is immutable, and of no use
// after the next checkpoint. Until then only a late sample can change what it tells of, and ReadEdge leaves such a series alone.
type Past struct {
	generation uint64
	from, to   int64 // the stretch

	entries []pastEntry
	lines   []pastLine
	times   []uint32 // less from
	small   []uint16 // less the entry's first
	wide    []float64
}

// pastLine is the times of one or more series.
type pastLine struct {
	at, listed uint16 // in Past.times
	count      int32  // of all samples after from
	last       [2]int64
}

type pastEntry struct {
	ref   batch.Ref
	first float64
	last  [2]float64
	at    uint16 // in Past.small or Past.wide
	line  uint8  // plus one; 0 if the series is left out
	form  pastForm
	rises bool // and has no stale marker
}

type pastForm uint8

const (
	allFirst pastForm = iota
	inSmall
	inWide
)

// Generation changes with each checkpoint.
func (sh *Shard) Generation() uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.generation
}

// Empty reports whether no series had a sample for p.
func (p *Past) Empty() bool { return len(p.times) == 0 }

// Bytes returns the memory of p, which may be nil.
func (p *Past) Bytes() int {
	if p == nil {
		return 0
	}
	return int(unsafe.Sizeof(*p)) + cap(p.entries)*int(unsafe.Sizeof(pastEntry{})) + cap(p.lines)*int(unsafe.Sizeof(pastLine{})) +
		4*cap(p.times) + 2*cap(p.small) + 8*cap(p.wide)
}

// warm reads the middle of what an entry lists.
func (p *Past) warm(e *pastEntry) uint64 {
	l := &p.lines[e.line-1]
	if l.listed == 0 {
		return 0
	}
	place := int64(l.listed) / 2
	return uint64(p.times[int64(l.at)+place]) + math.Float64bits(p.value(e, int32(place)))
}

// entry returns nil unless the hint tells of a series' window.
func (h Hint) entry(generation uint64, ref batch.Ref, w Window) *pastEntry {
	if p := h.Past; p != nil && p.generation == generation && p.from <= w.After && h.Place < len(p.entries) {
		if e := &p.entries[h.Place]; e.ref == ref && e.line > 0 {
			return e
		}
	}
	return nil
}

// pastCut is the samples of a line that a window has. Its places count from the first that is listed, or are negative for the
// last two.
type pastCut struct {
	known              bool
	count, first, last int32
}

// cut finds the samples that a window has before those of shape, and adds them to that.
func (p *Past) cut(l *pastLine, w Window, shape *Shape) (c pastCut) {
	listed := p.times[l.at:][:l.listed]
	timeOf := func(i int32) (t int64, place int32, ok bool) {
		if i < int32(l.listed) {
			return p.from + int64(listed[i]), i, true
		}
		back := i - l.count
		return l.last[(back+2)&1], back, back >= -2
	}
	end := l.count // of the samples up to Until
	for ; end > 0; end-- {
		if t, _, ok := timeOf(end - 1); !ok {
			return c
		} else if t <= w.Until {
			break
		}
	}
	from := int32(0)
	if w.Tail > 0 {
		from = max(end-int32(w.Tail)+shape.Count, 0)
	}
	for ; from < end; from++ {
		t, place, ok := timeOf(from)
		if !ok {
			return c
		}
		if t > w.After {
			c.count = end - from
			c.first = place
			shape.First = t
			t, c.last, _ = timeOf(end - 1)
			if shape.Count == 0 {
				shape.Last = t
			}
			shape.Count += c.count
			break
		}
	}
	c.known = true
	return c
}

func (p *Past) value(e *pastEntry, place int32) float64 {
	switch {
	case place < 0:
		return e.last[place+2]
	case e.form == inSmall:
		return e.first + float64(p.small[int32(e.at)+place])
	case e.form == inWide:
		return p.wide[int32(e.at)+place]
	}
	return e.first
}

// PastReader makes one Past after another. The zero value is ready.
type PastReader struct {
	reader Reader
	past   Past
	series []Series
	places []int
	ends   Ends
}

// ReadPast returns the past of up to PastLen series, for windows that begin in [from, to], which is at most a day long. It leaves
// out those that are not live. Of a series with replicas it has the stream that leads.
func (sh *Shard) ReadPast(r *PastReader, ids []ID, from, to int64) (*Past, error) {
	p := &r.past
	*p = Past{from: from, to: to, lines: p.lines[:0], times: p.times[:0], small: p.small[:0], wide: p.wide[:0]}
	r.series = r.series[:0]
	r.places = r.places[:0]
	var before [PastLen]int64 // the samples before this time are not in the series' current run
	var refs [PastLen]batch.Ref
	sh.reading(func() {
		p.generation = sh.generation
		for i := range ids {
			s, ref := sh.leadOf(&ids[i])
			refs[i] = ref
			if s == nil || s.hasExtra || from+1 < sh.floor {
				continue
			}
			before[i] = s.newest + 1
			if s.buffer.Times() != (head.Times{}) {
				before[i] = sh.arena.Begins(&s.buffer)
			}
			if before[i] > from+1 {
				r.series, r.places = append(r.series, s.ownSamples(ref)), append(r.places, i)
			}
		}
	})

	if len(r.series) > 0 {
		p.entries = make([]pastEntry, len(ids))
	}
	in, last := &r.reader, -1 // the last series whose times were looked at
	err := sh.Each(in, r.series, Range{MinT: from + 1, MaxT: math.MaxInt64}, func(k int) error {
		if !in.Plain {
			return nil
		}
		i := r.places[k]
		if !in.SameTimes || last < 0 || before[i] != before[last] {
			count, _ := slices.BinarySearch(in.T, before[i])
			r.addLine(in.T[:count])
		}
		last = i
		return r.addEntry(&p.entries[i], refs[i])
	})
	done := *p
	done.lines, done.times, done.small, done.wide = slices.Clone(p.lines), slices.Clone(p.times), slices.Clone(p.small), slices.Clone(p.wide)
	return &done, err
}

// addLine also says which values addEntry reads.
func (r *PastReader) addLine(ts []int64) {
	p, l := &r.past, pastLine{at: uint16(len(r.past.times)), count: int32(len(ts))}
	e := &r.ends
	*e = Ends{First: e.First[:0], End: e.End[:0], Pairs: true, Seams: true}
	// It lists one past the stretch, which is the first sample of a window that begins at its end.
	for i := int32(0); i < min(l.count, maxListed) && (i == 0 || ts[i-1] <= p.to) && ts[i]-p.from <= math.MaxUint32; i++ {
		p.times, e.First, e.End = append(p.times, uint32(ts[i]-p.from)), append(e.First, i), append(e.End, i+1)
	}
	l.listed = uint16(len(e.First))
	e.First = append(e.First, l.count-1)
	e.End = append(e.End, l.count)
	copy(l.last[max(2-len(ts), 0):], ts[max(len(ts)-2, 0):])
	p.lines = append(p.lines, l)
}

func (r *PastReader) addEntry(e *pastEntry, ref batch.Ref) error {
	p, in := &r.past, &r.reader
	l := &p.lines[len(p.lines)-1]
	*e = (pastEntry{ref: ref, line: uint8(len(p.lines))})
	if l.count == 0 {
		return nil
	}
	const pickCost = 8 // in values that are read in a row
	ends := &r.ends
	if int32(l.listed)*pickCost >= l.count {
		ends = nil
	}
	stale, err := in.Read(ends, true)
	if err != nil {
		return err
	}
	e.rises = !stale && !in.EndsStale && (len(in.Drops) == 0 || in.Drops[0] >= l.count)
	copy(e.last[max(2-l.count, 0):], in.V[max(l.count-2, 0):l.count])
	listed, at := in.V[:l.listed], len(p.small)
	e.first = in.V[0]
	e.at = uint16(at)
	var differs uint16
	for _, v := range listed {
		d := uint16(int64(v - e.first))
		if math.Float64bits(e.first+float64(d)) != math.Float64bits(v) {
			e.form, e.at, p.wide, p.small = inWide, uint16(len(p.wide)), append(p.wide, listed...), p.small[:at]
			return nil
		}
		p.small = append(p.small, d)
		differs = differs | d
	}
	e.form = inSmall
	if differs == 0 {
		e.form = allFirst
		p.small = p.small[:at]
	}
	return nil
}
