package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

// recordAsPair stores series from two replicas. From then on, queries see what a store shows of those and of later writes.
func (w *world) recordAsPair(recorded ...promql.Series) {
	var sent []storetest.Sample
	write := func(replica string, all []promql.Series) {
		for _, s := range all {
			for _, p := range s.Floats {
				sent = append(sent, storetest.Sample{Labels: s.Metric, Replica: replica, T: p.T, V: p.F})
			}
		}
		for key, shown := range storetest.Shown(sent) {
			s := promql.Series{Metric: shown[0].Labels}
			for _, sample := range shown {
				s.Floats = append(s.Floats, promql.FPoint{T: sample.T, F: sample.V})
			}
			w.series[key] = s
		}
	}
	write("a", recorded)
	write("b", recorded)
	w.interrupt = func(all []promql.Series) ([]promql.Series, error) {
		write("", all)
		return nil, nil
	}
}

func TestKnownABackfillKeepsAnEndedSeriesAliveInAPairsHistory(t *testing.T) {
	const step, seam = 5000, now - 10*minute
	// One pod replaces another, a step after the seam.
	pods := func(metric string, from, lag int64) []promql.Series {
		old := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", "old")}
		next := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", "new")}
		for at := from; at <= seam; at += step {
			old.Floats = append(old.Floats, promql.FPoint{T: at + lag, F: 1})
		}
		old.Floats = append(old.Floats, promql.FPoint{T: seam + step + lag, F: math.Float64frombits(value.StaleNaN)})
		for at := seam + step; at < now; at += step {
			next.Floats = append(next.Floats, promql.FPoint{T: at + lag, F: 1})
		}
		return []promql.Series{old, next}
	}
	w := newWorld(t, `groups: [{name: g, interval: 5s, rules: [{record: r, expr: pod * 1}]}]`)
	_, err := w.Write(t.Context(), "", pods("pod", seam-5*minute, 0))
	require.NoError(t, err)
	w.recordAsPair(pods("r", seam, 100)...)
	mostPods := func() float64 { return w.sum("max_over_time(sum(r)[1m:1s])", seam+minute) }
	require.EqualValues(t, 1, mostPods())
	w.backfill(20 * minute)
	require.EqualValues(t, 1, w.sum("r", seam-minute))
	var broken error
	if got := mostPods(); got != 1 {
		broken = fmt.Errorf("%v pods show at once", got)
	}
	knownbug.Open(t, "pair-backfill-ghost-at-seam", broken)
}
