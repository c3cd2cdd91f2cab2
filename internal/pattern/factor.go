package pattern

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// An expression with no more than so many wide classes and bytes is quick enough to stay as its author wrote it.
const fewClasses, shortList = 8, 4096

// Factor returns a query or a selector that means the same, has every token in the same place, and is quicker to run. It is for
// the matchers that a dashboard's variable fills with hundreds of choices.
//
// Choices that end alike share that end, so that they do not count as Slow: a-[^-]+|b-[^-]+ becomes (?:a-|b-)[^-]+. A list of
// values loses its brackets. Plans and blocked queries store the results, so they must stay the same from release to release.
func Factor(text string) string {
	if len(text) <= shortList && wideClasses(text) <= fewClasses {
		return text
	}
	factored := []byte(text)
	for token := range matcherExpressions(text) {
		quicker := FactorExpression(token.expr)
		if quicker == token.expr {
			continue
		}
		if quoted := Escape(strconv.Quote(quicker)); len(quoted) < len(token.Val) {
			copy(factored[token.Pos:], quoted+strings.Repeat(" ", len(token.Val)-len(quoted)))
		}
	}
	return string(factored)
}

// FactorExpression returns what Factor puts in the place of one regular expression, if that fits in its quotes.
func FactorExpression(expr string) string {
	switch {
	case len(expr) > shortList && expr[0] == '(' && isList(expr) && isPlainList(expr[1:len(expr)-1]):
		return expr[1 : len(expr)-1]
	case wideClasses(expr) > fewClasses:
		if factored := factor(expr); factored != expr && keepsCases(expr) && keepsCases(factored) {
			return factored
		}
	}
	return expr
}

func isPlainList(expr string) bool { return literalLength(expr, true) == len(expr) }

func factor(expr string) string {
	choices, ok := choicesOf(expr)
	if len(choices) == 1 && strings.HasPrefix(expr, "(") && strings.HasSuffix(expr, ")") {
		choices, ok = choicesOf(strings.TrimPrefix(expr[1:len(expr)-1], "?:"))
	}
	hasFlags := strings.Count(expr, "(?") > strings.Count(expr, "(?:") // They reach from one choice into the next.
	if !ok || hasFlags || strings.Contains(expr, `\Q`) || !utf8.ValidString(expr) {
		return expr
	}
	var out, tails []string
	heads := map[string][]string{}
	for _, choice := range choices {
		n := literalHead(choice)
		if n == 0 {
			out = append(out, choice)
			continue
		}
		tail := choice[n:]
		if heads[tail] == nil {
			tails = append(tails, tail)
		}
		heads[tail] = append(heads[tail], choice[:n])
	}
	for _, tail := range tails {
		out = append(out, "(?:"+strings.Join(heads[tail], "|")+")"+tail)
	}
	return strings.Join(out, "|")
}

// choicesOf splits an expression at each | that is in no brackets. It returns false if those do not match.
func choicesOf(expr string) (choices []string, ok bool) {
	start, depth := 0, 0
	for i := 0; i < len(expr); i++ {
		switch expr[i] {
		case '\\':
			i++
		case '[':
			i = endOfClass(expr, i)
		case '(':
			depth++
		case ')':
			depth--
		case '|':
			if depth == 0 {
				choices = append(choices, expr[start:i])
				start = i + 1
			}
		}
		if depth < 0 || i >= len(expr) {
			return nil, false
		}
	}
	return append(choices, expr[start:]), depth == 0
}

// endOfClass returns the place of the ] that ends the class which begins at i. It returns len(expr) if there is none, or if the
// class may hold another, as [[:alpha:]] does.
func endOfClass(expr string, i int) int {
	i++
	if strings.HasPrefix(expr[i:], "^") {
		i++
	}
	for first := i; i < len(expr) && expr[i] != '['; i++ {
		if expr[i] == ']' && i > first {
			return i
		}
		if expr[i] == '\\' {
			i++
		}
	}
	return len(expr)
}

// literalHead returns the length of the plain text with which a choice begins, and to which no repetition applies.
func literalHead(choice string) (n int) {
	for previous := 0; n < len(choice); {
		_, size := utf8.DecodeRuneInString(choice[n:])
		if choice[n] == '\\' {
			size = min(2, len(choice)-n)
		}
		switch {
		case strings.Contains("*+?{", choice[n:n+1]):
			return previous
		case !isPlainList(choice[n : n+size]):
			return n
		}
		previous = n
		n += size
	}
	return n
}
