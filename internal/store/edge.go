package store

import (
	"math"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/head"
)

// Window is the samples in (After, Until]. If Tail is 1 or 2, it is only so many of their newest.
type Window struct {
	After, Until int64
	Tail         uint32
}

// Shape is what the times of a series say of a window.
type Shape struct {
	First, Last int64 // unless it is empty
	Count       int32
}

// WindowEnds is the first and the last value of a series' window. In a window without a Tail, no value is below the one before
// and none is a stale marker.
type WindowEnds struct {
	First, Last float64
	Shape       int32 // in EdgeReader.Shapes, or Unsettled
}

// Unsettled stands for a window that only Each or Load can read.
const Unsettled = -1

// Hint says where a Past has a series. The zero value says nothing.
type Hint struct {
	Past  *Past
	Place int
}

// EdgeReader finds the ends of one recent window in many series, without opening a file. The zero value is ready.
type EdgeReader struct {
	Ends   []WindowEnds
	Shapes []Shape

	// What the last series' times gave, since its siblings come next.
	times   head.Times
	line    *pastLine
	cut     head.Cut
	begins  int64 // of the run
	earlier pastCut
	shape   int32
}

// ReadEdge sets r.Ends for some series. hints is parallel to them.
func (sh *Shard) ReadEdge(r *EdgeReader, ids []ID, hints []Hint, w Window) {
	r.Ends, r.Shapes = slices.Grow(r.Ends[:0], len(ids))[:len(ids)], r.Shapes[:0]
	for first := 0; first < len(ids); first += viewLen {
		end := min(first+viewLen, len(ids))
		sh.readEdge(r, r.Ends[first:end], ids[first:end], hints[first:end], w)
	}
	r.line = nil
}

func (sh *Shard) readEdge(r *EdgeReader, out []WindowEnds, ids []ID, hints []Hint, w Window) {
	var (
		found  [viewLen]*series
		warmed uint64
		times  head.Times
	)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for i := range ids {
		warmed += sh.live.warm(ids[i].ref.Slot()) + hints[i].warm()
	}
	for i := 0; i < len(ids) && sh.err == nil && w.After+1 >= sh.floor; i++ {
		if s := sh.live.byHandle(&ids[i]); s != nil && !s.hasExtra {
			if found[i] = s; w.Tail != 1 || s.newest > w.Until {
				warmed += sh.arena.WarmEdge(&s.buffer, s.buffer.Times() != times)
				times = s.buffer.Times()
			}
		}
	}
	runtime.KeepAlive(warmed)
	r.shape = Unsettled
	for i, s := range found[:len(ids)] {
		if out[i].Shape = Unsettled; s != nil {
			sh.readEnds(r, &out[i], s, hints[i].entry(sh.generation, ids[i].ref, w), hints[i].Past, w)
		}
	}
}

// readEnds leaves out as it is if it cannot tell. e is nil unless the past has the series' earlier samples.
func (sh *Shard) readEnds(r *EdgeReader, out *WindowEnds, s *series, e *pastEntry, past *Past, w Window) {
	b := &s.buffer
	if s.newest <= w.After {
		out.Shape = r.shapeOf(Shape{})
		return
	}
	if w.Tail == 1 && s.newest <= w.Until {
		if t, v, ok := b.Last(); ok && t == s.newest {
			*out = WindowEnds{v, v, r.shapeOf(Shape{t, t, 1})}
			return
		}
	}
	var line *pastLine
	if e != nil {
		line = &past.lines[e.line-1]
	}
	if times := b.Times(); r.shape == Unsettled || times != r.times || line != r.line {
		r.times, r.line, r.cut, r.earlier, r.begins = times, line, head.Cut{}, pastCut{}, math.MaxInt64
		if times != (head.Times{}) {
			r.cut, r.begins = sh.arena.Cut(b, w.After, w.Until, w.Tail), sh.arena.Begins(b)
		}
		shape := Shape{r.cut.First, r.cut.Last, int32(r.cut.To - r.cut.From)}
		if !r.cut.Covered && line != nil {
			r.earlier = past.cut(line, w, &shape)
		}
		r.Shapes, r.shape = append(r.Shapes, shape), int32(len(r.Shapes))
	}
	var (
		first, last float64
		flags       head.Flags
	)
	inRun := r.cut.From < r.cut.To
	if inRun {
		first, last, flags = sh.arena.Ends(b, &r.cut)
	}
	switch {
	case r.earlier.count > 0:
		if !e.rises || inRun && first < e.last[1] {
			flags = head.Falls
		}
		if first = past.value(e, r.earlier.first); !inRun {
			last = past.value(e, r.earlier.last)
		}
	case !r.cut.Covered && !r.earlier.known && s.oldest < r.begins:
		return
	}
	if w.Tail == 0 && flags == 0 || w.Tail == 1 || w.Tail == 2 && !value.IsStaleNaN(first) && !value.IsStaleNaN(last) {
		*out = WindowEnds{first, last, r.shape}
	}
}

// shapeOf returns the place of a shape that needed no cut.
func (r *EdgeReader) shapeOf(s Shape) int32 {
	if n := len(r.Shapes); n == 0 || r.Shapes[n-1] != s {
		r.Shapes = append(r.Shapes, s)
	}
	return int32(len(r.Shapes) - 1)
}
