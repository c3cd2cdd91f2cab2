package store

import (
	"time"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/kept"
)

// A checkpoint leaves the last minutes of the metrics that are read most in memory too, as head.Tails. They take about 300 bytes a
// series, and halve the time of a window that would begin in the file. They get only room that indexes leave free in the node's
// kept.Budget. journal/tails.md has the figures.
const (
	// tailSpan holds a window of five minutes, for a step that is over a minute old.
	tailSpan = int64(6*time.Minute+30*time.Second) / int64(time.Millisecond)
	// A metric is worth its tails if the windows that were read have covered each of its samples so many times.
	tailCoverage = 16
)

// noteWindows counts some windows of one length towards the tails of the strips' metric. The caller holds mu for reading.
func (sh *Shard) noteWindows(strips []Strip, windows []Window) {
	length := windows[0].Until - windows[0].After
	if length > tailSpan || len(strips) == 0 {
		return
	}
	first := strips[0].ID
	live := sh.arena.Live(first)
	if live == 0 {
		return
	}
	series := 0
	for i := range strips {
		series += strips[i].Mask.Len()
	}
	sh.metricOf(sh.arena.Slot(first.Number, live.First())).windowed.Add(length * int64(series*len(windows)))
}

// metricOf takes the slot of a series or a stream.
func (st *state) metricOf(slot uint32) *metric {
	return st.live.metrics[st.live.metricAt(st.live.at(slot), slot)]
}

// tailDemand says, by strip, which lanes may have tails, and how many milliseconds of each were read as windows.
type tailDemand struct {
	byMetric []int64 // those milliseconds
	lanes    []lane.Mask
	windowed []int64
	budget   *kept.Budget
}

// takeTailDemand is a part of a capture, and starts the count again. The series are still to be added.
func (sh *Shard) takeTailDemand() (d tailDemand) {
	d.budget = sh.kept
	d.byMetric = make([]int64, len(sh.live.metrics))
	for i, m := range sh.live.metrics {
		d.byMetric[i] = m.windowed.Swap(0) / int64(max(len(m.Slots), 1))
	}
	return d
}

func (d *tailDemand) add(s *life) {
	windowed, p := d.byMetric[s.metric], s.buffer.Place()
	if windowed == 0 || s.hasExtra() { // The file will have samples of such a series that its table lacks.
		return
	}
	for len(d.lanes) <= int(p.Strip) {
		d.lanes = append(d.lanes, 0)
		d.windowed = append(d.windowed, 0)
	}
	d.lanes[p.Strip] |= lane.Only(int(p.Lane))
	d.windowed[p.Strip] = windowed
}

// tails returns those that are worth their memory, or nil.
func (d *tailDemand) tails(frozen *head.Frozen) *head.Tails {
	for strip, windowed := range d.windowed {
		if windowed/tailCoverage < frozen.Span(uint32(strip)) {
			d.lanes[strip] = 0
		}
	}
	return frozen.Tails(d.lanes, tailSpan, d.budget)
}

// keepTails follows the end of a checkpoint. The caller holds mu.
func (sh *Shard) keepTails(ts *head.Tails) {
	sh.arena.SetTails(ts)
	sh.tailsUntil = sh.Now().UnixMilli() + tailSpan
}

// expireTails drops them once the current generation holds such windows by itself. The caller holds mu.
func (sh *Shard) expireTails(now int64) {
	if now > sh.tailsUntil {
		sh.arena.SetTails(nil)
	}
}
