package rule

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// neighbours on either side of a history are enough to tell the stored samples' interval.
const neighbours = 8

// bearing returns the stored samples that bear on a history. It reads little more, however dense they are.
func bearing(history []Sample, read func(mint, maxt int64) []Sample, replicas bool) []Sample {
	first, last := history[0].T, history[len(history)-1].T
	within := read(first, last)
	endsStored := len(within) > 0 && within[0].T == first && within[len(within)-1].T == last
	if len(history) > 1 && (!replicas || endsStored) && !slices.ContainsFunc(within, func(s Sample) bool {
		_, same := slices.BinarySearchFunc(history, s.T, atTime)
		return !same
	}) {
		return within
	}
	beside := func(read func(reach int64) []Sample) (found []Sample) {
		for reach := int64(0); reach < longestInterval && len(found) < neighbours; {
			reach = min(max(8*reach, shortestInterval), longestInterval)
			found = read(reach)
		}
		return found
	}
	return slices.Concat(beside(func(reach int64) []Sample { return read(first-reach, first-1) }), within,
		beside(func(reach int64) []Sample { return read(last+1, last+reach) }))
}

// Adjoins reports whether a history that begins at first, after the newest stored sample, may yet repeat that scrape.
func Adjoins(newest, first int64, named bool, live *Series) bool {
	return (named || live != nil) && newest > first-longestInterval
}

// Past is what is stored of one series. Times are inclusive.
type Past interface {
	Samples(mint, maxt int64) []Sample
	// Sources returns the batch.Sender.Source of each sample that has one on record, as its value. A 0 says only that it was loaded.
	Sources(mint, maxt int64) []Sample
}

// Covered says which samples of a history to leave out, because another replica's scrapes of that time are stored.
// history is all that one sender has of a series between two times, in order. live may be nil.
//
// A sample is never left out for one of its own source, and is always judged against those of another replica. Against
// samples of no known source it is judged only if their times are evidence of a second replica.
func Covered(history []Sample, from batch.Sender, past Past, live *Series) []bool {
	covered := make([]bool, len(history))
	if from.Source == batch.LateSource { // Its times look like a second replica's, whether or not there is one.
		return covered
	}
	paired := live != nil && live.knownInterval() > 0
	stored := bearing(history, past.Samples, from.Named() || paired)
	if len(stored) == 0 {
		return covered
	}
	sources := past.Sources(stored[0].T, stored[len(stored)-1].T)
	by := sortOut(history, from, stored, sources, live)
	// That a sample adjoins the history tells nothing if both may be pieces of one load, or were stored side by side before.
	telling := func(beside Sample) bool {
		_, loaded := slices.BinarySearchFunc(sources, beside.T, atTime)
		return from.Named() || paired && !loaded && from.Source != batch.OwnBackup
	}
	var judge Series
	var guessed int64
	if len(by.suspects) > len(by.rivals) {
		guessed = rivalry(history, stored, by.suspects, from.Named() || paired, telling)
	}
	if guessed == 0 && (len(by.suspects) == 0 || !from.Named()) {
		return covered
	} else if paired && len(history) == 1 {
		judge.trend = live.trend
	}
	// In its own cluster, with no pair writing and nothing loaded, samples midway between a backup's may be its sender's late ones.
	alone := from.Source == batch.OwnBackup && !paired && len(sources) == 0
	for i, s := range history {
		if i+1 < len(history) {
			judge.follow(s, history[i+1])
		}
		if _, same := slices.BinarySearchFunc(stored, s.T, atTime); same {
			continue
		}
		if len(by.rivals) > 0 {
			judge.interval = by.intervalAt(s.T, int64(from.Interval)*1000)
			before, after := flanks(by.rivals, s.T)
			covered[i] = !judge.fits(before, s, after)
		}
		if judge.interval = guessed; guessed > 0 && !covered[i] {
			before, after := flanks(by.others, s.T)
			midway := alone && completesBeat(before, s, after, guessed/2)
			ownScrape := completesBeat(before, s, after, guessed) || midway && showsBeat(near(history, s.T, neighbours), stored, guessed/2)
			covered[i] = !ownScrape && !judge.fits(before, s, after)
		}
	}
	return covered
}

// completesBeat reports whether s is a scrape that its neighbours lack, exactly on their beat. It is then the same sender's,
// and its value needs no judging.
func completesBeat(before, s, after Sample, interval int64) bool {
	exact := func(a, b Sample) bool { return a.T == None || b.T == None || onBeat(b.T-a.T, interval, interval/100) }
	return exact(before, s) && exact(s, after)
}

