package wire

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
)

// MatcherText is a matcher that cannot be run.
type MatcherText struct {
	Type        labels.MatchType
	Name, Value string
}

// Matchers reads what AppendMatchers wrote. It neither checks nor compiles a regular expression: see pattern.Defer.
func (r *Reader) Matchers() []*labels.Matcher { return Deferred(r.MatcherTexts()) }

// MatcherTexts is Matchers for a caller that may only look at them.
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

// Deferred returns the matchers of some texts.
func Deferred(texts []MatcherText) (ms []*labels.Matcher) {
	for _, text := range texts {
		ms = append(ms, pattern.Defer(text.Type, text.Name, text.Value))
	}
	return ms
}
