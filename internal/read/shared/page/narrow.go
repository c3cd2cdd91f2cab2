package page

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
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
	shared, low, high := s.common(f)
	for _, l := range shared {
		if isIndexed(l.Name) {
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		}
	}
	switch {
	case low.Name == model.MetricNameLabel:
		return append(ms, between(low.Name, low.Value, high.Value)...)
	case low.Name != "" && isIndexed(low.Name): // This is for nodes of 0.6.0, and for hints. See Narrow.
		return append(ms, withPrefix(low.Name, sharedPrefix(low.Value, high.Value))...)
	}
	return ms
}

// Narrow is for a node, and takes a selector that has the span's Matchers. In place of the prefix of the first label in which the
// span's series differ, it puts that label's bounds, which no message can carry. It leaves the name alone, which is stored with its tenant's.
func (s Span) Narrow(f Form, ms []*labels.Matcher) []*labels.Matcher {
	_, low, high := s.common(f)
	if low.Name == "" || low.Name == model.MetricNameLabel || !isIndexed(low.Name) {
		return ms
	}
	prefix := prefixPattern(sharedPrefix(low.Value, high.Value))
	ms = slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool {
		return m.Type == labels.MatchRegexp && m.Name == low.Name && m.Value == prefix
	})
	return append(ms, pattern.Between(low.Name, pattern.Bounds{Low: low.Value, High: high.Value}))
}

// common returns the labels with which both bounds begin, and the next of each if those have one name.
func (s Span) common(f Form) (shared []labels.Label, low, high labels.Label) {
	after, through := f.sortKey(s.After), f.sortKey(s.Through)
	both := min(len(after), len(through))
	n := 0
	for n < both && after[n] == through[n] {
		n++
	}
	if n < both && after[n].Name == through[n].Name {
		return after[:n], after[n], through[n]
	}
	return after[:n], labels.Label{}, labels.Label{}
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
	n := len(sharedPrefix(low, high))
	shared := regexp.QuoteMeta(low[:n])
	ms = withPrefix(name, low[:n])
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

// sharedPrefix returns the ASCII with which two values begin.
func sharedPrefix(a, b string) string {
	a = leadingASCII(a, maxShared)
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// withPrefix returns no matcher for the empty prefix.
func withPrefix(name, prefix string) []*labels.Matcher {
	if prefix == "" {
		return nil
	}
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, prefixPattern(prefix))}
}

func prefixPattern(prefix string) string { return regexp.QuoteMeta(prefix) + ".*" }

func leadingASCII(text string, most int) string {
	n := 0
	for n < min(len(text), most) && text[n] < utf8.RuneSelf {
		n++
	}
	return text[:n]
}
