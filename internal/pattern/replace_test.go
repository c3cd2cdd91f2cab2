package pattern_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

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
