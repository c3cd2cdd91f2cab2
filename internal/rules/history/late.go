package history

import (
	"cmp"
	"context"
	"slices"
)

const (
	// maxLag is how late a sender's samples may come with no outage, in milliseconds.
	maxLag  = 60_000
	whyLate = "some events only: live evaluation saw them late, and they stay at those times"
)

// beginnings has the samples with which some series begin, and which are not stored, by the hash of their labels.
//
// Live evaluation lacks the samples that are on their way, so it may have stored an event such as `errors > 0` some steps late.
// Adding its beginning would count it twice. So these samples wait, and each later one that is stored although the rule does not give
// it stands for one of them. The invariant is that no event ends up with more samples than it had, unless the rule gives that many.
//
//	the rule gives   1 1 1 . .
//	stored           . . 1 1 .
//	added            . 1 . . .
type beginnings map[uint64]beginning

type beginning struct {
	samples []missing
	seenAt  int64 // when the series last had a stored sample, or else when it began
}

// missing is a sample that the rule gives, and that is not stored.
type missing struct {
	sample
	ofAnotherForm bool // as its step
	hasOthers     bool // its step has stored series
}

// lag returns how long after its time live evaluation may have seen an event.
func (f *filler) lag() int64 { return maxLag + f.grid.Interval - 1 }

// clone returns a copy, for a batch that may fail.
func (waiting beginnings) clone() beginnings {
	c := make(beginnings, len(waiting))
	for hash, b := range waiting {
		c[hash] = beginning{slices.Clip(b.samples), b.seenAt}
	}
	return c
}

// withhold takes the samples of a step that are part of a beginning, and notes them in s.withheld.
func (waiting beginnings) withhold(s, previous step) {
	ofAnotherForm := s.isOfAnotherForm()
	for hash, computed := range s.computed {
		begins := !previous.computed.has(hash)
		if previous.computed == nil { // That time is not evaluated.
			begins = previous.stored[hash].IsEmpty()
		}
		b, isWaiting := waiting[hash]
		if (begins || isWaiting) && s.stored[hash].IsEmpty() {
			b.samples = append(b.samples, missing{computed, ofAnotherForm, len(s.stored) > 0})
			b.seenAt = cmp.Or(b.seenAt, s.at)
			waiting[hash] = b
			s.withheld[hash] = true
		}
	}
}

// release removes the samples that a step has late, and those that no lag can explain.
func (waiting beginnings) release(s step, lag, interval int64) (late, due []missing) {
	for hash, b := range waiting {
		isStored := !s.stored[hash].IsEmpty()
		if isStored {
			b.seenAt = s.at
		}
		switch {
		case isStored && !s.computed.has(hash) && !s.shared[hash]:
			i := max(slices.IndexFunc(b.samples, func(m missing) bool { return m.ofAnotherForm }), 0) // That one cannot be added anyway.
			late = append(late, b.samples[i])
			b.samples = slices.Concat(b.samples[:i], b.samples[i+1:])
		case s.at-b.seenAt >= lag || int64(len(b.samples))*interval > lag:
			due = append(due, b.samples...)
			b.samples = nil
		}
		waiting[hash] = b
		if len(b.samples) == 0 {
			delete(waiting, hash)
		}
	}
	return late, due
}

// followBeginnings passes the steps after the first, and returns the samples that need wait no longer.
func (f *filler) followBeginnings(waiting beginnings, steps []step, isLast bool) (due []missing) {
	for i, s := range steps[1:] {
		if f.beforeOwn.has(s.at) {
			waiting.withhold(s, steps[i])
		}
		late, more := waiting.release(s, f.lag(), f.grid.Interval)
		due = append(due, more...)
		for _, m := range late {
			f.late = Stretch{From: min(f.late.From, m.T), To: max(f.late.To, m.T)}
		}
	}
	if isLast {
		for _, b := range waiting {
			due = append(due, b.samples...)
		}
	}
	slices.SortFunc(due, func(a, b missing) int { return cmp.Compare(a.T, b.T) })
	return due
}

// completeBeginnings is completeAll for samples that have waited. They may be of an earlier batch.
func (f *filler) completeBeginnings(ctx context.Context, due []missing) error {
	var samples []sample
	for _, m := range due {
		switch {
		case m.ofAnotherForm:
			f.noteAnotherForm(m.T)
		case f.writes:
			samples = append(samples, m.sample)
		default:
			f.noteLacking(m.T, m.hasOthers)
		}
	}
	for part := range slices.Chunk(samples, batchPoints) {
		if err := f.writeOrDisplace(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// reported returns the stretches that were left out, wholly or only for late events.
func (f *filler) reported() stretches {
	all := f.leftOut.sorted(f.grid)
	for _, part := range all.outside(f.late) {
		part.Why = whyLate
		all = append(all, part)
	}
	return all.sorted(f.grid)
}
