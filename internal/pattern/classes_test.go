package pattern

import (
	"fmt"
	"regexp/syntax"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

// runesFolded returns how many runes Go folds to parse what an expression prints as. Those are all that a class lists under (?i).
func runesFolded(t *testing.T, expr string) (n int) {
	re, err := parse(expr)
	require.NoError(t, err)
	printed, err := syntax.Parse(printQuickly(re), parseFlags)
	require.NoError(t, err)
	for todo := []*syntax.Regexp{printed}; len(todo) > 0; todo = append(todo[1:], todo[0].Sub...) {
		class := todo[0]
		if class.Op != syntax.OpCharClass || class.Flags&syntax.FoldCase == 0 {
			continue
		}
		listed := runesIn(class.Rune)
		if strings.HasPrefix(classText(class.Rune), "[^") {
			listed = unicode.MaxRune + 1 - listed
		}
		n += listed
	}
	return n
}

func TestAWideClassThatIsNotCountedIsQuickToCompile(t *testing.T) {
	for _, class := range []string{`[^/]`, `\S`, `\W`, `[[:^alpha:]]`, `[ -\x{1e942}]`, `[^\0_]`, `[^\0-\t/]`, `[^\x{10ffff}_]`, `[^\0\x{10ffff}]`} {
		for _, form := range []string{"%s", "(?i)a%sa", "[Aa]%s[Aa]"} {
			if new(Tally).Add(fmt.Sprintf(form, strings.Repeat(class, 1000))) == nil {
				expr := fmt.Sprintf(form, class)
				require.LessOrEqual(t, runesFolded(t, expr), maxSet+1, expr)
			}
		}
	}
}
