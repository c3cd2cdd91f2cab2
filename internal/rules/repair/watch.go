package repair

import (
	"math"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// A Look is a Watch of a unit's inputs and results, with what it takes to tell which times the Changes concern.
type Look struct {
	Watch
	selectors []watched
}

// watched says how the samples of one selector bear on the times of one era.
type watched struct {
	window   ruleset.Window
	times    Stretch // those of the era that have been evaluated
	isOutput bool
}

// Look returns the next look, given the last time that has been evaluated. unitOf returns nil for a text that is no longer kept.
func (s State) Look(evaluated int64, unitOf func(text uint64) *Unit) Look {
	l := Look{Watch: Watch{Cursor: s.Cursor, Until: math.MinInt64}}
	for i, era := range s.Eras {
		if u := unitOf(era.Text); u != nil {
			l.add(u, s.timesOf(i).within(Stretch{math.MinInt64, evaluated}))
		}
	}
	return l
}

func (l *Look) add(u *Unit, times Stretch) {
	for _, r := range u.Rules {
		for _, w := range r.Windows() {
			if earlier, later := u.sources(r, w); len(later) > 0 && len(earlier) == 0 {
				w.End-- // A later rule writes each time after r has run, which makes it no late sample.
			}
			l.Selectors = append(l.Selectors, w.Matchers)
			l.selectors = append(l.selectors, watched{window: w, times: times})
			if w.Pinned {
				l.Until = max(l.Until, w.End)
			} else {
				l.Until = max(l.Until, times.To+w.End)
			}
		}
	}
	l.Selectors = append(l.Selectors, u.output())
	l.selectors = append(l.selectors, watched{window: ruleset.Window{Start: -1}, times: times, isOutput: true})
}

// reading returns the evaluated times whose window overlaps some samples.
func (w watched) reading(samples Stretch) Stretch {
	const far = math.MaxInt64 / 2 // leaves room for any offset
	samples = samples.within(Stretch{-far, far})
	switch {
	case samples.From > samples.To:
		return Stretch{}
	case !w.window.Pinned:
		return w.times.within(Stretch{samples.From - w.window.End, samples.To - w.window.Start - 1})
	case samples.From <= w.window.End && samples.To > w.window.Start:
		return w.times
	}
	return Stretch{}
}

// late returns the times that may have missed a write.
func (l Look) late(c Changes) (times Stretch) {
	for i, w := range l.selectors {
		if !w.isOutput {
			times = times.With(w.reading(Stretch{c.Oldest[i], math.MaxInt64}))
		}
	}
	return times
}

// removed returns the times that have lost samples of their windows or their results to a deletion.
func (l Look) removed(c Changes) (all []Stretch) {
	for _, d := range c.Deleted {
		if times := l.selectors[d.Selector].reading(d.Stretch); !times.IsEmpty() {
			all = append(all, times)
		}
	}
	return all
}

// expired returns the times whose results are past retention, or whose windows may have had a sample that is. It takes the
// Changes of an empty cursor, whose Oldest are the first samples that the selectors have ever had.
func (l Look) expired(ever Changes) (times Stretch) {
	if ever.Floor == math.MinInt64 {
		return Stretch{}
	}
	for i, w := range l.selectors {
		gone := Stretch{ever.Oldest[i], ever.Floor - 1}
		if w.isOutput {
			gone.From = math.MinInt64
		}
		times = times.With(w.reading(gone))
	}
	return times
}

// Noting takes in what a look has found, and returns the times that it has made due. isNews is false if only the cursor has moved.
func (s State) Noting(l Look, c Changes, evaluated int64) (_ State, late Stretch, isNews bool) {
	s.Cursor = c.Cursor
	removed := l.removed(c)
	for _, times := range removed {
		s = s.Bar(times)
	}
	late = l.late(c)
	if !late.IsEmpty() {
		late.From = max(late.From, evaluated-Reach, c.Floor)
	}
	if late.IsEmpty() {
		return s, Stretch{}, len(removed) > 0
	}
	return s.Owing(late), late, true
}
