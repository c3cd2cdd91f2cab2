package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// writeTinyBesideUsual gives each pod a sum that two floats cannot hold.
func (w *world) writeTinyBesideUsual(usual ...float64) {
	w.now.Store(noon)
	for pod, v := range usual {
		w.load(noon-4*minute, fmt.Sprintf(`info{pod="%d",node="%[1]d"} 1`, pod))
		for i, term := range []float64{v, 1e-20 / 3, 1e-60} {
			w.write(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(pod), "i", fmt.Sprint(i)), promql.FPoint{T: noon - 4*minute, F: term})
		}
	}
}

func TestAJoinedSumOfBothSignsNeedsItsTermsOnlyIfItCancels(t *testing.T) {
	for query, want := range map[string]float64{
		`sum by (node) (m * on (pod) group_left (node) info)`: 5,
		`sum(m * on (pod) group_left (node) info)`:            2e-20 / 3,
	} {
		for _, form := range []string{"%s", "quantile without () (1, %s)"} { // one for each evaluator
			w := newWorld(t, small)
			w.writeTinyBesideUsual(5, -5)
			req := engine.Request{Query: fmt.Sprintf(form, query), Start: noon - 3*minute, End: noon, Step: 15 * second}
			res, err := w.gateway(engine.Config{}).Query(t.Context(), req)
			require.NoError(t, err)
			require.InEpsilon(t, want, res.Value.(promql.Matrix)[0].Floats[0].F, 1e-15, req.Query)
			require.Equal(t, want == 5, strings.HasPrefix(res.Trace.Leaves[0].Expr, "sum"), req.Query)
		}
	}
}

// The gateway finishes many groups in chunks. Here the first chunk has a rest for each group, and so more series than groups.
func TestAJoinedSumOfManyGroupsKeepsEachOnce(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 5000 {
		name := fmt.Sprintf("%04d", pod)
		w.write(labels.FromStrings("__name__", "info", "pod", name, "node", name), promql.FPoint{T: noon, F: 1})
		w.write(labels.FromStrings("__name__", "m", "pod", name, "i", "0"), promql.FPoint{T: noon, F: float64(pod) + 0.1})
		if pod < 100 {
			w.write(labels.FromStrings("__name__", "m", "pod", name, "i", "1"), promql.FPoint{T: noon, F: 1e-3 / 3})
		}
	}
	for _, query := range []string{
		`topk(5, sum by (node) (m * on (pod) group_left (node) info))`,
		`topk(5, sum(m and on (pod) info))`,
		`topk(5, sum by (p) (label_replace(m, "p", "$1", "pod", "(.).*")))`,
	} {
		res := w.gateway(engine.Config{}).check(engine.Request{Query: query, End: noon})
		require.Contains(t, res.Trace.Leaves[0].Expr, "sum by", "the first split holds")
	}
}
