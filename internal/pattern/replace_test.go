package pattern_test

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

func TestACallMayNotTakeSecondsToCompile(t *testing.T) {
	tally := func(expr string) error {
		call, err := parser.NewParser(parser.Options{}).ParseExpr(`label_replace(up, "a", "$1", "b", "` + expr + `")`)
		require.NoError(t, err)
		return new(pattern.Tally).AddCalls(call)
	}
	require.NoError(t, tally("(?i)("+strings.Repeat("[a-z一-龥]+-[^-]+", 30)+")"))
	require.Error(t, tally("(?i)("+strings.Repeat("[B-𞥂]", 30)+")"))
}

func TestALongMatchEndsWithItsContext(t *testing.T) {
	r, err := pattern.NewReplacer("(?:[a-z]*x?){1000}([0-9])", "<$1>")
	require.NoError(t, err)
	text := strings.Repeat("x", 1000) + "7"
	ctx, cancel := context.WithCancel(t.Context())
	value, _ := r.Replace(ctx, text)
	require.Equal(t, "<7>", value)
	cancel()
	_, matches := r.Replace(ctx, text)
	require.False(t, matches, "it has read the text to its end")
}
