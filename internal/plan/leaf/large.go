package leaf

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
)

// These methods parse a long regular expression the first time that they meet it. New and Decode do not.

// TooLarge reports whether l's regular expressions are invalid, or over pattern.MaxExcess. No query has such a leaf, but a plan of
// release 0.2.0 may. No node keeps its summary, and it serves nothing.
func (l *Leaf) TooLarge() bool { return pattern.Check(l.Matchers) != nil }

// Slow reports whether one of l's matchers can take milliseconds for a value.
func (l *Leaf) Slow() bool { return slices.ContainsFunc(l.Matchers, IsSlow) }

// IsSlow reports whether m is such a matcher.
func IsSlow(m *labels.Matcher) bool { return pattern.OfMatcher(m).Slow() }

// Bytes estimates the memory that l takes once its matchers are compiled.
func (l *Leaf) Bytes() int { return 256 + 2*len(l.key) + pattern.Bytes(l.Matchers) }
