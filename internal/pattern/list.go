package pattern

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// A list is a choice of literals, as Grafana writes a variable: a|b\.c. It may stand in brackets, and then have text around it,
// as in ^(a|b):9100$. It matches its values and nothing else, and is never compiled.

const (
	// maxSet is the most values that Prometheus' SetMatches gives.
	maxSet = 256
	// fewValues are quicker to try in turn than to search.
	fewValues = 8
)

func isList(expr string) bool {
	_, _, _, ok := cutList(expr)
	return ok
}

// cutList returns the parts of a list, with their escapes.
func cutList(expr string) (before, choices, after string, ok bool) {
	if n := literalLength(expr, true); n == len(expr) {
		return "", expr, "", utf8.ValidString(expr) || !strings.Contains(expr, `\`) // Prometheus then does not parse it.
	}
	rest := strings.TrimPrefix(expr, "^")
	before, rest = cutLiteral(rest, false)
	depth := 0
	for ; strings.HasPrefix(rest, "(") && depth < maxSet; depth++ {
		rest = strings.TrimPrefix(rest[1:], "?:")
	}
	choices, rest = cutLiteral(rest, true)
	rest, isClosed := strings.CutPrefix(rest, strings.Repeat(")", depth))
	after, rest = cutLiteral(rest, false)
	// Each value has a copy of the text around the choices.
	isSmall := (len(before)+len(after))*strings.Count(choices, "|") <= 16*len(expr)
	return before, choices, after, depth > 0 && isClosed && (rest == "" || rest == "$") && isSmall && utf8.ValidString(expr)
}

func cutLiteral(expr string, withBars bool) (literal, rest string) {
	n := literalLength(expr, withBars)
	return expr[:n], expr[n:]
}

// literalLength returns the length of the plain text with which expr begins.
func literalLength(expr string, withBars bool) int {
	for i := 0; i < len(expr); i++ {
		switch expr[i] {
		case '\\':
			if i+1 == len(expr) || !isPunctuation(expr[i+1]) {
				return i
			}
			i++
		case '|':
			if !withBars {
				return i
			}
		case '.', '+', '*', '?', '(', ')', '[', ']', '{', '}', '^', '$':
			return i
		}
	}
	return len(expr)
}

func isPunctuation(c byte) bool {
	isLetter := 'a' <= c|0x20 && c|0x20 <= 'z'
	return c < utf8.RuneSelf && !isLetter && (c < '0' || c > '9')
}

// valuesOf returns the values of a list, in its order. They share one allocation.
func valuesOf(list string) (values []string) {
	before, choices, after, _ := cutList(list)
	count := strings.Count(choices, "|") + 1
	var all strings.Builder
	all.Grow(len(choices) + count*(len(before)+len(after)))
	for values = make([]string, 0, count); ; choices = choices[1:] {
		var choice string
		choice, choices = cutLiteral(choices, false)
		start := all.Len()
		for _, text := range [...]string{before, choice, after} {
			writeUnescaped(&all, text)
		}
		values = append(values, all.String()[start:])
		if choices == "" {
			return values
		}
	}
}

func writeUnescaped(out *strings.Builder, literal string) {
	for {
		plain, rest, isEscaped := strings.Cut(literal, `\`)
		out.WriteString(plain)
		if !isEscaped {
			return
		}
		out.WriteByte(rest[0])
		literal = rest[1:]
	}
}

// setOf returns the SetMatches of a list.
func setOf(values []string) []string {
	if len(values) > maxSet || slices.Equal(values, []string{""}) {
		return nil
	}
	return slices.Clone(values)
}
