package widen

import (
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"syscall"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

var previous = flag.String("previous", "", "a program of an earlier release, whose cluster is upgraded and then widened")

func TestClientsDoNotNoticeMoves(t *testing.T) {
	rig.Parallel(t)
	beforeLoad := rig.Now(1) - rig.Minute
	l := startLoad(rig.Start(t, rig.Options{Nodes: 4, Gateways: 2, Shards: 16, Spread: 2}), false)
	for _, shards := range []int{4, 8, 8} { // The last comes back to shards that it has left.
		l.requireProgress()
		widen(l.Cluster, moving, shards)
		rig.Until(t, "a panel with no metric's name is back on its summary", func() bool {
			return l.ctx.Err() != nil || l.Ask(l.teams[0].namelessPanel()).Path == engine.PathSummary
		})
	}
	l.requireProgress()
	require.EqualValues(t, 3, gridOf(l.Cluster, moving).Generation)

	pair := rig.Query{Expr: fmt.Sprintf(`sum by (__replica__) (count_over_time(%s{job="pair"}[1d]))`, moving), End: beforeLoad, EveryReplica: true}
	require.Equal(t, []float64{6 * podsPerTeam, 6 * podsPerTeam}, l.Ask(pair).Values(), "each replica's history")
}

// oneSource returns series that all have one instance, with an hour of samples.
func oneSource(metric string, n int, end int64) (all []promql.Series) {
	for i := range n {
		name := fmt.Sprintf(`%s{job="state",instance="one",pod="p%d"}`, metric, i)
		all = append(all, rig.Series(name, end-rig.Hour, end, rig.Minute, func(k int) float64 { return float64(i*k) / 7 }))
	}
	return all
}

func TestOneHugeSourceIsDividedAndItsOldShardFreed(t *testing.T) {
	rig.Parallel(t)
	const series, samples, copies = 3000, 61, 3
	c := rig.Start(t, rig.Options{Shards: 16, Spread: 2, Flags: map[string][]string{"node": {"--test-checkpoint-every", "2s"}}})
	end := rig.Now(1)
	c.Write(oneSource(moving, series, end)...)
	exemplars := writeExemplar(c, end)

	grid := widen(c, moving, 6)
	require.Equal(t, 1, grid.Splits)
	c.Check(rig.Query{Expr: "sum(sum_over_time(" + moving + "[2h]))", End: end})
	c.Check(rig.Query{Expr: moving + `{pod="p7"}`, End: end})
	require.Equal(t, exemplars, readExemplars(c, end))
	rig.Until(t, "each node has the metric once", func() bool {
		return total(c, "tidemark_store_live_series") == copies*series && total(c, "tidemark_store_file_samples") == copies*series*samples
	})
	c.Restart(c.All()...)
	c.Check(rig.Query{Expr: `count({job="state"})`, End: end})
}

// writeExemplar returns the reply that finds it.
func writeExemplar(c *rig.Cluster, at int64) string {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:    prompb.FromLabels(oneSource(moving, 1, at)[0].Metric, nil),
		Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "abc"}}, Timestamp: at, Value: 1}},
	}}}).Marshal()
	require.NoError(c.T, err)
	r := c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	require.Equal(c.T, http.StatusNoContent, r.Code, r.Body)
	found := readExemplars(c, at)
	require.Contains(c.T, found, "abc")
	return found
}

func readExemplars(c *rig.Cluster, at int64) string {
	return c.Post("/api/v1/query_exemplars", url.Values{"query": {moving}, "start": {fmt.Sprint(at/1000 - 1)}, "end": {fmt.Sprint(at/1000 + 1)}}).Body
}

func TestAClusterOfAnEarlierReleaseWidens(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Program: *previous, Shards: 16, Spread: 4})
	end := rig.Now(1)
	c.Write(oneSource(moving, 200, end)...)
	for _, replica := range []string{"a", "b"} { // That release chose between them as it wrote.
		sent := rig.Series(fmt.Sprintf(`%s{job="old",__replica__=%q}`, moving, replica), end-rig.Hour, end, rig.Minute, func(int) float64 { return 1 })
		require.Equal(t, 2, rig.NewClient(t, c.URL).TryWrite(sent).Code/100)
	}
	upgrade(c)
	c.Acked.Add(rig.Series(moving+`{job="old"}`, end-rig.Hour, end, rig.Minute, func(int) float64 { return 1 }))
	all := rig.Query{Expr: "sum by (job) (count_over_time(" + moving + `{job=~"old|state"}[1d]))`, End: end}
	c.Check(all)

	l := startLoad(c, false)
	widen(c, moving, 8)
	l.requireProgress()
	c.Check(all)
}

// upgrade stops all members, and starts them with this release.
func upgrade(c *rig.Cluster) {
	for _, p := range c.All() {
		p.Signal(syscall.SIGTERM)
	}
	for _, p := range c.All() {
		p.ExitCode()
		p.Args[0] = rig.Program()
		p.Args = append(p.Args, "--raise-level=2")
	}
	c.Restart(c.All()...)
	require.Zero(c.T, c.Run("upgrade", "finalize").Code)
}

// A survivor that has missed the switch has the history on both the old shards and the new. One from before the move has it
// only on the old, where later deletions never came.
func TestAnAcceptedLossBringsNoReleasedMetricBack(t *testing.T) {
	t.Parallel()
	for _, hasNewCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("has the new copy: ", hasNewCopy), func(t *testing.T) {
			rig.Parallel(t)
			b := startWithBreakpoints(t, rig.Options{Shards: 16, Spread: 2})
			c, end := b.Cluster, rig.Now(1)
			kept := oneSource(moving, 40, end)
			rig.NewClient(t, c.URL).Write(append(kept, rig.Series(moving+`{job="secret"}`, end, end, 1, func(int) float64 { return 1 }))...)

			survivor := c.Nodes[0]
			c.Acked.Add(kept...)
			if hasNewCopy {
				survivor = b.moveUntil("committed-decide", 4)
				survivor.Kill()
				b.awaitEnd()
			} else {
				survivor.Kill()
				require.NoError(t, os.CopyFS(survivor.Dir+".old", os.DirFS(survivor.Dir)))
				c.Restart(survivor)
				widen(c, moving, 4)
				survivor.Kill()
				require.NoError(t, os.RemoveAll(survivor.Dir))
				require.NoError(t, os.Rename(survivor.Dir+".old", survivor.Dir))
			}
			rig.Until(t, "a deletion is acknowledged", func() bool {
				return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {moving + `{job="secret"}`}}).Code == http.StatusNoContent
			})
			for _, p := range c.Nodes {
				p.Kill()
			}
			for _, p := range c.Nodes {
				if p != survivor {
					require.NoError(t, os.RemoveAll(p.Dir))
				}
				require.NoError(t, p.Start())
			}
			rig.Until(t, "the loss is named", func() bool { return c.Run("status").Code != 0 })
			rig.Until(t, "the shards go on", func() bool { c.Run("accept-loss", "--yes"); return c.Run("status").Code == 0 })

			all := rig.Query{Expr: `sum by (job) (count_over_time({job=~".+"}[1d]))`, End: end + rig.Minute}
			c.Check(all)
			c.Write(oneSource(moving, 50, end+1)...)
			c.Check(all)
			widen(c, moving, 8)
			c.Check(all)
		})
	}
}
