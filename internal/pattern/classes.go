package pattern

import (
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// To print a class, Go looks for a letter of which the class has only one case. For [^-] that search passes 125,000 runes, in 2 to
// 3 ms, and Prometheus prints each expression before it compiles it.

// Prometheus spells out a class of up to maxSet runes. With a wider one it always runs the program.
func isWide(re *syntax.Regexp) bool { return re.Op == syntax.OpCharClass && runesIn(re.Rune) > maxSet }

func hasWideClass(re *syntax.Regexp) bool {
	return isWide(re) || slices.ContainsFunc(re.Sub, hasWideClass)
}

func runesIn(ranges []rune) (n int) {
	for pair := range slices.Chunk(ranges, 2) {
		n += int(pair[1]-pair[0]) + 1
	}
	return n
}

func hasFoldedLiteral(re *syntax.Regexp) bool {
	return (re.Op == syntax.OpLiteral && re.Flags&syntax.FoldCase != 0) || slices.ContainsFunc(re.Sub, hasFoldedLiteral)
}

// printQuickly returns a text that parses as re.String() does.
//
// Go prints a copy in which each wide class is a named group around a narrow one that asks for the same flags. The name is the
// wide class' text between two NULs, which Go prints nowhere else, and all but that text is then taken out.
func printQuickly(re *syntax.Regexp) string {
	p := classPrinter{mayFold: hasFoldedLiteral(re), isCaseless: map[string]bool{}}
	return standInRemover().Replace(p.withStandIns(re).String())
}

var standInRemover = sync.OnceValue(func() *strings.Replacer {
	return strings.NewReplacer("(?P<\x00", "", "\x00>[01])", "", "\x00>[ab])", "")
})

type classPrinter struct {
	mayFold    bool // a part of the text may be under (?i)
	isCaseless map[string]bool
}

func (p classPrinter) withStandIns(re *syntax.Regexp) *syntax.Regexp {
	if isWide(re) {
		return p.standIn(re.Rune)
	}
	out := *re
	out.Sub = make([]*syntax.Regexp, len(re.Sub))
	for i, sub := range re.Sub {
		out.Sub[i] = p.withStandIns(sub)
	}
	return &out
}

func (p classPrinter) standIn(ranges []rune) *syntax.Regexp {
	text := classText(ranges)
	narrow := &syntax.Regexp{Op: syntax.OpCharClass, Rune: []rune{'a', 'b'}}
	if p.mayFold {
		if _, known := p.isCaseless[text]; !known {
			p.isCaseless[text] = isCaseless(ranges)
		}
	}
	if p.isCaseless[text] {
		narrow.Rune = []rune{'0', '1'}
		lacking := unicode.MaxRune + 1 - runesIn(ranges)
		isQuickToFold := lacking == 0 || (lacking <= maxSet+1 && strings.HasPrefix(text, "[^"))
		if !isQuickToFold { // To fold it again would change nothing, and take milliseconds.
			text = "(?-i:" + text + ")"
		}
	}
	return &syntax.Regexp{Op: syntax.OpCapture, Name: "\x00" + text + "\x00", Sub: []*syntax.Regexp{narrow}}
}

func classText(ranges []rune) string {
	text, inset := []byte("["), rune(0)
	if last := len(ranges) - 1; last > 1 && ranges[0] == 0 && ranges[last] == unicode.MaxRune {
		text = append(text, '^')
		ranges = ranges[1:last]
		inset = 1
	}
	for pair := range slices.Chunk(ranges, 2) {
		text = fmt.Appendf(text, `\x{%x}-\x{%x}`, pair[0]+inset, pair[1]-inset)
	}
	return string(text) + "]"
}

// lastFolded is the highest rune that has another case.
const lastFolded = 0x1e943

// foldPairs has each rune that has another case, with the next of those.
var foldPairs = sync.OnceValue(func() (pairs [][2]rune) {
	for r := range rune(lastFolded + 1) {
		if other := unicode.SimpleFold(r); other != r {
			pairs = append(pairs, [2]rune{r, other})
		}
	}
	return pairs
})

// isCaseless reports whether a class has each of its letters in all cases.
func isCaseless(ranges []rune) bool {
	has := func(r rune) bool {
		at, found := slices.BinarySearch(ranges, r)
		return found || at%2 == 1
	}
	return !slices.ContainsFunc(foldPairs(), func(pair [2]rune) bool { return has(pair[0]) && !has(pair[1]) })
}
