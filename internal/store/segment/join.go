package segment

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
)

// joiner makes one strip from the strips and records in which several files have its series. It copies the tiles that are half
// full, line up and overlap nothing, and packs the rest again.
type joiner struct {
	floor   int64
	holders []*holder // Those beyond the length are spare.
	pieces  []piece
	pending Rows // has the strip's keys and lanes

	// Scratch.
	loaded       Rows
	tile         tile.Tile
	decoder      block.Decoder
	values       [block.MaxSamples]float64
	times, other []int64
}

// holder is a strip or a record of one input. A record has lane 0.
type holder struct {
	segment  *Segment
	at       int
	lanes    laneMap
	timeline block.Timeline
	inStrip  bool
	strip    Strip
	blocks   []block.Body
}

// piece is a tile or a block.
type piece struct {
	Range
	of *holder
	k  int
}

func (j *joiner) reset(floor int64) {
	j.floor = floor
	j.holders = j.holders[:0]
	j.pending.Used = 0
	j.pending.resize(0)
}

// add says that a lane of the strip has samples in a part of s.
func (j *joiner) add(s *Segment, from part, k Key, to int) error {
	j.pending.Keys[to] = k
	j.pending.Used |= lane.Only(to)
	for _, h := range j.holders {
		if h.at == int(from.at) && h.segment == s {
			h.lanes.add(int(from.lane), to)
			return nil
		}
	}
	i := len(j.holders)
	j.holders = resized(j.holders, i+1)
	if j.holders[i] == nil {
		j.holders[i] = new(holder)
	}
	err := j.holders[i].open(s, int(from.at), k, j.floor)
	j.holders[i].lanes.add(int(from.lane), to)
	return err
}

func (h *holder) open(s *Segment, at int, k Key, floor int64) (err error) {
	h.segment = s
	h.at = at
	h.lanes = laneMap{}
	h.inStrip = block.IsStrip(s.data, at)
	h.timeline.Reset(floor, math.MaxInt64)
	if h.inStrip {
		_, err = h.strip.open(&h.timeline, s.data, at, k)
	} else {
		h.blocks, err = h.timeline.Open(h.blocks[:0], s.data, at, k.seed())
	}
	return err
}

// targets returns the lanes of the new strip that h has samples for.
func (h *holder) targets() (lanes lane.Mask) {
	if !h.lanes.moves {
		return h.lanes.from
	}
	for from := range h.lanes.from.All() {
		lanes |= lane.Only(int(h.lanes.to[from]))
	}
	return lanes
}

// appendTimes appends the times of h that are in a range.
func (h *holder) appendTimes(ts []int64, in Range) (_ []int64, err error) {
	for k := 0; k < h.timeline.Len() && err == nil; k++ {
		if mint, maxt, _ := h.timeline.Span(k); in.Overlaps(mint, maxt) {
			ts, err = h.timeline.AppendTimesOf(ts, k)
		}
	}
	from, to := in.within(ts)
	return slices.Delete(ts[:to], 0, from), err
}

// clashes reports whether h has many times between those of another holder. Each would be a hole in every other lane.
func (j *joiner) clashes(h, other *holder) (_ bool, err error) {
	const few, share = 4, 8
	sameTimes := h.segment == other.segment && h.timeline.At == other.timeline.At
	if sameTimes || h.timeline.Len() == 0 || other.timeline.Len() == 0 {
		return false, nil
	}
	mint, maxt := h.timeline.Bounds()
	otherMin, otherMax := other.timeline.Bounds()
	shared := Range{max(mint, otherMin), min(maxt, otherMax)}
	if shared.MinT > shared.MaxT || h.targets() == other.targets() {
		return false, nil
	}
	if j.times, err = h.appendTimes(j.times[:0], shared); err != nil {
		return false, err
	}
	j.other, err = other.appendTimes(j.other[:0], shared)
	return countMissing(j.times, j.other) > few+len(j.other)/share, err
}

