package pattern

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
)

func nested(opening, core string, levels int) string {
	return strings.Repeat(opening, levels) + core + strings.Repeat(")", levels)
}

func TestWhatTheParserWouldGoOverTooOftenIsRefused(t *testing.T) {
	for name, expr := range map[string]string{
		"deep":                  nested("(?:a.", "", 3000),
		"wide within":           nested("(?:a.", strings.Repeat(".", 30_000), 400),
		"closed in a class":     nested("(?:a[)]", "", 2000),
		"closed after ]":        nested("(?:a[^])]", "", 2000),
		"closed after a name":   nested("(?:a[[:alpha:])]", "", 2000),
		"closed in quotes":      nested(`(?:.\Q)\E\)`, "", 2000),
		"behind a range to [":   "[+-[:a:]" + nested("(?:a.", "", 3000),
		"names that do not end": "[" + strings.Repeat("[:", 50_000) + "x]",
	} {
		_, err := NewMatcher(labels.MatchRegexp, "a", expr)
		require.Equal(t, fault.KindLimit, fault.KindOf(err), name)
		deferred := Defer(labels.MatchRegexp, "a", expr)
		require.Equal(t, fault.KindLimit, fault.KindOf(Check([]*labels.Matcher{deferred})), name)
		require.True(t, IsEarlier(AsEarlier(deferred)), "%s: a logged deletion keeps its result", name)
	}
}

func TestGroupsThatLieSideBySideCountAsNothing(t *testing.T) {
	for _, part := range []string{"(?:a.)", `\(a.`, "[(]", `\Q(\E`, "([[:alpha:](])", nested("(a|", "b", freeDepth)} {
		require.Zero(t, nestingEffort(strings.Repeat(part, 5000)), part)
	}
	m, err := NewMatcher(labels.MatchRegexp, "a", nested("(?:a.", "", 1000))
	require.NoError(t, err)
	require.True(t, m.Matches(strings.Repeat("ab", 1000)))
}
