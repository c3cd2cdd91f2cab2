package pattern

import (
	"regexp/syntax"
	"slices"
	"unicode"

	"github.com/prometheus/prometheus/model/labels"
)

// Release 0.6.0 rewrites some expressions, which changes what a few of them select. A log entry must have one result on every
// copy, so this file keeps that reading for the deletions that do not ask for Prometheus'. Do not change what it gives.

// AsEarlier returns a matcher that selects what m does in release 0.6.0. It compiles nothing.
func AsEarlier(m *labels.Matcher) *labels.Matcher {
	if !IsRegexp(m.Type) || (!mayMixCases(m.Value) && !expands(m.Value) && nestingEffort(m.Value) == 0) { // That reading also has no limit.
		return m
	}
	return (&handle{source: source{text: m.Value, isEarlier: true}}).matcher(m.Type, m.Name)
}

// IsEarlier reports whether AsEarlier has made a matcher.
func IsEarlier(m *labels.Matcher) bool { return handleOf(m) != nil && handleOf(m).isEarlier }

// SuitsEarlier reports whether release 0.6.0 is sure to select by some matchers what Prometheus does, and would accept them.
func SuitsEarlier(ms []*labels.Matcher) bool {
	classes := 0
	for _, m := range ms {
		if !IsRegexp(m.Type) {
			continue
		}
		if classes += wideClasses(m.Value); classes*classSteps > MaxExcess {
			return false
		}
		if mayMixCases(m.Value) && (!keepsCases(m.Value) || !keepsCases(withQuickClasses(m.Value)) || hasFalsePrefixes(m.Value)) {
			return false
		}
	}
	return true
}

// hasFalsePrefixes reports whether the indexes of 0.6.0 may pass over a value that Prometheus selects. With (?i) and enough
// values, Prometheus takes ① for 1, so it matches (?i)[12][a-k].
func hasFalsePrefixes(expr string) bool {
	re, err := parse(expr)
	if err != nil || !hasFoldFlag(expr) || hasWideClass(re) {
		return false
	}
	prefix, _, _ := literalsOf(re)
	return prefix == "" && shortest(beginningsOf(re)) != nil
}

// withQuickClasses returns the text that 0.6.0 compiles for an expression. Behind a prefix, [^-] becomes (?:[^-A]|A{1}).
func withQuickClasses(expr string) string {
	if wideClasses(expr) == 0 {
		return expr
	}
	re, err := syntax.Parse(expr, parseFlags)
	if err != nil || shortest(beginningsOf(re)) == nil || !splitClasses(re) {
		return expr
	}
	quick := printQuickly(re)
	if _, err := parse(quick); err != nil {
		return expr
	}
	return quick
}

// splitClasses takes a letter out of each wide class in re, and reports whether there was one.
func splitClasses(re *syntax.Regexp) (changed bool) {
	for _, sub := range re.Sub {
		changed = splitClasses(sub) || changed
	}
	if re.Op != syntax.OpCharClass {
		return changed
	}
	letter, rest, ok := cutLetter(re.Rune)
	if !ok {
		return false
	}
	once := &syntax.Regexp{Op: syntax.OpRepeat, Min: 1, Max: 1, Sub: []*syntax.Regexp{{Op: syntax.OpLiteral, Rune: []rune{letter}}}}
	*re = syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{{Op: syntax.OpCharClass, Rune: rest}, once}}
	return true
}

// cutLetter returns the first letter of a wide class that has another case, and the ranges without it.
func cutLetter(ranges []rune) (letter rune, rest []rune, ok bool) {
	const narrow, lastSought = 1 << 10, 0x500 // That is past Latin, Greek and Cyrillic.
	if runesIn(ranges) < narrow {
		return 0, nil, false
	}
	for i := 0; i < len(ranges); i += 2 {
		lo, hi := ranges[i], ranges[i+1]
		for r := lo; r <= min(hi, lastSought); r++ {
			if unicode.SimpleFold(r) == r {
				continue
			}
			rest = slices.Clone(ranges[:i])
			if lo < r {
				rest = append(rest, lo, r-1)
			}
			if r < hi {
				rest = append(rest, r+1, hi)
			}
			return r, append(rest, ranges[i+2:]...), true
		}
	}
	return 0, nil, false
}
