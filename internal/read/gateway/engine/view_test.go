package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// hiding is a view that shows no sample of one metric, and counts the series that come to it.
type hiding struct {
	metric string
	seen   int
}

func (*hiding) Reach() int64        { return 0 }
func (h *hiding) Metrics() []string { return []string{h.metric} }

func (h *hiding) Of(s promql.Series) promql.Series {
	h.seen++
	return promql.Series{Metric: s.Metric}
}

func TestAPartialViewBringsOnlyItsOwnMetricsToTheGateway(t *testing.T) {
	w, e := hotWorld(t)
	for _, query := range []string{`sum(g)`, `sum(max_over_time({__name__=~"g|unknown"}[5m]))`} {
		for metric, isRead := range map[string]bool{"g": true, "other": false} {
			view := &hiding{metric: metric}
			res, err := e.Query(t.Context(), engine.Request{Query: query, End: w.now.Load(), Visible: view})
			require.NoError(t, err)
			require.Equal(t, isRead, view.seen > 0, query)
			require.Equal(t, isRead, len(res.Value.(promql.Vector)) == 0, query)
		}
	}
}
