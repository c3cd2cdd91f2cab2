// Package pattern says what a regular expression will cost, without compiling it. A short one can compile to hundreds of
// megabytes, or take milliseconds for each value.
package pattern

import (
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

const (
	// MaxExcess bounds the steps that all the expressions of one request compile to, beyond one for each byte of their texts.
	// So a list of values may be as long as a query, and counted repetition and wide classes are what is limited.
	MaxExcess = 100_000
	// stepBytes is the size of a compiled step, and runesPerStep how many ends of a class' ranges take as much.
	stepBytes, runesPerStep = 40, 10
	// classSteps is what a wide class counts as. One takes up to 3 ms to compile, since each of its runes is looked at.
	classSteps = 200
	// An expression of up to shortText bytes is not worth parsing, unless it can expand.
	shortText = 64
	// slowPerByte is far more than a person's expression needs.
	slowPerByte = 256
)

// Cost is what an expression takes, in steps of its program. It errs high.
type Cost struct {
	Steps             int // that it compiles to
	PerValue, PerByte int // that a match takes
}

// Work returns the steps for matching some values, which are so many bytes in all.
func (c Cost) Work(values, bytes int) int64 {
	return int64(c.PerValue)*int64(values) + int64(c.PerByte)*int64(bytes)
}

// Slow reports whether even a few values are too many to match while a lock is held.
func (c Cost) Slow() bool { return c.PerByte > slowPerByte }

// IsRegexp reports whether matchers of a type have a regular expression.
func IsRegexp(t labels.MatchType) bool { return t == labels.MatchRegexp || t == labels.MatchNotRegexp }

// OfMatcher is Of for a matcher. One that only compares costs nothing.
func OfMatcher(m *labels.Matcher) Cost {
	if !IsRegexp(m.Type) {
		return Cost{}
	}
	return Of(m.Value)
}

// Of returns the cost of an expression. That of an invalid one is left to its compiler to find.
func Of(expr string) Cost {
	if len(expr) <= shortText && !expands(expr) && !isList(expr) {
		return Cost{len(expr), len(expr), len(expr)}
	}
	return Parsed(expr)
}

// Parsed is Of, but slower and closer for a short expression.
func Parsed(expr string) Cost {
	if isList(expr) {
		return Cost{Steps: len(expr)}
	}
	re, err := syntax.Parse(expr, syntax.Perl|syntax.DotNL)
	if err != nil {
		return Cost{}
	}
	c, _, _ := measure(re)
	return c
}

func expands(expr string) bool {
	return strings.Contains(expr, "{") || strings.Contains(expr, `\p`) || strings.Contains(expr, `\P`)
}

// wideClasses counts the classes that may have many thousands of runes. It goes by the text, since parsing one can be slow too.
func wideClasses(expr string) (n int) {
	for _, mark := range [...]string{`[^`, `[:^`, `\S`, `\W`, `\D`, `\p`, `\P`, `-\x{`} {
		n += strings.Count(expr, mark)
	}
	if _, rest, ok := strings.Cut(expr, "["); ok {
		const threeBytes = 0xe0 // and higher begin a rune from U+0800 on
		for i := 1; i < len(rest); i++ {
			if rest[i-1] == '-' && rest[i] >= threeBytes {
				n++
			}
		}
	}
	return n
}

// isList reports whether expr is a choice of literals, as Grafana writes a variable.
func isList(expr string) bool {
	if inner, ok := strings.CutPrefix(expr, "("); ok {
		if expr, ok = strings.CutSuffix(inner, ")"); !ok {
			return false
		}
	}
	for i := 0; i < len(expr); i++ {
		switch expr[i] {
		case '\\':
			i++
			if i == len(expr) || !strings.Contains(`\.+*?()|[]{}^$-/`, expr[i:i+1]) {
				return false
			}
		case '.', '+', '*', '?', '(', ')', '[', ']', '{', '}', '^', '$':
			return false
		}
	}
	return true
}

// varies is the length of what can match texts of different lengths.
const varies = -1

// measure also returns the length of the texts that re matches. A step that always lies at one distance from the start is
// tried once for a value. Any other may be tried at every byte, and floating is how many are if re itself can begin anywhere.
func measure(re *syntax.Regexp) (c Cost, length, floating int) {
	switch re.Op {
	case syntax.OpLiteral:
		return Cost{Steps: len(re.Rune), PerValue: len(re.Rune)}, len(re.Rune), overlaps(re.Rune)
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return Cost{Steps: 1 + len(re.Rune)/runesPerStep, PerValue: 1}, 1, 1
	case syntax.OpStar, syntax.OpPlus, syntax.OpQuest, syntax.OpRepeat:
		sub, length, floating := measure(re.Sub[0])
		n := 1
		if re.Op == syntax.OpRepeat {
			n = max(re.Min, re.Max, 1)
		}
		if re.Op == syntax.OpRepeat && re.Min == re.Max && length != varies {
			return Cost{n * sub.Steps, n * sub.PerValue, n * sub.PerByte}, n * length, n * floating
		}
		choices := 1
		if re.Op == syntax.OpRepeat {
			choices = max(re.Max-re.Min, 1)
		}
		return Cost{n*sub.Steps + choices, n*sub.PerValue + choices, n*floating + choices}, varies, n*floating + choices
	}
	c, floating = Cost{Steps: 1, PerValue: 1}, 1
	for i, sub := range re.Sub {
		s, n, f := measure(sub)
		floating += f
		switch {
		case re.Op == syntax.OpAlternate && i == 0:
			length = n
		case re.Op == syntax.OpAlternate:
			s.Steps++
			if n != length {
				length = varies
			}
		case length == varies:
			s.PerByte = f
		case n == varies:
			length = varies
		default:
			length += n
		}
		c = Cost{c.Steps + s.Steps, c.PerValue + s.PerValue, c.PerByte + s.PerByte}
	}
	return c, length, floating
}

// overlaps returns how many attempts to match a literal can be under way at once. The beginning that each has matched ends
// the one that the attempt before it has.
func overlaps(literal []rune) (most int) {
	border, attempts := make([]int, len(literal)+1), make([]int, len(literal)+1)
	for n := 1; n <= len(literal); n++ {
		b := border[n-1]
		for b > 0 && literal[b] != literal[n-1] {
			b = border[b]
		}
		if n > 1 && literal[b] == literal[n-1] {
			border[n] = b + 1
		}
		attempts[n] = attempts[border[n]] + 1
		most = max(most, attempts[n])
	}
	return min(most+1, len(literal))
}

// A Tally adds up the expressions of one request. The zero value has none.
type Tally struct{ excess int }

// Add counts an expression. It returns an error of fault.KindLimit once they are over MaxExcess together.
func (t *Tally) Add(expr string) error {
	if isList(expr) {
		return nil
	}
	t.excess += wideClasses(expr) * classSteps
	if t.excess <= MaxExcess && expands(expr) {
		t.excess += max(Of(expr).Steps-len(expr), 0)
	}
	if t.excess > MaxExcess {
		return fault.Limit("repetitions and classes would add more than %d steps to the regular expressions; use smaller counts in {}, or fewer classes like [^x]", MaxExcess)
	}
	return nil
}

// Bytes estimates the memory of some compiled matchers.
func Bytes(ms []*labels.Matcher) (bytes int) {
	const perMatcher, perRegexp, perListed = 64, 1024, 96
	for _, m := range ms {
		bytes += perMatcher + len(m.Name) + len(m.Value)
		switch {
		case !IsRegexp(m.Type):
		case !strings.ContainsAny(m.Value, `\.+*?()[]{}^$`): // Prometheus compiles no program for it.
			bytes += perListed * (strings.Count(m.Value, "|") + 1)
		case expands(m.Value):
			bytes += perRegexp + stepBytes*Of(m.Value).Steps
		default:
			bytes += perRegexp + stepBytes*len(m.Value)
		}
	}
	return bytes
}
