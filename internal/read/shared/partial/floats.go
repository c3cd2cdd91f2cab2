package partial

import (
	"slices"
)

// cover reports whether all the steps in [lo, hi) have a note.
func (ns notes) cover(text string, lo, hi int) bool {
	return slices.ContainsFunc(ns, func(n note) bool { return n.lo <= lo && hi <= n.hi && n.text == text })
}

// AnnotateFloats attaches a text, unless it is "", to the steps that have a float.
func (s *Steps) AnnotateFloats(text string) {
	for i := 0; i < len(s.V) && text != ""; i++ {
		start := i
		for i < len(s.V) && !IsAbsent(s.V[i]) && (len(s.H) == 0 || s.H[i] == nil) {
			i++
		}
		if start < i {
			s.Annotate(text, start, i)
		}
	}
}

// OnlyValues reports whether V and H say all there is.
func (s *Steps) OnlyValues() bool { return len(s.notes)+len(s.runs) == 0 }
