package repair

import (
	"cmp"
	"slices"
)

// Stretch is the times from From to To, both included.
type Stretch struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// IsEmpty reports whether the stretch has no time. So is the zero value, since no rule runs in 1970.
func (s Stretch) IsEmpty() bool { return s.From > s.To || s == Stretch{} }

func (s Stretch) within(other Stretch) Stretch {
	return Stretch{max(s.From, other.From), min(s.To, other.To)}
}

// With returns the least stretch that holds both.
func (s Stretch) With(other Stretch) Stretch {
	if other.IsEmpty() {
		return s
	}
	if s.IsEmpty() {
		return other
	}
	return Stretch{min(s.From, other.From), max(s.To, other.To)}
}

// Stretches is a set of times. Its stretches ascend, and do not touch. Its methods never change it.
type Stretches []Stretch

// StepsAt returns some times of a grid, each with the gap before it. So consecutive times make one stretch.
func StepsAt(times []int64, interval int64) Stretches {
	steps := make([]Stretch, len(times))
	for i, t := range times {
		steps[i] = Stretch{t - interval + 1, t}
	}
	return Stretches{}.With(steps...)
}

// With returns the set with some more times.
func (set Stretches) With(more ...Stretch) (joined Stretches) {
	all := slices.DeleteFunc(slices.Concat(set, more), Stretch.IsEmpty)
	slices.SortFunc(all, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, next := range all {
		last := len(joined) - 1
		if last >= 0 && (next.From <= joined[last].To || next.From-1 == joined[last].To) {
			joined[last] = joined[last].With(next)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// Without returns the times that another set lacks.
func (set Stretches) Without(other Stretches) (left Stretches) {
	for _, s := range set {
		for _, cut := range other {
			if cut.To < s.From || cut.From > s.To {
				continue
			}
			if cut.From > s.From {
				left = append(left, Stretch{s.From, cut.From - 1})
			}
			if cut.To >= s.To {
				s = Stretch{}
				break
			}
			s.From = cut.To + 1
		}
		if !s.IsEmpty() {
			left = append(left, s)
		}
	}
	return left
}

// Intersection returns the times that both sets have.
func (set Stretches) Intersection(other Stretches) Stretches { return set.Without(set.Without(other)) }

// Within returns the times that lie in a stretch.
func (set Stretches) Within(bounds Stretch) (inside Stretches) {
	for _, s := range set {
		if part := s.within(bounds); !part.IsEmpty() {
			inside = append(inside, part)
		}
	}
	return inside
}

// Hull returns the least stretch that holds the set.
func (set Stretches) Hull() Stretch {
	if len(set) == 0 {
		return Stretch{}
	}
	return Stretch{set[0].From, set[len(set)-1].To}
}

// bounded closes the shortest gaps, until the set has at most some number of stretches.
func (set Stretches) bounded(most int) Stretches {
	for len(set) > most {
		gapAfter := func(i int) int64 { return set[i+1].From - set[i].To }
		nearest := 0
		for i := range len(set) - 1 {
			if gapAfter(i) < gapAfter(nearest) {
				nearest = i
			}
		}
		set = set.With(set[nearest].With(set[nearest+1]))
	}
	return set
}
