package backup

import (
	"cmp"
	"slices"
)

const (
	// steadyGaps is how many equal gaps in a row show a scrape interval.
	steadyGaps = 3
	// Two gaps are equal if they differ by at most 1/gapTolerance of the first.
	gapTolerance = 50
	// A sample is midway between two others if it is off by at most 1/midwayTolerance of their gap.
	midwayTolerance = 500
)

// evidence counts the samples of a load that fall among a stream's other samples.
type evidence struct {
	// rivals are another replica's scrapes: both sides scrape at one interval, each at its own offset.
	rivals int
	// doubts may be another replica's scrapes, or late samples of the same sender.
	doubts int
	// midway are the doubts that would be rivals, but for lying exactly midway. So would every second sample, if it were late.
	midway int
}

func (e evidence) plus(more evidence) evidence {
	return evidence{e.rivals + more.rivals, e.doubts + more.doubts, e.midway + more.midway}
}

// interleave compares the times that a load and a stream have of one series. Both ascend.
// The stream's times that the load has too are ignored, so the result is the same before, during and after the load.
//
//	load     0    15    30    45
//	stream   0    15    30    45    60     nothing: the same scrapes
//	stream -15                      60     nothing: the load fills a hole
//	stream     4     19    34    49        rivals
//	stream     4                           a doubt
func interleave(load, stream []int64) (found evidence) {
	others := slices.DeleteFunc(slices.Clone(stream), func(t int64) bool {
		_, shared := slices.BinarySearch(load, t)
		return shared
	})
	for i, t := range load {
		next, _ := slices.BinarySearch(others, t)
		nearest := next
		if next == len(others) || (next > 0 && t-others[next-1] < others[next]-t) {
			nearest--
		}
		if nearest < 0 {
			break
		}
		// Samples that only adjoin the load's are no evidence. They may be its own, or those from before a restart.
		isInsideLoad := load[0] < others[nearest] && others[nearest] < load[len(load)-1]
		isLoneInsideStream := len(load) == 1 && 0 < next && next < len(others)
		if !isInsideLoad && !isLoneInsideStream {
			continue
		}

		distance := max(t-others[nearest], others[nearest]-t)
		own, theirs := intervalAt(load, i), intervalAt(others, nearest)
		shorter := min(own, theirs)
		if shorter == 0 {
			shorter = max(own, theirs)
		}
		sharesInterval := own > 0 && equalGaps(own, theirs)
		switch {
		case sharesInterval && distance < own/2-own/midwayTolerance:
			found.rivals++
		case shorter == 0 || distance < shorter-shorter/gapTolerance:
			found.doubts++
			if sharesInterval && distance <= own/2+own/midwayTolerance {
				found.midway++
			}
		}
	}
	return found
}

// intervalAt returns the gap of a steady run that includes sample i, or 0 if there is none.
func intervalAt(times []int64, i int) int64 {
	for first := max(i-steadyGaps, 0); first <= i && first+steadyGaps < len(times); first++ {
		gap := times[first+1] - times[first]
		last := first + 1
		for last < first+steadyGaps && equalGaps(gap, times[last+1]-times[last]) {
			last++
		}
		if last == first+steadyGaps {
			return gap
		}
	}
	return 0
}

func equalGaps(a, b int64) bool { return max(a-b, b-a) <= a/gapTolerance }

// substitutes are a stream's samples that are less than an interval from a load's times which it lacks.
type substitutes struct {
	offsets []int64 // from those times
	// areInside says that one lies between the load's first and last time. The others may be from its own sender.
	areInside bool
	// areTooFew says that a time which the stream lacks has none.
	areTooFew bool
}

// findSubstitutes takes the times that a load and a stream have of one series. Both ascend.
func findSubstitutes(load, stream []int64) (found substitutes) {
	for i, t := range load {
		next, isStored := slices.BinarySearch(stream, t)
		if isStored {
			continue
		}
		own := int64(probeMargin)
		if i > 0 {
			own = min(own, t-load[i-1])
		}
		if i+1 < len(load) {
			own = min(own, load[i+1]-t)
		}
		before := len(found.offsets)
		for k := max(next-1, 0); k <= next && k < len(stream); k++ {
			_, isShared := slices.BinarySearch(load, stream[k])
			gap := min(own, cmp.Or(intervalAt(stream, k), own))
			if !isShared && max(t-stream[k], stream[k]-t) < gap-gap/gapTolerance {
				found.offsets = append(found.offsets, stream[k]-t)
				found.areInside = found.areInside || (load[0] < stream[k] && stream[k] < load[len(load)-1])
			}
		}
		found.areTooFew = found.areTooFew || len(found.offsets) == before
	}
	return found
}
