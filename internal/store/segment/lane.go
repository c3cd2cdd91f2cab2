package segment

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
)

// laneReader reads one series out of a strip.
type laneReader struct {
	strip    Strip
	timeline block.Timeline
	lane     int
	in       Range
	tile     tile.Tile
	times    []int64
	values   [tile.MaxRows]float64
}

var laneReaders = sync.Pool{New: func() any { return new(laneReader) }}

func (r *laneReader) open(file []byte, at int, k Key, in Range) (err error) {
	r.in = in
	r.timeline.Reset(in.MinT, in.MaxT)
	r.lane, err = r.strip.open(&r.timeline, file, at, k)
	return err
}

// openTile opens tile k, and reports whether the lane has a sample in it.
func (r *laneReader) openTile(k int) (bool, error) {
	err := r.strip.Open(k, &r.tile, lane.Only(r.lane))
	return err == nil && r.tile.Used.Has(r.lane), err
}

// samples returns the lane's samples in range, of tile k, which is open. They last until the next call.
func (r *laneReader) samples(k int) (ts []int64, vs []float64, err error) {
	if r.times, err = r.timeline.AppendTimesOf(r.times[:0], k); err != nil {
		return nil, nil, err
	}
	from, to := r.in.within(r.times)
	ts, vs = r.times[from:to], r.values[from:to]
	if err := r.tile.ReadLane(vs, from, r.lane); err != nil {
		return nil, nil, err
	}
	if !r.tile.Holed.Has(r.lane) {
		return ts, vs, nil
	}
	for _, h := range slices.Backward(r.tile.Holes) {
		first, end := max(int(h.From), from)-from, min(int(h.To), to)-from
		if h.Absent.Has(r.lane) && first < end {
			ts = slices.Delete(ts, first, end)
			vs = slices.Delete(vs, first, end)
		}
	}
	return ts, vs, nil
}

// within returns the indexes of the ordered times that are in r.
func (r Range) within(ts []int64) (from, to int) {
	from, to = block.Within(ts, r.MinT, r.MaxT)
	return from, max(from, to)
}

func (r *laneReader) load(dst *block.Samples) error {
	for k := range r.strip.Len() {
		has, err := r.openTile(k)
		if err != nil {
			return err
		}
		if !has {
			continue
		}
		ts, vs, err := r.samples(k)
		if err != nil {
			return err
		}
		dst.MergeFloats(ts, vs, r.tile.Rises.Has(r.lane) && !r.tile.Holed.Has(r.lane))
		if !dst.MayGrow(0) {
			break
		}
	}
	return nil
}

// span widens a range by the first and the last tile that have the lane.
func (r *laneReader) span(span *Range) error {
	n := r.strip.Len()
	for _, from := range [...]struct{ start, step int }{{0, 1}, {n - 1, -1}} {
		for k, has := from.start, false; 0 <= k && k < n && !has; k += from.step {
			var err error
			if has, err = r.openTile(k); has {
				err = r.spanTile(k, span)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *laneReader) spanTile(k int, span *Range) error {
	if !r.tile.Holed.Has(r.lane) {
		mint, maxt, _ := r.strip.Span(k)
		span.widen(mint, maxt)
		return nil
	}
	ts, _, err := r.samples(k)
	if len(ts) > 0 {
		span.widen(ts[0], ts[len(ts)-1])
	}
	return err
}

// stats extends st as block.Record.Stats does.
func (r *laneReader) stats(want block.Want, st *block.Stats) (bool, error) {
	for k := range r.strip.Len() {
		has, err := r.openTile(k)
		if err != nil {
			return false, err
		}
		if !has {
			continue
		}
		part, ok, err := r.tileStats(k, want)
		if err != nil || !ok || !st.Extend(part, want) {
			return false, err
		}
	}
	return true, nil
}

func (r *laneReader) tileStats(k int, want block.Want) (block.Stats, bool, error) {
	if mint, maxt, _ := r.strip.Span(k); r.in.contains(Range{mint, maxt}) {
		if st, ok := r.tile.Stats(r.lane, want); ok {
			st.FirstT = mint
			st.LastT = maxt
			st.Skipped = st.Count
			return st, true, nil
		}
	}
	ts, vs, err := r.samples(k)
	st, ok := (&block.Samples{T: ts, V: vs}).Stats(want)
	return st, ok, err
}
