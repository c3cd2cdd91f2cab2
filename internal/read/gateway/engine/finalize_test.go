package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestSumsKeepTheirSummariesWhenAnUpgradeIsFinalized(t *testing.T) {
	for _, query := range []string{`sum(m)`, `avg(m)`, `sum by (node) (m * on (pod) group_left (node) info)`} {
		w := newWorld(t, small)
		w.writeTinyBesideUsual(5, 2)
		req := engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: 15 * second}
		w.warmEverywhere(req)
		before, err := w.gateway(engine.Config{}).Query(t.Context(), req)
		require.NoError(t, err)
		w.young.Store(true) // Nothing warms from here on.
		w.finalize()
		res, err := w.gateway(engine.Config{}).Query(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, engine.PathSummary, res.Trace.Path, query)
		require.Equal(t, before.Value.String(), res.Value.String(), query)
	}
}
