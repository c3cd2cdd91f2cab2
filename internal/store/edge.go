package store

import (
	"math"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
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

// readEdge mostly waits for memory. So each loop takes one step of the way, and its misses overlap.
func (sh *Shard) readEdge(r *EdgeReader, out []WindowEnds, ids []ID, hints []Hint, w Window) {
	var (
		capacity [viewLen]*series
		past     [viewLen]*pastEntry
		behind   [viewLen]*byte
		warmed   uint64
		times    head.Times
	)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	found := sh.live.byHandles(capacity[:], ids)
	if len(sh.replicas.choices) > 0 {
		var leads edgeLeads
		ids = leads.substitute(sh, found, ids, w)
		defer leads.check(r, out, w)
	}
	for i, s := range found {
		if s == nil || s.hasExtra || sh.err != nil || w.After+1 < sh.floor {
			found[i] = nil
		} else if b := &s.buffer; b.Times() != times && (w.Tail != 1 || s.newest > w.Until) {
			warmed, times = warmed+sh.arena.WarmTimeline(b), b.Times()
		}
	}
	n := 0
	for i, s := range found {
		if s == nil || s.newest <= w.After {
			continue
		}
		back := uint32(0)
		past[i] = hints[i].entry(sh.generation, ids[i].ref, w)
		if past[i] == nil && w.Tail == 0 { // The window begins in the run.
			back = math.MaxUint32
		} else if s.newest > w.Until {
			back = w.Tail + 2
		}
		behind[n], n = sh.arena.Behind(&s.buffer, back), n+1
	}
	for _, b := range behind[:n] {
		warmed += uint64(*b)
	}
	for i, e := range past[:len(ids)] {
		if e != nil {
			warmed += hints[i].Past.warm(e)
		}
	}
	runtime.KeepAlive(warmed)
	r.shape = Unsettled
	for i, s := range found {
		out[i].Shape = Unsettled
		if s != nil {
			sh.readEnds(r, &out[i], s, past[i], hints[i].Past, w)
		}
	}
}

// edgeLeads lets readEdge read a series with replicas from the stream that has its last turn.
type edgeLeads struct {
	ids  [viewLen]ID
	from [viewLen]int64 // when that turn began
}

// substitute puts the streams in found, and returns ids likewise.
func (l *edgeLeads) substitute(sh *Shard, found []*series, ids []ID, w Window) []ID {
	sh.warmLeads(len(ids), func(i int) uint32 { return ids[i].ref.Slot() })
	for i, s := range found {
		l.ids[i] = ids[i]
		l.from[i] = math.MinInt64
		if s == nil || !s.is(replicated) {
			continue
		}
		c := sh.replicas.choices[ids[i].ref.Slot()]
		if c.lead == noSlot || (w.Tail == 0 && c.leadFrom > w.After) {
			found[i] = nil
			continue
		}
		found[i] = sh.live.at(c.lead)
		l.ids[i].ref = batch.MakeRef(c.lead, found[i].gen)
		l.from[i] = c.leadFrom
	}
	return l.ids[:len(ids)]
}

// check takes back the tails that may have a sample from an earlier turn.
func (l *edgeLeads) check(r *EdgeReader, out []WindowEnds, w Window) {
	for i := range out {
		if l.from[i] <= w.After || out[i].Shape == Unsettled {
			continue
		}
		if shape := r.Shapes[out[i].Shape]; shape.Count < int32(w.Tail) || shape.First < l.from[i] {
			out[i].Shape = Unsettled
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
	switch inRun := r.cut.From < r.cut.To; {
	case r.earlier.count == 0 && !r.cut.Covered && !r.earlier.known && s.oldest < r.begins:
		return
	case r.earlier.count == 0 && inRun:
		first, last, flags = sh.arena.Ends(b, &r.cut)
	case r.earlier.count == 0:
	case !inRun:
		last = past.value(e, r.earlier.last)
	case b.Rises():
		last = sh.arena.At(b, r.cut.To-1)
	default:
		first, last, flags = sh.arena.Ends(b, &r.cut)
		if first < e.last[1] {
			flags = head.Falls
		}
	}
	if r.earlier.count > 0 {
		first = past.value(e, r.earlier.first)
		if !e.rises {
			flags = head.Falls
		}
	}
	if (w.Tail == 0 && flags == 0) || w.Tail == 1 || (w.Tail == 2 && !value.IsStaleNaN(first) && !value.IsStaleNaN(last)) {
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
