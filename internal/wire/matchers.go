package wire

import (
	"runtime"
	"sync"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
)

// MatcherText is a matcher that has not been compiled.
type MatcherText struct {
	Type        labels.MatchType
	Name, Value string
}

// Matchers reads what AppendMatchers wrote, compiling regular expressions. The caller must not change them.
func (r *Reader) Matchers() []*labels.Matcher { return r.Compile(r.MatcherTexts()) }

// MatcherTexts is Matchers for a caller that looks at them before it calls Compile.
func (r *Reader) MatcherTexts() (texts []MatcherText) {
	for range r.Count() {
		text := MatcherText{labels.MatchType(r.Byte()), r.String(), r.String()}
		if text.Type > labels.MatchNotRegexp {
			r.Failf("matcher type %d", text.Type)
		}
		if r.err != nil {
			return nil
		}
		texts = append(texts, text)
	}
	return texts
}

// Compile returns the matchers of some texts, or fails r.
func (r *Reader) Compile(texts []MatcherText) (ms []*labels.Matcher) {
	for _, text := range texts {
		m, err := newMatcher(text)
		if err != nil {
			r.Failf("matcher: %v", err)
			return nil
		}
		ms = append(ms, m)
	}
	return ms
}

// compiled maps a MatcherText to a weak pointer. Like package unique, it holds only what is in use elsewhere.
var compiled sync.Map

// newMatcher shares regular expressions, since each takes kilobytes and tens of microseconds, and a plan repeats a few
// in thousands of leaves.
func newMatcher(text MatcherText) (*labels.Matcher, error) {
	if text.Type != labels.MatchRegexp && text.Type != labels.MatchNotRegexp {
		return labels.NewMatcher(text.Type, text.Name, text.Value)
	}
	if known, ok := compiled.Load(text); ok {
		if m := known.(weak.Pointer[labels.Matcher]).Value(); m != nil {
			return m, nil
		}
	}
	m, err := labels.NewMatcher(text.Type, text.Name, text.Value)
	if err == nil {
		ref := weak.Make(m)
		compiled.Store(text, ref)
		runtime.AddCleanup(m, func(text MatcherText) { compiled.CompareAndDelete(text, ref) }, text)
	}
	return m, err
}
