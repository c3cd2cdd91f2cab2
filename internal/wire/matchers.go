package wire

import (
	"runtime"
	"sync"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
)

type matcherText struct {
	kind        labels.MatchType
	name, value string
}

// compiled maps a matcherText to a weak pointer. Like package unique, it holds only what is in use elsewhere.
var compiled sync.Map

// newMatcher shares regular expressions, since each takes kilobytes and tens of microseconds, and a plan repeats a few
// in thousands of leaves.
func newMatcher(text matcherText) (*labels.Matcher, error) {
	if text.kind != labels.MatchRegexp && text.kind != labels.MatchNotRegexp {
		return labels.NewMatcher(text.kind, text.name, text.value)
	}
	if known, ok := compiled.Load(text); ok {
		if m := known.(weak.Pointer[labels.Matcher]).Value(); m != nil {
			return m, nil
		}
	}
	m, err := labels.NewMatcher(text.kind, text.name, text.value)
	if err == nil {
		ref := weak.Make(m)
		compiled.Store(text, ref)
		runtime.AddCleanup(m, func(text matcherText) { compiled.CompareAndDelete(text, ref) }, text)
	}
	return m, err
}
