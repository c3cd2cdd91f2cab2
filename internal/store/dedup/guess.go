package dedup

import (
	"slices"
	"sort"

	"harborline.example/tidemark/internal/batch"
)

// A Role says what a stream's samples stand for. All but Sent are Tidemark's own.
// They bear on no other time, and take no part in the choice among replicas.
type Role uint8

const (
	// Sent is a replica's samples.
	Sent Role = iota
	// Ended is stale markers, each shown unless a sender's sample is shown at its time.
	Ended
	// Renamed is stale markers, each shown in the place of a sample that was sent again under another name.
	Renamed
	// Refuted takes back the markers of the other two at its times.
	Refuted
	// Filled is the results of a backfill. Each is shown unless a sender has a value at its time, or has missed no sample there.
	Filled
	// Revised is the results of a repair of rules. Each takes the place of the sample at its time, unless a replica has sent that.
	// A series has one such stream for each revision, and the worst rank is the latest.
	Revised
)

// IsGuess reports whether only the times of the role's samples count.
func (r Role) IsGuess() bool { return r == Ended || r == Renamed || r == Refuted }

// Name returns the replica's name that a stream with the role has. For Revised it is the first revision's.
func (r Role) Name() string {
	if r == Revised {
		return batch.RevisionStream(1)
	}
	return [...]string{"", batch.EndedStream, batch.RenamedStream, batch.RefutedStream, batch.FilledStream}[r]
}

// RoleOf returns the role of a replica's streams.
func RoleOf(name string) Role {
	for r := Ended; r <= Filled; r++ {
		if name == r.Name() {
			return r
		}
	}
	if batch.RevisionOf(name) > 0 {
		return Revised
	}
	return Sent
}

// insertGuesses adds to a series' runs the guessed markers that are shown, from a time on.
func insertGuesses(runs []Run, streams []Stream, from int64) []Run {
	for rank, s := range streams {
		if s.Role != Ended && s.Role != Renamed {
			continue
		}
		for i, t := range s.T {
			if t < from || isRefuted(streams, t) {
				continue
			}
			runs = insertMarker(runs, streams, Run{Stream: rank, From: i, To: i + 1}, s.Role == Renamed)
		}
	}
	return runs
}

func isRefuted(streams []Stream, t int64) bool {
	return slices.ContainsFunc(streams, func(s Stream) bool {
		_, found := slices.BinarySearch(s.T, t)
		return found && s.Role == Refuted
	})
}

// insertMarker adds a run of one stale marker. If a sample is shown at its time, it takes that one's place or is left out.
func insertMarker(runs []Run, streams []Stream, added Run, takesPlace bool) []Run {
	t := streams[added.Stream].T[added.From] + added.Delay
	at := sort.Search(len(runs), func(i int) bool { return streams[runs[i].Stream].T[runs[i].From]+runs[i].Delay > t })
	if at == 0 {
		return slices.Insert(runs, 0, added)
	}
	before, after := runs[at-1], runs[at-1]
	earlier, isTaken := slices.BinarySearch(streams[before.Stream].T[before.From:before.To], t-before.Delay)
	if isTaken && !takesPlace {
		return runs
	}
	before.To = before.From + earlier
	after.From = before.To
	if isTaken {
		after.From++
	}
	parts := slices.DeleteFunc([]Run{before, added, after}, func(r Run) bool { return r.From == r.To })
	return slices.Replace(runs, at-1, at, parts...)
}
