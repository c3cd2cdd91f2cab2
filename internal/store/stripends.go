package store

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// Many queries need only the ends of a window. An instant selector needs the last sample, and rate over a counter with no reset
// needs the first, the last and their count. This file reads those straight from the strips' tables in memory. A strip is settled
// if memory could answer for it. The caller reads the other strips with a StripReader.

type (
	// Window is the samples in (After, Until], or only their Tail.
	Window = head.Window
	// Ends is the first and the last sample that some lanes have in a window.
	Ends = head.Ends
)

// MaxEndsStrips is the most strips that EachEnds should be given, since it keeps writers waiting.
const MaxEndsStrips = 64

// EachEnds visits the ends of a few recent windows, as far as the samples in memory determine them. It opens no file and copies
// no table. It sets settled[i] if it has visited every lane of strip i in every window.
//
// The windows are in order, and have one length. visit runs under the shard's lock, and finds the ends in e. next is the strips
// of the following call, which are prefetched meanwhile.
func (sh *Shard) EachEnds(e *Ends, strips, next []Strip, windows []Window, settled []bool, visit func(strip, window int)) {
	first, last := &windows[0], &windows[len(windows)-1]
	in := Range{MinT: first.After + 1, MaxT: last.Until, From: first.Until, Tail: first.Tail}
	clear(settled)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.err != nil || in.MinT < sh.floor {
		return
	}
	if first.Tail == 0 {
		sh.noteWindows(strips, windows)
		if !sh.seemInMemory(strips, first.After) {
			return
		}
	}
	sh.prefetchStrips(strips, in, first.Tail == 0)
	var older Ends
	for i := range strips {
		if i < len(next) {
			var room [head.StripLines]uintptr
			lane.Prefetch(sh.arena.AppendStripLines(room[:0], next[i].ID.Number))
		}
		s := &strips[i]
		if s.Mask&^sh.arena.Live(s.ID) != 0 || s.Mask == 0 {
			continue
		}
		strip := s.ID.Number
		if s.Mask&sh.arena.Odd(strip) != 0 {
			strip = sh.oneShownStrip(strip, s.Mask, in)
		}
		settled[i] = strip != 0
		for k := 0; k < len(windows) && settled[i]; k++ {
			for rest := s.Mask; rest != 0 && settled[i]; {
				tried := sh.arena.Ends(e, &older, &windows[k], strip, rest)
				if e.Lanes != tried && windows[k].Tail == 1 {
					tried = sh.newestEnds(e, &windows[k], strip, tried)
				}
				rest &^= tried
				settled[i] = e.Lanes == tried
				if settled[i] {
					visit(i, k)
				}
			}
		}
	}
}

// seemInMemory guesses from three strips whether the samples in memory reach back to a time. A shard's tables
// mostly begin together, and a wrong guess costs only time. The caller holds mu.
func (sh *Shard) seemInMemory(strips []Strip, time int64) bool {
	if len(strips) <= 3 {
		return true
	}
	for _, i := range [...]int{0, len(strips) / 2, len(strips) - 1} {
		s := &strips[i]
		if s.Mask&sh.arena.Live(s.ID) == 0 || s.Mask&sh.arena.Odd(s.ID.Number) != 0 {
			return true // Its table tells nothing.
		}
		if sh.arena.ReachesBackTo(s.ID.Number, s.Mask, time) {
			return true
		}
	}
	return false
}

// oneShownStrip returns what shownStrip does for each of some lanes, or 0 if they differ. The caller holds mu.
func (sh *Shard) oneShownStrip(strip uint32, lanes lane.Mask, in Range) uint32 {
	shown := sh.shownStrip(sh.arena.Slot(strip, lanes.First()), lanes.First(), in)
	for l := range (lanes & (lanes - 1)).All {
		if sh.shownStrip(sh.arena.Slot(strip, l), l, in) != shown {
			return 0
		}
	}
	return shown
}
