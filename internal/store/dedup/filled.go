package dedup

import "github.com/prometheus/prometheus/model/value"

// insertFilled adds to a series' runs the Filled samples that are shown, from a time on.
//
// A backfill has already kept them clear of their neighbours. Judged like a replica's, single ones would pass for a stream with a
// long interval, and one that is lower than its neighbour for a counter's false reset.
func (s series) insertFilled(runs []Run, streams []Stream, from int64) []Run {
	for rank, filled := range streams {
		if filled.Role != Filled {
			continue
		}
		for i, t := range filled.T {
			if t < from || s.missesNothingAt(t) {
				continue
			}
			refutesMarker := !value.IsStaleNaN(filled.V[i]) && s.allEndAt(t)
			runs = insertMarker(runs, streams, Run{Stream: rank, From: i, To: i + 1}, refutesMarker)
		}
	}
	return runs
}

// missesNothingAt reports whether some stream keeps its beat or its pace at t, as when a backlog has come after a backfill.
func (s series) missesNothingAt(t int64) bool {
	for rank := range s {
		if _, ok := s[rank].beatAt(t); ok || s[rank].keepsPace(s[rank].after(t)-1, allTimes()) {
			return true
		}
	}
	return false
}
