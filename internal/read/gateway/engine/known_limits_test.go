package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownSomeQueriesThatPrometheusAnswersAreRefused(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	long := `label_replace(vector(1), "a", "` + strings.Repeat("x", 100_000) + `", "", "")`
	for cause, req := range map[string]engine.Request{
		"more than 4 MiB": {Query: `label_replace(` + long + `, "a", "` + strings.Repeat("$1", 50) + `", "a", "(.*)")`, End: noon},
		"too slow":        {Query: `label_replace(label_join(` + long + `, "a", "", "a", "a", "a"), "b", "c", "a", "([a-z]*x?){1000}[0-9]")`, End: noon},
		"1678 and 2262":   {Query: `scalar(g) + time()`, End: 9_999_999_999_000},
	} {
		_, broken := g.Query(t.Context(), req)
		knownbug.Open(t, "limits-refuse-what-prometheus-answers", broken)
		require.ErrorContains(t, broken, cause)
	}
}