// evict takes out the lanes of each holder that clashes with one that has more.
func (j *joiner) evict() error {
	slices.SortStableFunc(j.holders, func(a, b *holder) int { return b.lanes.from.Len() - a.lanes.from.Len() })
	for i, h := range j.holders {
		for _, other := range j.holders[:i] {
			if h.targets()&j.pending.Used == 0 || other.targets()&j.pending.Used == 0 {
				continue
			}
			clashes, err := j.clashes(h, other)
			if err != nil {
				return err
			}
			if clashes {
				j.pending.Used &^= h.targets()
			}
		}
	}
	for _, h := range j.holders {
		if h.targets()&^j.pending.Used == 0 {
			continue
		}
		for from := range h.lanes.from.All() {
			if !j.pending.Used.Has(int(h.lanes.to[from])) {
				h.lanes.from &^= lane.Only(from)
			}
		}
	}
	return nil
}

// write writes the strip, and returns the lanes that it has dealt with.
func (j *joiner) write(w *Writer) (lane.Mask, error) {
	if err := j.evict(); err != nil || j.pending.Used.Len() < 2 {
		return 0, err
	}
	j.pieces = j.pieces[:0]
	for _, h := range j.holders {
		for k := 0; k < h.timeline.Len() && h.lanes.from != 0; k++ {
			mint, maxt, _ := h.timeline.Span(k)
			j.pieces = append(j.pieces, piece{Range{mint, maxt}, h, k})
		}
	}
	slices.SortStableFunc(j.pieces, func(a, b piece) int { return cmp.Compare(a.MinT, b.MinT) })

	defer w.endStrip(&j.pending.Keys)
	for i, p := range j.pieces {
		const mostPending = 4 * tile.MaxRows
		settled, _ := slices.BinarySearch(j.pending.T, p.MinT)
		alone := settled == len(j.pending.T) && (i+1 == len(j.pieces) || p.MaxT < j.pieces[i+1].MinT)
		if settled > mostPending {
			j.flush(w, mostPending)
		}
		if err := j.join(w, p, alone); err != nil {
			return 0, err
		}
	}
	j.flush(w, len(j.pending.T))
	return j.pending.Used, nil
}

// flush packs the first n pending rows.
func (j *joiner) flush(w *Writer, n int) {
	w.addTiles(&j.pending, n)
	j.pending.keep(n, len(j.pending.T))
}

// join copies a piece to w, or adds its rows to the pending ones.
func (j *joiner) join(w *Writer, p piece, alone bool) error {
	h := p.of
	_, _, rows := h.timeline.Span(p.k)
	linesUp := h.inStrip && !h.lanes.moves && h.lanes.from == h.strip.Used
	if linesUp && alone && p.MinT >= j.floor && rows >= tile.MaxRows/2 && !w.repacks {
		j.flush(w, len(j.pending.T))
		if err := h.strip.Open(p.k, &j.tile, lane.Full); err != nil {
			return err
		}
		return w.copyTile(&h.strip, p.k, &j.tile)
	}
	if linesUp && alone && p.MinT >= j.floor {
		return j.pending.appendTile(&h.strip, p.k, &j.tile, h.lanes.from)
	}
	r := &j.loaded
	if err := j.load(r, p); err != nil {
		return err
	}
	r.Used = h.lanes.from
	r.keep(Range{j.floor, math.MaxInt64}.within(r.T))
	r.dropEmpty()
	j.pending.overlay(r, &h.lanes)
	return nil
}

func (j *joiner) load(r *Rows, p piece) (err error) {
	h := p.of
	if h.inStrip {
		return r.load(&h.strip, p.k, &j.tile, h.lanes.from)
	}
	if r.T, err = h.timeline.AppendTimesOf(r.T[:0], p.k); err != nil {
		return err
	}
	r.resize(len(r.T))
	err = j.decoder.Read(j.values[:len(r.T)], h.segment.data, &h.blocks[p.k], 0)
	for i := range r.T {
		r.V[i][0] = j.values[i]
		r.Absent[i] = ^lane.Only(0)
	}
	return err
}
