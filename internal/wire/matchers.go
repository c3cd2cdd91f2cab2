package wire

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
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
		m, err := pattern.NewMatcher(text.Type, text.Name, text.Value)
		if err != nil {
			r.Failf("matcher: %v", err)
			return nil
		}
		ms = append(ms, m)
	}
	return ms
}
