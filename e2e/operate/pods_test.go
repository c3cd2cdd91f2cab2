package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAPodsPanelSkipsShardsAndMissesNoSeries(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 12, Gateways: 2, Shards: 64, Spread: 24})
	end := rig.Now(minute) - 5*minute
	start, writer := end-30*minute, c.At(c.Gateways[1].HTTP)
	write := func(pod, instance int) {
		var series []promql.Series
		for i := range 4 {
			name := fmt.Sprintf(`load{job="j%d",instance="%d",pod="%d",i="%d"}`, instance, instance, pod, i)
			series = append(series, rig.Series(name, start, end, 15*second, func(int) float64 { return 1 }))
		}
		rig.Until(t, "a write is acknowledged", func() bool { return writer.TryWrite(series...).Code == http.StatusNoContent })
	}
	requireSum := func(pod int, want float64) {
		t.Helper()
		q := rig.Query{Expr: fmt.Sprintf(`sum(load{pod="%d"})`, pod), Start: start, End: end, Step: minute}
		require.Equal(t, c.Ask(q.Exactly()).Values(), c.Ask(q).Values())
		require.Equal(t, want, c.Ask(q).Values()[0])
	}
	// awaitHint returns once a query has skipped shards.
	awaitHint := func(pod int, want float64) {
		rig.Until(t, "a query asks few shards", func() bool {
			before := c.Metric("tidemark_gather_shard_reads_total")
			a := c.Ask(rig.Query{Expr: fmt.Sprintf(`sum(load{pod="%d"})`, pod), Start: end, End: end})
			require.Equal(t, []float64{want}, a.Values())
			return c.Metric("tidemark_gather_shard_reads_total")-before <= 12
		})
	}
	for pod := range 20 {
		write(pod, pod)
	}
	awaitHint(0, 4)

	for pod := 1; pod < 8; pod++ {
		requireSum(pod, 4)
		write(pod, 100+pod)
		requireSum(pod, 8)
		write(100+pod, pod)
		requireSum(100+pod, 4)
	}
	require.Equal(t, http.StatusNoContent, c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {`load{instance="101"}`}}).Code)
	requireSum(1, 4)

	for i, fail := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		awaitHint(10+i, 4)
		primary := c.Status().Shards[0].Primary
		for _, n := range c.Nodes {
			if n.ID == string(primary) {
				n.Signal(fail)
				write(10+i, 200+i)
				requireSum(10+i, 8)
				n.Signal(syscall.SIGCONT)
			}
		}
		awaitHint(10+i, 8)
		if fail == syscall.SIGSTOP {
			c.AwaitWhole()
		}
	}
}

func TestAnAddressWithDotsSkipsShardsAndMissesNoSeries(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 12, Gateways: 2, Shards: 64, Spread: 24})
	now := rig.Now(minute)
	write := func(instance string) {
		s := rig.Series(fmt.Sprintf(`load{job="a",instance=%q}`, instance), now-minute, now, 15*second, func(int) float64 { return 1 })
		require.Equal(t, http.StatusNoContent, c.At(c.Gateways[1].HTTP).TryWrite(s).Code)
	}
	sum := func(address string) (value, shards float64) {
		before := c.Metric("tidemark_gather_shard_reads_total")
		a := c.Ask(rig.Query{Expr: fmt.Sprintf(`sum(load{job="a",instance=~%q})`, address), Start: now, End: now})
		return a.Values()[0], c.Metric("tidemark_gather_shard_reads_total") - before
	}
	for _, instance := range []string{"10.0.0.1:80", "10.0.0.22:80", "10.0.0.333:80", "10.0-0.333:80", "localhost:80"} {
		write(instance)
	}
	rig.Until(t, "a query asks one row", func() bool {
		value, shards := sum("10.0.0.1:80")
		require.Equal(t, 1.0, value)
		return shards == 1
	})
	value, _ := sum("10.0.0.333:80")
	require.Equal(t, 2.0, value, "by the list")
	for i := range 8 {
		write(fmt.Sprintf("10.0%d0.22:80", i))
		value, _ := sum("10.0.0.22:80")
		require.Equal(t, float64(2+i), value, "by the news")
	}
}
