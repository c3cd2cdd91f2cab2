package engine_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownSumsLeaveTheirSummariesWhenAnUpgradeIsFinalized(t *testing.T) {
	var broken error
	for _, query := range []string{`sum(m)`, `avg(m)`} {
		w := newWorld(t, small)
		w.writeTinyBesideUsual(5, -2)
		req := engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second}
		w.warmEverywhere(req)
		w.young.Store(true) // Nothing warms from here on.
		w.finalize()
		res, err := w.gateway(engine.Config{}).Query(t.Context(), req)
		require.NoError(t, err)
		if res.Trace.Path != engine.PathSummary {
			broken = errors.Join(broken, fmt.Errorf("%s takes the %s path", query, res.Trace.Path))
		}
	}
	knownbug.Open(t, "finalize-cools-sums", broken)
}
