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

func isTooLarge(texts []wire.MatcherText) bool {
	var tally pattern.Tally
	return slices.ContainsFunc(texts, func(m wire.MatcherText) bool { return pattern.IsRegexp(m.Type) && tally.Add(m.Value) != nil })
}

// Inert returns a leaf that is TooLarge, for a key whose regular expressions cannot be compiled. OutlineOf must have accepted the key.
func Inert(key []byte) *Leaf {
	const name = "regular_expressions_too_large"
	l, texts, _ := readKey(key)
	l.tooLarge = true
	l.Matchers = []*labels.Matcher{{Type: labels.MatchEqual, Name: name}, {Type: labels.MatchNotEqual, Name: name}}
	for _, m := range (Outline{texts}).Equalities() {
		if m.Name == model.MetricNameLabel {
			l.Matchers = append(l.Matchers, m)
		}
	}
	inert := New(l)
	inert.key = string(key)
	return inert
}

// Slow reports whether one of l's matchers can take milliseconds for a value.
func (l *Leaf) Slow() bool { return len(l.slow) > 0 }

// IsSlow reports whether m is such a matcher of l.
func (l *Leaf) IsSlow(m *labels.Matcher) bool { return slices.Contains(l.slow, m) }

// Bytes estimates the memory that l takes.
func (l *Leaf) Bytes() int { return l.bytes }
