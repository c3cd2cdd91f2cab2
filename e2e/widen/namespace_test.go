package widen

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/placement"
)

func TestAQueryOfOneNamespaceSkipsShardsAndMissesNoNewSeries(t *testing.T) {
	rig.Parallel(t)
	const shards = 60
	c := rig.Start(t, rig.Options{Nodes: placement.HintNodes, Gateways: 2, Shards: 128})
	writer, now := c.At(c.Gateways[1].HTTP), rig.Now(rig.Minute)
	series := func(format string, args ...any) promql.Series {
		return rig.Series(moving+fmt.Sprintf(format, args...), now-10*rig.Minute, now, rig.Minute, func(int) float64 { return 1 })
	}
	var first []promql.Series
	for i := range 1200 {
		first = append(first, series(`{namespace="n%d",job="j%[1]d",instance="i%d"}`, i%200, i))
	}
	writer.Write(first...)
	rig.Until(t, "the metric moves", func() bool { return c.Run("widen", moving, "--shards", fmt.Sprint(shards)).Code == 0 })

	check := func(namespace, want int) (asked float64) {
		before := c.Metric("tidemark_gather_shard_reads_total")
		q := rig.Query{Expr: fmt.Sprintf(`sum(%s{namespace="n%d"})`, moving, namespace), Start: now - 10*rig.Minute, End: now, Step: rig.Minute}
		values := c.Ask(q).Values()
		require.Len(t, values, 11)
		for _, v := range values {
			require.EqualValues(t, want, v, q.Expr)
		}
		return c.Metric("tidemark_gather_shard_reads_total") - before
	}
	for n, labels := range []string{`job="j0",instance="new"`, `job="new",instance="i1"`, `job="other"`, `instance="other"`, `pod="p"`, `a="b"`} {
		rig.Until(t, "the gateway has a hint", func() bool { return check(n, 6) <= 6 })
		writer.Write(series(`{namespace="n%d",%s}`, n, labels))
		check(n, 7)
	}
	writer.Write(series(`{namespace="n999",job="j0",instance="i0"}`))
	check(999, 1)
}
