package pattern

import (
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
	"weak"

	"github.com/prometheus/prometheus/model/labels"
)

// An Outline is what an index can know of a matcher's values without running its expression. It does not change.
type Outline struct {
	Cost
	// Negated says that the matcher accepts the values that Values or Prefixes do not describe, as with != and !~.
	Negated bool
	// Listed says that the expression matches Values and nothing else, as a|b does.
	Listed bool
	Values []string // sorted
	// Prefixes has a beginning of each value that an expression such as (web|api)-.* matches. They are sorted, and none begins
	// with another. It is nil if a value may begin with anything.
	Prefixes []string
	// Prefix is a beginning of them all, or empty.
	Prefix string
	// Bounds is nil unless the matcher is from Between.
	Bounds *Bounds
}

// OutlineOf returns the outline of any matcher. It compiles the expression if need be.
func OutlineOf(m *labels.Matcher) *Outline {
	if !IsRegexp(m.Type) {
		return &Outline{Negated: m.Type == labels.MatchNotEqual, Listed: true, Values: []string{m.Value}}
	}
	both := adopt(m).compiled().outline()
	if m.Type == labels.MatchRegexp {
		return &both[0]
	}
	return &both[1]
}

// adopted maps a weak pointer to a matcher that was made elsewhere to a *handle.
var adopted sync.Map

// adopt returns a handle for any matcher with a regular expression.
func adopt(m *labels.Matcher) *handle {
	if h := handleOf(m); h != nil {
		return h
	}
	key := weak.Make(m)
	known, isKnown := adopted.Load(key)
	if !isKnown {
		if known, isKnown = adopted.LoadOrStore(key, &handle{source: source{text: m.Value}}); !isKnown {
			runtime.AddCleanup(m, func(key weak.Pointer[labels.Matcher]) { adopted.Delete(key) }, key)
		}
	}
	return known.(*handle)
}

// outlines returns a function that gives an outline and its opposite, and works them out only once.
func outlines(of func() Outline) func() *[2]Outline {
	return sync.OnceValue(func() *[2]Outline {
		o := of()
		opposite := o
		opposite.Negated = !o.Negated
		return &[2]Outline{o, opposite}
	})
}

// listOutline takes the values over.
func listOutline(values []string) Outline {
	slices.Sort(values)
	return Outline{Listed: true, Values: slices.Compact(values)}
}

// outline is for an expression that is no list, given what Prometheus' matcher tells of it.
func (s source) outline(set []string, prefix string) Outline {
	switch {
	case len(set) > 0:
		return listOutline(slices.Clone(set))
	case s.text == ".*":
		return Outline{Listed: true, Negated: true}
	case s.text == ".+":
		return Outline{Listed: true, Negated: true, Values: []string{""}}
	}
	o := Outline{Cost: Of(s.text), Prefix: prefix}
	o.PerValue = max(o.PerValue, 1)
	if s.isEarlier || (!hasFoldFlag(s.text) && keepsCases(s.text)) {
		if re, err := syntax.Parse(s.text, parseFlags); err == nil {
			o.Prefixes = shortest(beginningsOf(re))
		}
	} else if prefix != "" {
		o.Prefixes = []string{prefix}
	}
	return o
}

func (o *Outline) lists(value string) bool {
	_, found := slices.BinarySearch(o.Values, value)
	return found
}

// Matches is m.Matches for the matcher that o describes. It runs the expression only if the outline cannot tell.
func (o *Outline) Matches(m *labels.Matcher, value string) bool {
	if o.Listed {
		return o.lists(value) != o.Negated
	}
	if !o.HasPrefixOf(value) {
		return o.Negated
	}
	return m.Matches(value)
}

// HasPrefixOf reports whether a value begins as the expression's matches do.
func (o *Outline) HasPrefixOf(value string) bool {
	if o.Prefixes == nil {
		return true
	}
	i, found := slices.BinarySearch(o.Prefixes, value)
	return found || (i > 0 && strings.HasPrefix(value, o.Prefixes[i-1]))
}

// A beginning is the text with which some matches of an expression begin. If it is whole, they have nothing after it.
type beginning struct {
	text  string
	whole bool
}

const (
	// maxClassRunes is the widest class that is spelled out. The parser turns a1|a2|a3 into a[1-3].
	maxClassRunes = 64
	// maxGrowth bounds the beginnings that a sequence of choices, such as [a-z][a-z][a-z], multiplies into.
	maxGrowth = 256
)

// beginningsOf returns beginnings of which each match has one.
func beginningsOf(re *syntax.Regexp) (all []beginning) {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText:
		return []beginning{{"", true}}
	case syntax.OpLiteral:
		if re.Flags&syntax.FoldCase == 0 && !slices.ContainsFunc(re.Rune, isUnspellable) {
			return []beginning{{string(re.Rune), true}}
		}
	case syntax.OpCharClass:
		return beginningsOfClass(re.Rune)
	case syntax.OpCapture:
		return beginningsOf(re.Sub[0])
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			all = append(all, beginningsOf(sub)...)
		}
		return all
	case syntax.OpConcat:
		return beginningsOfSequence(re.Sub)
	}
	return []beginning{{}}
}

func isUnspellable(r rune) bool { return r == utf8.RuneError || !utf8.ValidRune(r) }

func beginningsOfClass(ranges []rune) (all []beginning) {
	for pair := range slices.Chunk(ranges, 2) {
		for r := pair[0]; r <= pair[1]; r++ {
			if len(all) == maxClassRunes || isUnspellable(r) {
				return []beginning{{}}
			}
			all = append(all, beginning{string(r), true})
		}
	}
	return all
}

func beginningsOfSequence(parts []*syntax.Regexp) (all []beginning) {
	const maxParts = 8 // Each copies the texts so far.
	growing := []string{""}
	whole := true
	for i := 0; i < len(parts) && len(growing) > 0; i++ {
		next := beginningsOf(parts[i])
		if i == maxParts || len(growing)*len(next) > max(len(growing), len(next), maxGrowth) {
			whole = false
			break
		}
		var longer []string
		for _, text := range growing {
			for _, b := range next {
				if b.whole {
					longer = append(longer, text+b.text)
				} else {
					all = append(all, beginning{text + b.text, false})
				}
			}
		}
		growing = longer
	}
	for _, text := range growing {
		all = append(all, beginning{text, whole})
	}
	return all
}

// shortest returns the texts that begin with no other, sorted, or nil if one is empty.
func shortest(all []beginning) (prefixes []string) {
	slices.SortFunc(all, func(a, b beginning) int { return strings.Compare(a.text, b.text) })
	for _, b := range all {
		if b.text == "" {
			return nil
		}
		if len(prefixes) == 0 || !strings.HasPrefix(b.text, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, b.text)
		}
	}
	return prefixes
}
