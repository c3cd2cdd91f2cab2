package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestSeriesThatCollideInsideASubqueryAreAnError(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-5*minute, `m{pod="a",__type__="counter"} 0+1x20`)
	w.load(noon-5*minute, `m{pod="a",__unit__="bytes"} 0+2x20`)
	// The outer window has one sample, from which deriv makes nothing that could collide.
	require.Nil(t, w.gateway(engine.Config{}).check(engine.Request{Query: `deriv(sum_over_time(m[1m])[1m:1m])`, End: noon}))
}

func TestAWarningOfMixedBucketsBlamesTheSumAndNotLastOverTime(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-minute, `h{pod="a"} {{schema:1 count:3 sum:4 buckets:[1 0 2]}}x4`)
	w.load(noon-minute, `h{pod="b"} {{schema:-53 custom_values:[1 2] count:3 sum:4 buckets:[1 0 2]}}x4`)
	require.Len(t, w.gateway(engine.Config{}).check(engine.Request{Query: `sum(last_over_time(h[1m]))`, End: noon}).Warnings, 1)
}

func TestAWarningOfAQuantileBlamesTheWindowAndNotTheAggregation(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-minute, `m 1x4`)
	require.Len(t, w.gateway(engine.Config{}).check(engine.Request{Query: `quantile(0.5, quantile_over_time(2, m[1m]))`, End: noon}).Warnings, 1)
}

// The engine selects samples by the offset and then looks without it, so only Prometheus' own storage shows its answer.
func TestTimestampWithBothAnOffsetAndAnAt(t *testing.T) {
	w, tsdb := newWorld(t, small), promqltest.LoadedStorage(t, "load 15s\n m 0+1x100")
	w.now.Store(25 * minute)
	w.load(0, `m 0+1x100`)
	for _, query := range []string{`timestamp(m offset 1m @ 1200)`, `timestamp(m offset 10m @ 1200)`, `timestamp(m offset -1m @ 1200)`} {
		req := engine.Request{Query: query, End: 25 * minute}
		w.gateway(engine.Config{}).checkAgainst(req, execute(stock(parser.Options{}), tsdb, req))
	}
}

func TestARefutedAssumptionGivesNoErrorOfItsOwn(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-minute, `m{pod="a",__type__="counter"} 1x4`)
	w.load(noon-minute, `m{pod="a",__unit__="bytes"} 2x4`)
	require.NotNil(t, w.gateway(engine.Config{}).check(engine.Request{Query: `histogram_quantile(0.9, m)`, End: noon}))
}

func TestSortWarnsOnlyWherePrometheusDoes(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-5*minute, `m 0+0.01x20`)
	for _, query := range []string{`sort(vector(1))`, `sort(m) + on () sort(vector(1))`, `sort(quantile_over_time(scalar(m), m[1m]))`} {
		w.gateway(engine.Config{}).check(engine.Request{Query: query, Start: noon - 3*minute, End: noon, Step: minute})
	}
}

func TestReconciledBucketsAreNotBlamedOnACount(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-30*second, `h {{schema:-53 custom_values:[1 2] count:3 buckets:[1 0 2]}} {{schema:-53 custom_values:[1 3] count:3 buckets:[1 0 2]}}`)
	require.Len(t, w.gateway(engine.Config{}).check(engine.Request{Query: `count(sum_over_time(h[1m]))`, End: noon}).Infos, 1)
}
