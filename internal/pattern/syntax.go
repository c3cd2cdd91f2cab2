package pattern

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	prometheussyntax "github.com/grafana/regexp/syntax"
)

// Prometheus parses an expression with a fork of Go's parser, which takes A and [Aa] for the same where two choices begin with
// them. What it then selects is the meaning that Tidemark keeps. So an expression is rewritten only if keepsCases shows that this
// flaw touches neither it nor the result.

const parseFlags = syntax.Perl | syntax.DotNL

// parse returns the tree that Prometheus gets.
func parse(expr string) (*syntax.Regexp, error) {
	re, err := prometheussyntax.Parse(expr, prometheussyntax.Flags(parseFlags))
	if err != nil {
		return nil, err
	}
	return converted(re), nil
}

func converted(re *prometheussyntax.Regexp) *syntax.Regexp {
	out := &syntax.Regexp{Op: syntax.Op(re.Op), Flags: syntax.Flags(re.Flags), Rune: re.Rune, Min: re.Min, Max: re.Max, Cap: re.Cap, Name: re.Name}
	out.Sub = slices.Grow(out.Sub0[:0], len(re.Sub))
	for _, sub := range re.Sub {
		out.Sub = append(out.Sub, converted(sub))
	}
	return out
}

// foldFlag finds where an expression may turn (?i) on.
var foldFlag = regexp.MustCompile(`\(\?[imsU]*i`)

func hasFoldFlag(expr string) bool { return strings.Contains(expr, "(?") && foldFlag.MatchString(expr) }

// parseRoughly is parse for a tree that is only measured. Where (?i) would make it slow, a harmless flag takes its place.
func parseRoughly(expr string) (*syntax.Regexp, error) {
	if foldEffort(expr) <= classSteps/2 {
		return parse(expr)
	}
	rough := foldFlag.ReplaceAllStringFunc(expr, func(flags string) string { return strings.ReplaceAll(flags, "i", "U") })
	re, err := parse(rough)
	if invalid, ok := errors.AsType[*prometheussyntax.Error](err); ok {
		if at := strings.Index(rough, invalid.Expr); at >= 0 {
			invalid.Expr = expr[at:][:len(invalid.Expr)]
		}
	}
	return re, err
}

// mayMixCases is false only if an expression can have no capital letter, and no letter in both cases. It goes by the text.
func mayMixCases(expr string) bool {
	for i := 0; i < len(expr); i++ {
		c := expr[i]
		if c == '\\' && i+1 < len(expr) {
			i++
			if c = expr[i]; strings.IndexByte("ABDSWP", c) >= 0 {
				continue
			}
			if c == 'x' || ('0' <= c && c <= '7') {
				return true
			}
		}
		if c >= utf8.RuneSelf || ('A' <= c && c <= 'Z') {
			return true
		}
	}
	return hasFoldFlag(expr)
}

// keepsCases reports whether Prometheus parses an expression as Go does. It may be false for one that is invalid, or slow to parse.
func keepsCases(expr string) bool {
	if !mayMixCases(expr) {
		return true
	}
	if parseEffort(expr) > promptCompile {
		return false
	}
	theirs, err := parse(expr)
	if err != nil {
		return false
	}
	re, err := syntax.Parse(expr, parseFlags)
	return err == nil && re.Equal(theirs)
}

// IsPlain reports whether Prometheus is sure to match by an expression what Go's own packages do. Only such a one may be rewritten.
func IsPlain(expr string) bool { return isList(expr) || keepsCases(expr) }

// Text is re.String(), without the milliseconds that that takes for each wide class.
func Text(re *syntax.Regexp) string { return printQuickly(re) }

// Groups returns an expression's tree for a caller that looks only at how its groups lie. It is quick whatever the flags.
func Groups(expr string) (*syntax.Regexp, error) { return parseRoughly(expr) }
