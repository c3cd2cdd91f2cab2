package engine_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

const slowSuffix = "(?:[a-z]*x?){1000}"

// byEitherEvaluator are forms for columns, and for Prometheus' engine.
var byEitherEvaluator = []string{"%s", "last_over_time(%s[1m:1m])"}

func TestASlowLabelReplaceHasPrometheusResults(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	require.True(t, pattern.Of(slowSuffix).Slow())
	long := `label_replace(g{i="0"}, "a", "é` + strings.Repeat("x", 1000) + `", "", "")`
	for _, call := range []string{
		`label_replace(g, "a", "<$1>", "i", "([0-3])%s")`,
		`label_replace(g @ end(), "__name__", "m$1", "i", "([0-3])%s")`,
		`label_replace(g == 100, "i", "", "i", "[0-3]%s")`, // unites series that take turns
		`label_replace(g, "i", "", "i", "[0-3]%s")`,        // fails for those that do not
		`label_replace(g, "", "", "i", "%s")`,
		`label_replace(g * 2, "__name__", "m$1", "i", "([0-3])%s")`,
		`label_replace(rate(g[5m]), "__name__", "m$1", "i", "([0-3])%s")`,
		`label_replace(` + long + `, "a", "$2$1", "a", "(.)(x)%s")`,
	} {
		for _, form := range byEitherEvaluator {
			g.check(lastHour(fmt.Sprintf(form, fmt.Sprintf(call, slowSuffix)), noon))
		}
	}
}

// The query is cancelled within its one match, which must be of the kind that looks at the context.
func TestASlowLabelReplaceCanBeStopped(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	long := `label_replace(g{i="0"}, "a", "` + strings.Repeat("x", 100_000) + `", "", "")`
	for _, form := range byEitherEvaluator {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			_, err := g.Query(ctx, engine.Request{Query: fmt.Sprintf(form, `label_replace(`+long+`, "b", "c", "a", "`+slowSuffix+`")`), End: noon})
			ended <- err
		}()
		isMatching := false
		for stacks := make([]byte, 16<<20); !isMatching && len(ended) == 0; time.Sleep(time.Millisecond) {
			isMatching = strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "FindReaderSubmatchIndex")
		}
		cancel()
		require.ErrorIs(t, <-ended, context.Canceled, form)
	}
}
