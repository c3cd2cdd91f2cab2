package store

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

const (
	// lateSampleBytes is the memory that an out-of-order float takes.
	lateSampleBytes = 16

	// A window first holds one instant. Each time that it misses, it reaches four times as far in the direction
	// of the miss, between these bounds. If the direction changes, it starts again.
	minReach, maxReach = 5 * 60_000, 4 * 3600_000
	// maxWindowed bounds the samples that one entry's windows have loaded.
	maxWindowed = 1 << 20
	// maxWindows bounds their number. Reading one sample of a block takes room for all, so a resend of many series would fill the heap.
	maxWindows = maxWindowed / block.MaxSamples
	// maxShift bounds the samples that an insertion moves in a window. Past it the window is cut short.
	maxShift = 4096
)

// window has everything that a series has in [mint, maxt], with digests in place of histograms.
type window struct {
	Samples
	mint, maxt, reach int64
	backwards         bool // the last miss was before it
}

// windows remembers, for one entry, the stored samples around those that are not their series' newest. Finding one
// sample means decoding a block or walking a buffer, so without it a resent backlog would take quadratic time.
type windows struct {
	evidence evidence.Evidence // stands in for the remote files, which no window has
	bySlot   map[uint32]*window
	pool     []*window // the first len(bySlot) are in use
	loaded   int       // samples, since the last reset
	total    int       // and ever
}

func (ws *windows) used() bool { return len(ws.bySlot) > 0 }

func (ws *windows) reset() {
	if ws.used() {
		clear(ws.bySlot)
	}
	if ws.loaded > maxWindowed/16 {
		ws.pool = nil
	}
	ws.loaded = 0
}

func (ws *windows) of(slot uint32) *window {
	if ws.loaded > maxWindowed {
		ws.reset()
	}
	w := ws.bySlot[slot]
	if w == nil {
		if len(ws.bySlot) == maxWindows {
			ws.reset()
		}
		if ws.bySlot == nil {
			ws.bySlot = map[uint32]*window{}
		}
		if len(ws.bySlot) == len(ws.pool) {
			ws.pool = append(ws.pool, &window{Samples: Samples{Reduce: native.Digest}})
		}
		w = ws.pool[len(ws.bySlot)]
		w.mint, w.maxt, w.reach, ws.bySlot[slot] = math.MaxInt64, math.MinInt64, 0, w
	}
	return w
}

// around returns a window of the series that holds t.
func (sh *Shard) around(ws *windows, slot uint32, t int64) (*window, error) {
	w := ws.of(slot)
	if w.mint <= t && t <= w.maxt {
		return w, nil
	}
	s := sh.live.heldAt(slot)
	if backwards := t < w.mint; backwards != w.backwards {
		w.backwards = backwards
		w.reach = 0
	}
	if w.backwards {
		w.mint = max(t, math.MinInt64+w.reach) - w.reach
		w.maxt = t
	} else { // It ends by the newest sample, so appends never fall into it.
		w.mint = t
		w.maxt = t + int64(min(uint64(s.newest-t), uint64(w.reach)))
	}
	w.reach = min(max(4*w.reach, minReach), maxReach)
	files, err := sh.readMemory(s.series, s.key, w.mint, w.maxt, &w.Samples)
	if err == nil && w.maxt >= s.oldest {
		err = shardfile.LoadLocal(files, s.key, w.mint, w.maxt, &w.Samples)
	}
	ws.loaded = ws.loaded + len(w.T)
	ws.total = ws.total + len(w.T)
	return w, err
}

// putLate is put for a sample that is not later than its series' newest.
func (sh *Shard) putLate(slot uint32, t int64, v float64, h *histogram.FloatHistogram, ws *windows) batch.Cause {
	if !sh.legacy.IsEmpty() && sh.legacy.Contradicts(slot, t, v, h) {
		return batch.Conflict
	}
	sh.noteKind(sh.live.at(slot), slot, isMarker(v, h))
	inserted, cause := sh.insertLate(slot, t, v, h, ws)
	if s := sh.live.at(slot); inserted && s.is(replicated|aStream) {
		sh.lowerOldest(slot, t)
		sh.noteStreamSample(s, slot, t, v, h, false)
	} else if inserted {
		sh.legacy.Displace(slot, t)
		sh.noteLate(slot, t)
		if s.is(unusual) && sh.live.tallyAt(slot).standing&isNewborn != 0 {
			sh.touch(slot)
		}
	}
	return cause
}

// insertLate is putLate that tells no reader.
func (sh *Shard) insertLate(slot uint32, t int64, v float64, h *histogram.FloatHistogram, ws *windows) (inserted bool, _ batch.Cause) {
	if sh.err != nil { // a window may be half loaded, and Apply fails anyway
		return false, 0
	}
	s := sh.live.at(slot)
	if e := sh.extras[sh.live.keyAt(slot)]; e != nil && e.Vacant(t) && ws.bySlot[slot] == nil {
		sh.storeLate(e, t, v, h)
		return true, 0
	}
	w, err := sh.around(ws, slot, t)
	if err != nil {
		sh.err = err
		return false, 0
	}
	i, stored := slices.BinarySearch(w.T, t)
	if stored {
		return false, compare(w.V[i], w.Histogram(i) != nil, v, h)
	}
	e := sh.extra(slot)
	switch {
	case len(w.T)-i <= maxShift:
		w.Insert(i, t, v, h)
	case w.backwards:
		w.T = w.T[:i]
		w.V = w.V[:i]
		w.H = w.H[:min(i, len(w.H))]
		w.maxt = t
		w.Insert(i, t, v, h)
	default:
		w.mint = t + 1
	}
	filling := e.Follows(t) && !e.Vacant(t) && t < s.newest // appends may come after the newest
	sh.storeLate(e, t, v, h)
	if filling {
		sh.err = sh.findVacancy(ws, w, slot, e, t)
	}
	return true, 0
}

// findVacancy looks for the sample that follows t, which w holds. A sender that fills a gap in order needs no window
// until it gets there.
func (sh *Shard) findVacancy(ws *windows, w *window, slot uint32, e *head.Extra, t int64) (err error) {
	if w.maxt == t {
		w.backwards = false
		w.reach = max(w.reach, minReach)
		if w, err = sh.around(ws, slot, t+1); err != nil {
			return err
		}
	}
	until := w.maxt
	if i, _ := slices.BinarySearch(w.T, t+1); i < len(w.T) {
		until = w.T[i] - 1
	}
	e.SetVacant(until)
	return nil
}

func (sh *Shard) storeLate(e *head.Extra, t int64, v float64, h *histogram.FloatHistogram) {
	before := extraBytes(e)
	size := lateSampleBytes + int64(e.Insert(t, v, h))
	sh.countExtra(e, before, size)
}

// noteLate tells readers that a series has changed at a time that is not later than its newest.
func (sh *Shard) noteLate(slot uint32, t int64) {
	sh.lowerOldest(slot, t)
	sh.noteRewrite(slot, segment.Instant(t))
	sh.live.writes.Note(sh.live.cohortAt(slot).metric, slot, t)
}

// compare tells a resend from a conflict. If the stored sample is a histogram, old is its digest. -0 counts as 0,
// which is how Prometheus' remote write sends it.
func compare(old float64, wasHistogram bool, v float64, h *histogram.FloatHistogram) batch.Cause {
	if h != nil {
		v = native.Digest(h)
	}
	if wasHistogram == (h != nil) && (math.Float64bits(old) == math.Float64bits(v) || old == v) {
		return 0
	}
	return batch.Conflict
}
