package head

import (
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// Run is the samples that one buffer has in one generation. There is at least one.
type Run struct {
	buffer *Buffer
	line   *timeline
	pages  []*[pageLen]chunk
}

// Times is equal only for runs of one generation that have the same times, and never zero.
type Times struct{ line, n uint32 }

// Times identifies r's times.
func (r *Run) Times() Times { return Times{r.buffer.line, r.buffer.n} }

// Range is the samples in [MinT, MaxT]. If Tail is not 0, only so many of those up to From are needed.
type Range struct {
	MinT, MaxT int64
	From       int64
	Tail       int
}

// AppendTimes appends r's times in a range, and returns their place. It reports whether no older ones are needed.
func (r *Run) AppendTimes(ts []int64, in Range) (_ []int64, p block.Place, covered bool) {
	l, t, i := r.line, r.buffer.t, r.buffer.n-1 // t is time i
	for ; i > 0 && t > in.MaxT; i-- {
		t -= l.gap(i - 1)
	}
	start := len(ts)
	if t > in.MaxT || t < in.MinT {
		return ts, block.Place{From: int32(start), To: int32(start)}, t < in.MinT
	}
	// The times go in from the far end of room for all, and then move down.
	ts = slices.Grow(ts, int(i)+1)
	capacity, end, tail := ts[start:start+int(i)+1], i+1, in.Tail
	for {
		capacity[i] = t
		if t <= in.From {
			tail--
		}
		covered = (tail == 0 && in.Tail > 0) || t == in.MinT
		if covered || i == 0 {
			break
		}
		t -= l.gap(i - 1)
		if t < in.MinT {
			covered = true
			break
		}
		i--
	}
	ts = ts[:start+copy(capacity, capacity[i:end])]
	return ts, block.Place{Start: int32(start) - int32(i), From: int32(start), To: int32(len(ts))}, covered
}

// Read puts r's values at their place in out, and returns their flags. If ends is not nil, it may leave out all but
// those.
func (r *Run) Read(out []float64, p block.Place, ends *block.Ends) (flags Flags) {
	if p.From == p.To {
		return 0
	}
	var firsts, lasts []int32
	if ends != nil {
		firsts, lasts = ends.First, ends.End
	}
	for c, end := &r.buffer.open, p.Start+int32(r.buffer.n); ; c = chunkIn(r.pages, c.link()) {
		start := end - int32(c.count())
		from, to := max(start, p.From), min(end, p.To)
		end = start
		if from >= to {
			continue
		}
		flags |= Flags(c[flagsAt]) &^ troubled
		if ends == nil {
			c.read(out[from:to], uint(from-start))
		} else {
			base, width, kind := c.base(), uint(c[widthAt]), c[kindAt]
			for ; len(firsts) > 0 && firsts[len(firsts)-1] >= from; firsts = firsts[:len(firsts)-1] {
				if at := firsts[len(firsts)-1]; at < to {
					out[at] = toFloat(base+c.distance(uint(at-start), width), kind)
				}
			}
			for ; len(lasts) > 0 && lasts[len(lasts)-1] > from; lasts = lasts[:len(lasts)-1] {
				if at := lasts[len(lasts)-1] - 1; at < to {
					out[at] = toFloat(base+c.distance(uint(at-start), width), kind)
					if ends.Pairs && at > from {
						out[at-1] = toFloat(base+c.distance(uint(at-1-start), width), kind)
					}
				}
			}
			if ends.Pairs || (ends.Seams && to == p.To && int(to) < len(out)) {
				out[to-1] = toFloat(base+c.distance(uint(to-1-start), width), kind)
			}
			if ends.Seams && from == p.From && from > 0 {
				out[from] = toFloat(base+c.distance(uint(from-start), width), kind)
			}
		}
		if from == p.From {
			return flags
		}
	}
}

// read sets out to the values from index i on.
func (c *chunk) read(out []float64, i uint) {
	switch base := c.base(); {
	case c[widthAt] == 0:
		v := c.at(0)
		for k := range out {
			out[k] = v
		}
	case c[kindAt] == 0 && c[widthAt] == 1:
		for k, d := range c[i:][:len(out)] {
			out[k] = float64(base + int64(int8(d)))
		}
	case c[kindAt] == 0 && c[widthAt] == 2:
		for k := range out {
			at := 2 * (i + uint(k)) & 62
			out[k] = float64(base + int64(int16(uint16(c[at])|uint16(c[at+1])<<8)))
		}
	default:
		for k := range out {
			out[k] = toFloat(c.number(i+uint(k)), c[kindAt])
		}
	}
}

// Snapshot is a copy of some buffers, which can be read without a lock. The zero value is empty.
type Snapshot struct {
	buffers []Buffer
	lineOf  []int32 // parallel to buffers; indexes lines
	lines   []timeline
	pages   []*[pageLen]chunk
	frozen  *Frozen
	links   []uint32 // scratch
	warmed  uint32   // keeps the loads in Warm from being optimized away
}

// Reset empties v, and lets go of what it has kept alive.
func (v *Snapshot) Reset() {
	clear(v.lines)
	v.buffers = v.buffers[:0]
	v.lineOf = v.lineOf[:0]
	v.lines = v.lines[:0]
	v.pages = nil
	v.frozen = nil
}

// Add copies a buffer, and returns its number.
func (v *Snapshot) Add(b *Buffer) int32 {
	v.buffers = append(v.buffers, *b)
	return int32(len(v.buffers) - 1)
}

// Complete copies what the buffers need of their arena. Nothing may have been appended since the first Add.
func (v *Snapshot) Complete(a *Arena) {
	v.frozen = a.frozen
	v.complete(&a.generation)
}

func (v *Snapshot) complete(g *generation) {
	v.pages = g.pages
	var last uint32
	for i := range v.buffers { // A loop of its own lets the waits for memory overlap.
		if line := v.buffers[i].line - 1; int(line) < len(g.lines.all) {
			v.warmed += g.lines.all[line].n
		}
	}
	for i := range v.buffers {
		if b := &v.buffers[i]; b.n > 0 && b.line != last {
			v.lines = append(v.lines, g.lines.all[b.line-1])
			last = b.line
		}
		v.lineOf = append(v.lineOf, int32(len(v.lines)-1))
	}
}

// Warm brings the newest few chunks behind each buffer into the processor's cache, and the newest end of each
// timeline. A read meets them one after another and waits for each. Here the waits overlap.
func (v *Snapshot) Warm(depth int) {
	var sum uint32
	for i := range v.lines {
		if gaps := v.lines[i].gaps; len(gaps) > 0 {
			sum += uint32(gaps[len(gaps)-1])
		}
	}
	if depth > 0 {
		links := v.links[:0]
		for i := range v.buffers {
			links = append(links, v.buffers[i].open.link())
		}
		for v.links = links; depth > 0 && len(links) > 0; depth-- {
			n := 0
			for _, link := range links {
				if link-1 < frozenLink-1 {
					links[n] = chunkIn(v.pages, link).link()
					n++
				}
			}
			links = links[:n]
		}
	}
	v.warmed = sum
}

// Current sets r to the samples that buffer i has had since the last Freeze, if any.
func (v *Snapshot) Current(i int32, r *Run) bool {
	b := &v.buffers[i]
	if b.n == 0 {
		return false
	}
	r.buffer = b
	r.line = &v.lines[v.lineOf[i]]
	r.pages = v.pages
	return true
}

// Frozen sets r to the frozen samples of buffer i, if any.
func (v *Snapshot) Frozen(i int32, r *Run) (ok bool) {
	if v.frozen != nil {
		*r, ok = v.frozen.before(&v.buffers[i], v.pages)
	}
	return ok
}
