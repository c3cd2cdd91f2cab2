package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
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

// adding is a view with one series that is not stored, and that has a sample at one time.
type adding struct {
	series labels.Labels
	at     int64
}

func (*adding) Reach() int64        { return 0 }
func (a *adding) Metrics() []string { return []string{a.series.Get("__name__")} }

func (a *adding) Added(selector []*labels.Matcher) []labels.Labels {
	if !labels.Selector(selector).Matches(a.series) {
		return nil
	}
	return []labels.Labels{a.series, a.series}
}

func (a *adding) Of(s promql.Series) promql.Series {
	if labels.Equal(s.Metric, a.series) {
		s.Floats = []promql.FPoint{{T: a.at, F: 7}}
	}
	return s
}

func TestAViewCanAddASeriesThatIsNotStored(t *testing.T) {
	w, e := hotWorld(t)
	now := w.now.Load()
	for query, want := range map[string]float64{
		`unstored`:                                   7,
		`sum(count_over_time(unstored[1m]))`:         1,
		`unstored * on (pod) group by (pod) (g)`:     7,
		`count(count by (pod) (g) and unstored)`:     1,
		`absent(unstored{pod="other"})`:              1,
		`count({__name__=~"unstored|g"}) - count(g)`: 1,
	} {
		view := &adding{labels.FromStrings("__name__", "unstored", "pod", "p.1"), now - 1000}
		res, err := e.Query(t.Context(), engine.Request{Query: query, End: now, Visible: view})
		require.NoError(t, err, query)
		require.Len(t, res.Value, 1, query)
		require.Equal(t, want, res.Value.(promql.Vector)[0].F, query)
	}
}
