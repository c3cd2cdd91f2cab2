// Package head holds the samples that are not yet in a file.
//
// A series' in-order floats go to its Buffer. Their values are in a chain of 64-byte chunks, at a fixed width in each, so
// any one can be read without the others. Their times are in a timeline, which the series of one scrape share. Both are
// read from the newest end, so the last minute costs the same however many there are. Native histograms and
// out-of-order samples go to an Extra. Nothing here locks: callers keep writers apart from readers.
package head

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// Buffer is the newest end of one series. It has no pointers, and the zero value is empty.
type Buffer struct {
	t    int64  // of the newest sample
	line uint32 // its times are the first n of this timeline
	n    uint32 // since the last Freeze
	open chunk
}

// Warm reads b's open chunk.
func (b *Buffer) Warm() uint64 { return uint64(b.open[countAt]) }

// Last returns the sample that was appended last, even if it has been frozen since. It cannot tell one at time 0 from none.
func (b *Buffer) Last() (t int64, v float64, ok bool) {
	if b.n == 0 {
		return b.t, toFloat(b.open.base(), b.open[kindAt]), b.t != 0
	}
	return b.t, b.open.at(b.open.count() - 1), true
}

const (
	pageLen = 64
	// frozenLink is set in the link of a chain's oldest chunk if the rest of the link indexes Frozen.buffers.
	frozenLink = 1 << 31
)

// generation is what a shard's buffers have written between two checkpoints. Chunks and timelines are numbered from 1.
type generation struct {
	pages  []*[pageLen]chunk
	chunks uint32
	lines  timelines
	mint   bound
	last   advance
}

// advance says that time n of a timeline is t. Siblings come in a row, and all but the first need not look there.
type advance struct {
	line, n uint32
	t       int64
}

// Arena holds the full chunks and the timelines of a shard's buffers. The zero value is empty.
type Arena struct {
	generation
	frozen *Frozen
}

// Frozen is the samples that a checkpoint is writing. It does not change once they are all in it.
type Frozen struct {
	generation
	buffers []Buffer
	view    Snapshot // scratch for Warm
}

// bound is a time that no sample precedes, stored so that zero is math.MaxInt64.
type bound int64

func (b bound) time() int64    { return int64(b) ^ math.MaxInt64 }
func (b *bound) admit(t int64) { *b = bound(min(b.time(), t) ^ math.MaxInt64) }

// Append adds a sample that is later than the others in b, and returns about how many bytes it takes, at least one.
// Only series with the same source, which may be any hash, will share their times.
func (a *Arena) Append(b *Buffer, source uint64, t int64, v float64) int {
	size := 0
	if step := (advance{b.line, b.n, t}); step != a.last || b.n == 0 {
		if b.n == 0 {
			a.mint.admit(t)
			if _, before, known := b.Last(); !known || v < before {
				b.open[flagsAt] = byte(troubled)
			}
		}
		size = a.lines.follow(b, source, t)
		a.last = step
		if b.line != step.line {
			a.last = advance{}
		}
	}
	if !b.open.add(v) {
		a.addSlowly(&b.open, v)
	}
	b.t = t
	b.n = b.n + 1
	return max(size+int(b.open[widthAt]), 1)
}

// WarmTimes reads the timeline that b's next Append will.
func (a *Arena) WarmTimes(b *Buffer) uint64 {
	if b.n == 0 {
		return 0
	}
	return uint64(a.lines.all[b.line-1].n)
}

// seal copies a chunk into the arena, and returns its number.
func (a *Arena) seal(c *chunk) uint32 {
	if a.chunks%pageLen == 0 {
		a.pages = append(a.pages, new([pageLen]chunk))
	}
	a.pages[a.chunks/pageLen][a.chunks%pageLen] = *c
	a.chunks++
	return a.chunks
}

// NewFrozen has room for so many buffers, in memory that the kernel has mapped already.
func NewFrozen(buffers int) *Frozen {
	f := &Frozen{buffers: make([]Buffer, buffers)}
	clear(f.buffers)
	f.buffers = f.buffers[:0]
	return f
}

// Freeze starts a new generation, and keeps the last in f, which is new. The caller must then pass every buffer to
// f.Take, before any is used again. Reads see the frozen samples until Thaw.
func (a *Arena) Freeze(f *Frozen) {
	f.generation, a.frozen = a.generation, f
	a.generation, f.lines.recent = generation{lines: timelines{expected: len(f.lines.all)}}, nil
}

// Take moves b's samples to f, and returns their number for Load, or -1 if there are none.
func (f *Frozen) Take(b *Buffer) int {
	if b.n == 0 {
		b.open.setLink(0)
		return -1
	}
	f.buffers = append(f.buffers, *b)
	b.open.setBase(b.open.number(b.open.count() - 1))
	b.open.setLink(frozenLink | uint32(len(f.buffers)-1))
	b.n, b.open[countAt], b.open[widthAt], b.open[flagsAt] = 0, 0, 0, 0
	return len(f.buffers) - 1
}

// Thaw forgets the frozen samples.
func (a *Arena) Thaw() { a.frozen = nil }

// Warm brings the samples that Take gave some numbers into the processor's cache, side by side.
func (f *Frozen) Warm(numbers []int) {
	f.view.Reset()
	for _, i := range numbers {
		f.view.Add(&f.buffers[i])
	}
	f.view.complete(&f.generation)
	f.view.Warm(math.MaxInt)
}

// Load replaces dst with the samples that Take numbered i. It keeps the times if dst has those already, as *line tells.
func (f *Frozen) Load(i int, dst *block.Samples, line *Times) {
	r := f.run(&f.buffers[i])
	if r.Times() != *line {
		dst.T, _, _ = r.AppendTimes(dst.T[:0], Range{MinT: math.MinInt64, MaxT: math.MaxInt64})
		*line = r.Times()
	}
	dst.V = slices.Grow(dst.V[:0], len(dst.T))[:len(dst.T)]
	r.Read(dst.V, block.Place{To: int32(len(dst.T))}, nil)
}

func (g *generation) run(b *Buffer) Run { return Run{b, &g.lines.all[b.line-1], g.pages} }

// Load puts b's samples in [mint, maxt] into dst, which must be empty. It reports whether b has all that its series
// has from mint on.
func (a *Arena) Load(b *Buffer, mint, maxt int64, dst *block.Samples) (covered bool) {
	load := func(r Run) {
		var p block.Place
		dst.T, p, covered = r.AppendTimes(dst.T, Range{MinT: mint, MaxT: maxt})
		dst.V = append(dst.V, make([]float64, p.To-p.From)...)
		r.Read(dst.V, p, nil)
	}
	if r, ok := a.frozen.before(b, a.pages); ok && maxt >= a.frozen.mint.time() {
		load(r)
	}
	wasCovered := covered
	if b.n > 0 && maxt >= a.mint.time() {
		load(a.run(b))
		covered = covered || wasCovered
	}
	return covered
}

// before returns the frozen samples of a buffer whose later chunks are in pages. f may be nil.
func (f *Frozen) before(b *Buffer, pages []*[pageLen]chunk) (Run, bool) {
	if f == nil {
		return Run{}, false
	}
	link := b.open.link()
	for link != 0 && link&frozenLink == 0 {
		link = chunkIn(pages, link).link()
	}
	if link == 0 {
		return Run{}, false
	}
	return f.run(&f.buffers[link&^frozenLink]), true
}

func chunkIn(pages []*[pageLen]chunk, number uint32) *chunk {
	return &pages[(number-1)/pageLen][(number-1)%pageLen]
}