// showsBeat reports whether two successive scrapes of a history are an interval apart. Neither may be stored, or the gap could be
// a change of writer to or from the stored replica.
func showsBeat(history, stored []Sample, interval int64) bool {
	telling := func(s Sample) bool {
		_, same := slices.BinarySearchFunc(stored, s.T, atTime)
		return !same && !s.stale()
	}
	for i := 1; i < len(history); i++ {
		if off := history[i].T - history[i-1].T - interval; max(off, -off) <= interval/100 && telling(history[i-1]) && telling(history[i]) {
			return true
		}
	}
	return false
}

// sorted is samples by whose they are. Each list ascends.
type sorted struct {
	own      []Sample // the history, and the stored samples of its source
	others   []Sample // the rest of what is stored
	suspects []Sample // the others, less the late samples of no replica
	rivals   []Sample // the suspects that are known to be another replica's
}

func sortOut(history []Sample, from batch.Sender, stored, sources []Sample, live *Series) sorted {
	by := sorted{own: slices.Clone(history)}
	for _, s := range stored {
		if _, same := slices.BinarySearchFunc(history, s.T, atTime); same {
			continue
		}
		source := live.senderAt(s.T, from.Source)
		if i, found := slices.BinarySearchFunc(sources, s.T, atTime); found && sources[i].V != 0 {
			source = uint32(sources[i].V)
		}
		switch {
		case source == batch.LateSource:
		case source == 0 || !from.Named():
			by.suspects = append(by.suspects, s)
		case source == from.Source:
			by.own = append(by.own, s)
			continue
		default:
			by.suspects, by.rivals = append(by.suspects, s), append(by.rivals, s)
		}
		by.others = append(by.others, s)
	}
	slices.SortFunc(by.own, func(a, b Sample) int { return atTime(a, b.T) })
	return by
}

// senderAt returns the replica from whose remote write the stored sample at t is, or 0 if that is not known. A name in
// the URL changes a replica's id, so ids tell nothing unless the one that they will be compared with is among them.
func (p *Series) senderAt(t int64, comparedWith uint32) uint32 {
	if p == nil || p.find(comparedWith) == nil {
		return 0
	}
	if r := p.find(p.turns.at(t)); r != nil && r.began <= t {
		return r.id
	}
	return 0
}

// intervalAt returns how often the replicas scraped at t. told is what the sender says of the target, or 0. It counts only
// where the samples are too few to show a beat, since a series need not keep its target's.
func (by sorted) intervalAt(t, told int64) int64 {
	if gap := sharedGap(near(by.own, t, 2), near(by.rivals, t, 2)); gap > 0 {
		return gap // although the interval may have changed a few scrapes away
	}
	own, rivals := near(by.own, t, neighbours), near(by.rivals, t, neighbours)
	switch gap := least(scrapeGap(own), scrapeGap(rivals)); {
	case beats(own, gap, gap/10)+beats(rivals, gap, gap/10) >= 2:
		return gap
	case told > 0:
		return least(gap, told)
	case gap > 0: // which may be a hole
		return min(gap, assumedInterval)
	}
	return 2 * skew
}

// sharedGap returns the length of five or more of two lists' gaps, or 0.
func sharedGap(a, b []Sample) int64 {
	gap, kept := usualGap(a), 0
	for _, list := range [][]Sample{a, b} {
		for i := 1; i < len(list); i++ {
			if off := list[i].T - list[i-1].T - gap; max(off, -off) <= gap/100 {
				kept++
			}
		}
	}
	if kept < 5 {
		return 0
	}
	return gap
}

// near returns the samples of list that are nearest to a time, up to reach on either side.
func near(list []Sample, t int64, reach int) []Sample {
	i, _ := slices.BinarySearchFunc(list, t, atTime)
	return list[max(i-reach, 0):min(i+reach, len(list))]
}

// flanks returns the samples of list on either side of a time. A missing one has time None.
func flanks(list []Sample, t int64) (before, after Sample) {
	before.T, after.T = None, None
	i, _ := slices.BinarySearchFunc(list, t, atTime)
	if i > 0 {
		before = list[i-1]
	}
	if i < len(list) {
		after = list[i]
	}
	return before, after
}

func atTime(s Sample, t int64) int { return cmp.Compare(s.T, t) }
