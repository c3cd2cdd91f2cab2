package tenant

import (
	"errors"
	"regexp/syntax"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/pattern"
)

// maxGrowth bounds how many nodes an expression may gain by losing its anchors.
const maxGrowth = 1000

var errManyAnchors = errors.New("it has too many ^ that do not stand first")

// withoutStartAnchors returns an expression that matches the same whole texts as expr, and does so in a group behind a prefix too.
// For example, "^a|b" becomes "a|b", and ".*(^|_)a" becomes ".*_a|a".
func withoutStartAnchors(expr string) (string, error) {
	mayQuoteOnward := strings.Contains(expr, `\Q`)
	if !mayQuoteOnward && !strings.Contains(expr, "^") && !strings.Contains(expr, `\A`) {
		return expr, nil
	}
	re, err := syntax.Parse(expr, syntax.Perl|syntax.DotNL)
	if err != nil {
		return "", err
	}
	if !hasStartAnchor(re) {
		if mayQuoteOnward {
			return pattern.Text(re), nil
		}
		return expr, nil
	}
	re = formsOf(re.Simplify()).atStart
	if budget := 2*len(expr) + maxGrowth; !fits(re, &budget) {
		return "", errManyAnchors
	}
	return pattern.Text(re), nil
}

func hasStartAnchor(re *syntax.Regexp) bool {
	return re.Op == syntax.OpBeginText || re.Op == syntax.OpBeginLine || slices.ContainsFunc(re.Sub, hasStartAnchor)
}

// fits counts the nodes and the literal text of re against a budget. Nodes may be shared, so it stops early.
func fits(re *syntax.Regexp, budget *int) bool {
	*budget--
	if re.Op == syntax.OpLiteral {
		*budget -= len(re.Rune)
	}
	return *budget >= 0 && !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !fits(sub, budget) })
}

// forms says, with no test for the start of the text, what an expression matches.
type forms struct {
	atStart  *syntax.Regexp // where nothing has been matched before it
	later    *syntax.Regexp // anywhere else
	empty    *syntax.Regexp // the part of atStart that takes no characters
	anchored bool           // atStart and later differ
}

var (
	always = &syntax.Regexp{Op: syntax.OpEmptyMatch}
	never  = &syntax.Regexp{Op: syntax.OpNoMatch}
)

// formsOf takes an expression with no counted repetition.
func formsOf(re *syntax.Regexp) forms {
	switch re.Op {
	case syntax.OpBeginText:
		return forms{always, never, always, true}
	case syntax.OpBeginLine:
		return forms{always, re, always, true}
	case syntax.OpEmptyMatch, syntax.OpEndLine, syntax.OpEndText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return forms{re, re, re, false} // A prefix ends in no word character.
	case syntax.OpCapture:
		return formsOf(re.Sub[0])
	case syntax.OpQuest:
		return formsOf(re.Sub[0]).or(formsOf(always))
	case syntax.OpPlus:
		return formsOf(re.Sub[0]).repeated()
	case syntax.OpStar:
		sub := formsOf(re.Sub[0])
		if !sub.anchored {
			return forms{re, re, always, false}
		}
		return sub.repeated().or(formsOf(always))
	case syntax.OpConcat:
		return fold(re.Sub, forms.then)
	case syntax.OpAlternate:
		return fold(re.Sub, forms.or)
	default:
		return forms{re, re, never, false}
	}
}

func fold(subs []*syntax.Regexp, join func(a, b forms) forms) forms {
	if len(subs) == 1 {
		return formsOf(subs[0])
	}
	half := len(subs) / 2
	return join(fold(subs[:half], join), fold(subs[half:], join))
}

func (f forms) or(g forms) forms {
	return forms{either(f.atStart, g.atStart), either(f.later, g.later), either(f.empty, g.empty), f.anchored || g.anchored}
}

func (f forms) then(g forms) forms {
	atStart := sequence(f.atStart, g.later)
	if g.anchored {
		atStart = either(atStart, sequence(f.empty, g.atStart))
	}
	return forms{atStart, sequence(f.later, g.later), sequence(f.empty, g.empty), f.anchored || g.anchored}
}

// repeated is f once or more. A first round that takes no characters could be left out, so only one round is at the start.
func (f forms) repeated() forms {
	more := &syntax.Regexp{Op: syntax.OpStar, Sub: []*syntax.Regexp{f.later}}
	return forms{sequence(f.atStart, more), sequence(f.later, more), f.empty, f.anchored}
}

func either(a, b *syntax.Regexp) *syntax.Regexp {
	switch {
	case a == never:
		return b
	case b == never:
		return a
	}
	return &syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{a, b}}
}

func sequence(a, b *syntax.Regexp) *syntax.Regexp {
	switch {
	case a == never || b == never:
		return never
	case a == always:
		return b
	case b == always:
		return a
	}
	return &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{a, b}}
}
