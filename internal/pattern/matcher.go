package pattern

import (
	"regexp/syntax"
	"runtime"
	"slices"
	"sync"
	"unicode"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
)

type matcherText struct {
	kind        labels.MatchType
	name, value string
}

// compiled maps a matcherText to a weak pointer. Like package unique, it holds only what is in use elsewhere.
var compiled sync.Map

// NewMatcher is labels.NewMatcher, but quicker. The caller must not change the result, since equal regular expressions share one:
// each takes kilobytes and tens of microseconds, and thousands of queries repeat a few.
func NewMatcher(kind labels.MatchType, name, value string) (*labels.Matcher, error) {
	if !IsRegexp(kind) {
		return labels.NewMatcher(kind, name, value)
	}
	text := matcherText{kind, name, value}
	if known, ok := compiled.Load(text); ok {
		if m := known.(weak.Pointer[labels.Matcher]).Value(); m != nil {
			return m, nil
		}
	}
	m, err := compile(text)
	if err != nil {
		return nil, err
	}
	ref := weak.Make(m)
	compiled.Store(text, ref)
	runtime.AddCleanup(m, func(text matcherText) { compiled.CompareAndDelete(text, ref) }, text)
	return m, nil
}

func compile(text matcherText) (*labels.Matcher, error) {
	if quick, ok := withQuickClasses(text.value); ok {
		if m, err := labels.NewMatcher(text.kind, text.name, quick); err == nil {
			m.Value = text.value
			return m, nil
		}
	}
	return labels.NewMatcher(text.kind, text.name, text.value)
}

// withQuickClasses returns an expression that means the same, and that Prometheus compiles in microseconds.
//
// Prometheus prints an expression before it compiles it. To print a class, Go looks for a letter of which the class has only one
// case, and for [^-] that search passes 125,000 runes in 2 to 3 ms. So [^-] becomes (?:[^-A]|A{1}), where it ends at the first
// letter. The {1} keeps the parser from joining the two again.
//
// A match then takes up to twice as long. So an expression is left alone unless its prefixes spare it most values.
func withQuickClasses(expr string) (quick string, ok bool) {
	if wideClasses(expr) == 0 {
		return "", false
	}
	re, err := syntax.Parse(expr, syntax.Perl|syntax.DotNL)
	if err != nil || shortest(beginningsOf(re)) == nil || !splitClasses(re) {
		return "", false
	}
	return re.String(), true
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
	runes := 0
	for i := 0; i < len(ranges); i += 2 {
		runes += int(ranges[i+1]-ranges[i]) + 1
	}
	if runes < narrow {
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
