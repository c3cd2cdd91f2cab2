package pattern

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

// Bounds are the values from Low through High, in the order of their bytes.
type Bounds struct{ Low, High string }

// Has reports whether a value is within the bounds.
func (b Bounds) Has(value string) bool { return b.Low <= value && value <= b.High }

// Between returns a matcher for the values within some bounds, which an index finds without a look at the others. No regular
// expression can say that to an index. So its text only tells it from other matchers, and matches everything if it is parsed again.
func Between(name string, b Bounds) *labels.Matcher {
	text := source{text: fmt.Sprintf("(?:%x-%x){0}.*", b.Low, b.High)}
	e := &expression{source: text, matches: b.Has}
	e.outline = outlines(func() Outline { return Outline{Cost: Cost{PerValue: 1}, Bounds: &b} })
	e.compiling.Do(func() { e.isCompiled.Store(true) })
	h := &handle{source: text}
	h.held.Store(e)
	return h.matcher(labels.MatchRegexp, name)
}
