// Package operate tests, from outside, what an operator does around a cluster: backups, imports, upgrades, pairs of
// senders, and the files under deploy/.
package operate

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
)

const second, minute, hour = rig.Second, rig.Minute, rig.Hour

func TestMain(m *testing.M) { rig.Main(m) }

// variety returns series of every kind of sample, 15 s apart. Stored fixtures hold its output, so it must never change.
func variety(start, end int64) []promql.Series {
	const step = 15 * second
	odd := []float64{1, math.NaN(), math.Inf(1), math.Float64frombits(value.StaleNaN), 1e300, 5e-324, -0.1}
	all := []promql.Series{
		rig.Series(`odd{"größe"="ü"}`, start, end, step, func(i int) float64 { return odd[i%len(odd)] }),
		rig.Series(`thirds`, start, end, step, func(i int) float64 { return float64(i) / 3 }),
	}
	for pod := range 8 {
		all = append(all, rig.Series(fmt.Sprintf(`requests_total{pod="p%d",job="j%d"}`, pod, pod%2), start+int64(pod), end, step,
			func(i int) float64 { return float64(i%100*(pod+1)) / 4 }))
	}
	for name, shape := range map[string]func(int64) *histogram.FloatHistogram{
		"latency": tsdbutil.GenerateTestFloatHistogram, "queue": tsdbutil.GenerateTestGaugeFloatHistogram,
		"custom": tsdbutil.GenerateTestCustomBucketsFloatHistogram,
	} {
		s := promql.Series{Metric: rig.Labels(name)}
		for t := start; t <= end; t += step {
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: shape(int64(len(s.Histograms) % 50))})
		}
		all = append(all, s)
	}
	return all
}

// checkSamples requires the value and the time of every recorded sample of a selector from start to end, where no two
// of a series are less than a step apart. It returns how many there are, stale markers aside.
func checkSamples(c rig.Client, selector string, start, end, step int64) (samples int) {
	c.T.Helper()
	for _, expr := range []string{selector, "timestamp(" + selector + ")"} {
		c.Check(rig.Query{Expr: expr, Start: start, End: end + step - 1, Step: step})
	}
	for _, n := range c.Check(rig.Query{Expr: fmt.Sprintf("count_over_time(%s[%dms])", selector, end-start+1), End: end}).Values() {
		samples += int(n)
	}
	return samples
}

// checkVariety requires Prometheus' answers about variety: its samples, and what resets and gauges do.
func checkVariety(c rig.Client, start, end int64) {
	c.T.Helper()
	for _, metric := range []string{"odd", "thirds", "requests_total", "latency", "queue", "custom"} {
		require.Positive(c.T, checkSamples(c, metric, start, end, 15*second))
	}
	for _, expr := range []string{`rate(latency[1m])`, `delta(queue[1m])`, `sum by (job) (rate(requests_total[1m]))`} {
		require.NotEmpty(c.T, c.Check(rig.Query{Expr: expr, Start: start, End: end, Step: 15 * second}).Matrix)
	}
}

// load runs restore or import, and requires an exit code.
func load(c rig.Client, code int, args ...string) (l backup.Loaded, stderr string) {
	c.T.Helper()
	out := c.Run(append(args, "--json")...)
	require.Equal(c.T, code, out.Code, out.Err)
	require.NoError(c.T, json.NewDecoder(strings.NewReader(out.Out)).Decode(&l), out.Err)
	return l, out.Err
}

func count(all []promql.Series) (n int64) {
	for _, s := range all {
		n += int64(len(s.Floats) + len(s.Histograms))
	}
	return n
}
