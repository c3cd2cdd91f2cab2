package leaf

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/wire"
)

// TooLarge reports whether l's regular expressions are over pattern.MaxExcess. No query has such a leaf, but a plan of release
// 0.2.0 may. It keeps its Key, so that the plan stays the same. It is never compiled, selects no series and serves nothing.
func (l *Leaf) TooLarge() bool { return l.tooLarge }

// readMatchers compiles them unless they are too large.
func readMatchers(r *wire.Reader) (ms []*labels.Matcher, tooLarge bool) {
	texts := r.MatcherTexts()
	var tally pattern.Tally
	for _, m := range texts {
		tooLarge = tooLarge || (pattern.IsRegexp(m.Type) && tally.Add(m.Value) != nil)
	}
	if !tooLarge {
		return r.Compile(texts), false
	}
	const name = "regular_expressions_too_large"
	ms = []*labels.Matcher{{Type: labels.MatchEqual, Name: name}, {Type: labels.MatchNotEqual, Name: name}}
	for _, m := range texts {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			ms = append(ms, &labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value})
		}
	}
	return ms, true
}

// Slow reports whether one of l's matchers can take milliseconds for a value.
func (l *Leaf) Slow() bool { return len(l.slow) > 0 }

// IsSlow reports whether m is such a matcher of l.
func (l *Leaf) IsSlow(m *labels.Matcher) bool { return slices.Contains(l.slow, m) }

// Bytes estimates the memory that l takes.
func (l *Leaf) Bytes() int { return l.bytes }
