// Package pattern makes the matchers that have regular expressions, and says what those will cost. A short one can compile to
// hundreds of megabytes, or take milliseconds for each value.
//
// Its matchers select what Prometheus' do. To make one takes time only in proportion to its text: a list of values is never
// compiled, and a costly expression not until it is needed, and then once for all who have it. Package compiler does that ahead.
package pattern

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

const (
	// MaxExcess bounds the steps that all the expressions of one request compile to, beyond one for each byte of their texts.
	// So a list of values may be as long as a query, and counted repetition and costly classes are what is limited.
	MaxExcess = 100_000
	// stepBytes is the size of a compiled step, and runesPerStep how many ends of a class' ranges take as much.
	stepBytes, runesPerStep = 40, 10
	// classSteps is what a class counts as if each rune that has another case is looked at, which takes up to 3 ms.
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
	h := adopt(m)
	h.costing.Do(func() {
		if h.cost = roughly(m.Value); h.cost == (Cost{}) {
			h.cost = h.survey().Cost
		}
	})
	return h.cost
}

// Of returns the cost of an expression. That of an invalid one is left to its compiler to find.
func Of(expr string) Cost {
	if cost := roughly(expr); cost != (Cost{}) {
		return cost
	}
	return Parsed(expr)
}

// roughly returns the cost of an expression that is not worth parsing, and otherwise none.
func roughly(expr string) Cost {
	if len(expr) > shortText || expands(expr) || isList(expr) {
		return Cost{}
	}
	return Cost{len(expr), len(expr), len(expr)}
}

// Parsed is Of, but slower and closer for a short expression.
func Parsed(expr string) Cost { return source{text: expr}.examine().Cost }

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

// parseEffort returns the steps that an expression's classes and deep groups count as, beyond their text. It too goes by the text.
func parseEffort(expr string) int {
	return (strings.Count(expr, `\p`)+strings.Count(expr, `\P`))*classSteps + foldEffort(expr) + nestingEffort(expr)
}

// foldEffort is the part of parseEffort for ranges under (?i), of which the parser looks at every rune.
func foldEffort(expr string) int {
	if !hasFoldFlag(expr) {
		return 0
	}
	runes := 0
	_, classes, _ := strings.Cut(expr, "[")
	for _, after, found := strings.Cut(classes, "-"); found; _, after, found = strings.Cut(after, "-") {
		if strings.HasPrefix(after, `\x{`) {
			runes += lastFolded
		} else if end, size := utf8.DecodeRuneInString(after); size > 1 {
			runes += min(int(end), lastFolded)
		}
	}
	return runes * classSteps / lastFolded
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
type Tally struct {
	excess   int
	compiled int // steps, by NewMatcher
}

// Add counts an expression. It returns an error of fault.KindLimit once they are over MaxExcess together.
func (t *Tally) Add(expr string) error {
	if isList(expr) {
		return nil
	}
	steps := parseEffort(expr)
	if expands(expr) {
		steps = max(steps, expressionOf(source{text: expr}).survey().excess)
	}
	return t.add(steps)
}

func (t *Tally) add(steps int) error {
	if t.excess += steps; t.excess > MaxExcess {
		return fault.Limit(`repetitions and classes would add more than %d steps to the regular expressions; use smaller counts in {}, fewer classes like \pL, or fewer groups in each other`, MaxExcess)
	}
	return nil
}

// Bytes estimates the memory that some matchers take once they are compiled.
func Bytes(ms []*labels.Matcher) (bytes int) {
	const perMatcher, perRegexp = 64, 1024
	for _, m := range ms {
		bytes += perMatcher + len(m.Name) + len(m.Value)
		switch {
		case !IsRegexp(m.Type):
		case roughly(m.Value) != Cost{} && foldEffort(m.Value) == 0:
			bytes += perRegexp + stepBytes*len(m.Value)
		default:
			bytes += adopt(m).survey().bytes
		}
	}
	return bytes
}
