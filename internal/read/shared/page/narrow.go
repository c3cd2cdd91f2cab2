package page

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A pattern for a range of values looks at so many bytes that its bounds share, and at so many more.
const maxShared, maxDiffering = 200, 16

// Matchers returns some that every series of the span satisfies. With them a node's index leaves out most other series.
// Without them each page would cost a look at every series of the read.
func (s Span) Matchers(f Form) (ms []*labels.Matcher) {
	after, through := f.sortKey(s.After), f.sortKey(s.Through)
	switch {
	case after != nil && through == nil && isIndexed(after[0].Name): // A later series has no lower value there, or lacks the label.
		return between(after[0].Name, after[0].Value, "")
	case after == nil && through != nil && f == Latest: // In the other order, an earlier series may have any value there.
		return between(through[0].Name, "", through[0].Value)
	}
	for i := range min(len(after), len(through)) {
		low, high := after[i], through[i]
		if low.Name != high.Name {
			break
		}
		switch {
		case !isIndexed(low.Name):
		case low == high:
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, low.Name, low.Value))
		default:
			ms = append(ms, between(low.Name, low.Value, high.Value)...)
		}
		if low != high {
			break
		}
	}
	return ms
}

// isIndexed is false for labels such as __replica__, which the index does not have as they are shown.
func isIndexed(name string) bool {
	return name == model.MetricNameLabel || !strings.HasPrefix(name, model.ReservedLabelPrefix)
}

// sortKey returns the labels in the order in which Compare looks at them.
func (f Form) sortKey(lset labels.Labels) (key []labels.Label) {
	if f == Latest && !lset.IsEmpty() {
		key = append(key, labels.Label{Name: model.MetricNameLabel, Value: lset.Get(model.MetricNameLabel)})
	}
	lset.Range(func(l labels.Label) { key = append(key, l) })
	return key
}

// between returns matchers that keep every value from low to high, and perhaps some others. They rule a value out only by its
// leading ASCII, where the order of bytes is that of characters even if a text is not valid UTF-8. A class of all other
// characters would also take milliseconds to compile. An empty bound is open.
func between(name, low, high string) (ms []*labels.Matcher) {
	low, high = leadingASCII(low, maxShared), leadingASCII(high, maxShared)
	n := 0
	for n < min(len(low), len(high)) && low[n] == high[n] {
		n++
	}
	shared := regexp.QuoteMeta(low[:n])
	if n > 0 {
		ms = append(ms, labels.MustNewMatcher(labels.MatchRegexp, name, shared+".*"))
	}
	var outside []string
	add := func(prefix string, from, to rune) {
		if from <= to {
			outside = append(outside, fmt.Sprintf(`%s[\x%02x-\x%02x]`, regexp.QuoteMeta(prefix), from, to))
		}
	}
	for i, c := range leadingASCII(low[n:], maxDiffering) {
		add(low[n:n+i], 0, c-1)
	}
	for i, c := range leadingASCII(high[n:], maxDiffering) {
		add(high[n:n+i], c+1, utf8.RuneSelf-1)
	}
	if outside == nil {
		return ms
	}
	return append(ms, labels.MustNewMatcher(labels.MatchNotRegexp, name, shared+"(?:"+strings.Join(outside, "|")+").*"))
}

func leadingASCII(text string, most int) string {
	n := 0
	for n < min(len(text), most) && text[n] < utf8.RuneSelf {
		n++
	}
	return text[:n]
}
