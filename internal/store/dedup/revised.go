package dedup

import "slices"

// insertRevised adds to a series' runs the Revised samples that are shown, from a time on.
func insertRevised(runs []Run, streams []Stream, from int64) []Run {
	for rank, s := range streams {
		if s.Role != Revised {
			continue
		}
		if first, _ := slices.BinarySearch(s.T, from); first < len(s.T) {
			runs = overlay(runs, streams, Run{Stream: rank, From: first, To: len(s.T)})
		}
	}
	return runs
}

// overlay merges one revision into some runs. It takes one pass, since a rule whose sender always lags has all its samples revised.
func overlay(runs []Run, streams []Stream, revised Run) (merged []Run) {
	add := func(r Run) {
		last := len(merged) - 1
		isPlain := last >= 0 && merged[last].Delay == 0 && r.Delay == 0
		if isPlain && merged[last].Stream == r.Stream && merged[last].To == r.From {
			merged[last].To = r.To
		} else {
			merged = append(merged, r)
		}
	}
	next := revised.From
	times := streams[revised.Stream].T
	for _, run := range runs {
		s := streams[run.Stream]
		isOfReplica := s.Role == Sent && s.Replica != 0 && !s.IsSpare
		for i := run.From; i < run.To; i++ {
			t := s.T[i] + run.Delay
			for ; next < revised.To && times[next] < t; next++ {
				add(Run{Stream: revised.Stream, From: next, To: next + 1})
			}
			shown := Run{Stream: run.Stream, From: i, To: i + 1, Delay: run.Delay}
			if next < revised.To && times[next] == t {
				if !isOfReplica {
					shown = Run{Stream: revised.Stream, From: next, To: next + 1}
				}
				next++
			}
			add(shown)
		}
	}
	if next < revised.To {
		add(Run{Stream: revised.Stream, From: next, To: revised.To})
	}
	return merged
}
