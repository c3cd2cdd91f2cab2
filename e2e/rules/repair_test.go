package rules

import (
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

const repairedGroups = `
groups:
  - name: rates
    interval: 1s
    query_offset: 0s
    rules:
      - {record: rates, expr: "sum by (zone) (delta(work[10s]))"}
      - {record: slow, expr: "rates < 20"}
      - {record: sizes, expr: "sum(size)"}
  - name: total
    interval: 1s
    query_offset: 2s
    rules:
      - {record: pods, expr: "count(work)"}`

// overSenders has each of those rules as an expression of what senders write.
func overSenders() map[string]string {
	const rates = "sum by (zone) (delta(work[10s]))"
	return map[string]string{"rates": rates, "slow": rates + " < 20", "sizes": "sum(size)", "pods": "count(work)"}
}

// lateSender writes whole pods, from before the rules began until the test ends.
type lateSender struct {
	rig.Client
	began int64
	pods  int
}

// addPod writes as a pair. The record gets one replica's samples.
func (s *lateSender) addPod(zone string) {
	s.pods++
	start, end := s.began-minute, s.began+9*minute
	work := rig.Series(fmt.Sprintf(`work{zone=%q, instance="%d"}`, zone, s.pods), start, end, 2*second, func(i int) float64 { return float64(3 * i) })
	size := promql.Series{Metric: rig.Labels(fmt.Sprintf(`size{instance="%d"}`, s.pods))}
	for t := start; t < end; t += minute {
		size.Histograms = append(size.Histograms, promql.HPoint{T: t, H: tsdbutil.GenerateTestGaugeFloatHistogram(int64(s.pods))})
	}
	pair := s.Client
	pair.Acked = &rig.Record{}
	all := []promql.Series{size}
	for _, replica := range []string{"a", "b"} {
		all = append(all, promql.Series{Metric: labels.NewBuilder(work.Metric).Set("__replica__", replica).Labels(), Floats: work.Floats})
	}
	pair.Write(all...)
	s.Acked.Add(work, size)
}

// ownTimes returns a query for all times that the group of a series has evaluated, but the last, which its later rules may lack.
func ownTimes(c rig.Client, series string) rig.Query {
	samples := awaitSample(c, series)
	return rig.Query{Start: samples[0].T, End: samples[len(samples)-1].T - second, Step: second}
}

// verifyRecorded compares the recorded series with what Prometheus' engine gives for their expression over the acknowledged samples.
func verifyRecorded(c rig.Client, q rig.Query) error {
	a := c.Ask(q)
	for i := range a.Matrix {
		a.Matrix[i].Metric = labels.NewBuilder(a.Matrix[i].Metric).Del("__name__").Labels()
	}
	a.Query.Expr = overSenders()[q.Expr]
	return c.Acked.Verify(a)
}

func awaitRepairs(c rig.Client) {
	c.T.Helper()
	var err error
	defer func() { require.NoError(c.T, err) }()
	rates, pods := ownTimes(c, `rates{zone="a"}`), ownTimes(c, "pods")
	for metric := range overSenders() {
		q := rates
		if metric == "pods" {
			q = pods
		}
		q.Expr = metric
		rig.Until(c.T, metric+" is repaired", func() bool {
			err = verifyRecorded(c, q)
			return err == nil
		})
	}
}

func TestRecordedSamplesBecomeTheQuerysAnswer(t *testing.T) {
	rig.Parallel(t)
	bucket := "file://" + t.TempDir()
	c := rig.Start(t, rig.Options{Gateways: 2, Shards: 16, Spread: 2, Flags: map[string][]string{"controller": {"--bucket", bucket}}})
	own, other := &lateSender{Client: c.Of("shop"), began: rig.Now(second)}, &lateSender{Client: c.Client, began: rig.Now(second)}
	for _, s := range []*lateSender{own, other} {
		s.addPod("a")
		load(s.Client, "repaired", repairedGroups)
	}
	rig.Until(t, "the rules have a history", func() bool { return len(samplesOf(own.Client, "pods")) > 10 })
	panel := ownTimes(own.Client, "pods")
	panel.Expr = "sum(pods)"
	panel.Start = panel.Start/second*second + second
	panel.End = panel.End / second * second
	c.Of("shop").Steer("pin", panel)
	rig.Until(t, "a summary and the cache answer", func() bool {
		a := own.Ask(panel)
		return a.Path == "summary" && a.Leaves[0].CachedSteps > 0
	})
	check := func(after string) {
		t.Log("after", after)
		awaitRepairs(own.Client)
		a := own.Ask(panel)
		require.Len(t, a.Values(), int((panel.End-panel.Start)/second)+1)
		for _, pods := range a.Values() {
			require.EqualValues(t, own.pods, pods, a.Path)
		}
	}

	own.addPod("b")
	check("a series is added")
	own.addPod("a")
	for _, g := range c.Gateways {
		g.Kill()
	}
	c.Restart(c.Gateways...)
	check("a series is ended, and the owners are killed")
	own.addPod("b")
	c.Nodes[0].Kill()
	c.Restart(c.Nodes[0])
	check("a node is killed")

	for i, metric := range []string{"work", "rates"} {
		rig.Until(t, metric+" begins to move", func() bool {
			return c.Post("/api/v1/admin/widen", url.Values{"metric": {"__tenant__/shop/" + metric}, "shards": {"5"}}).Code == http.StatusOK
		})
		own.addPod("c")
		rig.Until(t, metric+" has moved", func() bool { return len(c.Status().Widened) > i })
	}
	own.addPod("d")
	check("its metrics have moved")
	awaitRepairs(other.Client)

	dir := filepath.Join(t.TempDir(), "backup")
	rates := ownTimes(own.Client, `rates{zone="a"}`)
	run(own.Client, "backup", dir)
	run(c.Client, "bucket", "sync")
	fromBackup := rig.Start(t, rig.Options{Nodes: 1}).Of("shop")
	run(fromBackup, "restore", dir)
	fromBucket := rig.Start(t, rig.Options{Nodes: 1, Shards: 16, Spread: 2})
	run(fromBucket.Client, "restore", bucket)
	for source, restored := range map[string]rig.Client{"backup": fromBackup, "bucket": fromBucket.Of("shop")} {
		restored.Acked = own.Acked
		for _, metric := range []string{"rates", "slow", "sizes"} {
			rates.Expr = metric
			require.NoError(t, verifyRecorded(restored, rates), "%s from the %s", metric, source)
		}
	}
}

func TestADeletionBarsTheRepairOfOnlyTheRulesThatItConcerns(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Shards: 1, Spread: 1}), rig.Now(second)
	write := func(names ...string) {
		for _, name := range names {
			c.Write(rig.Series(name, now-minute, now+9*minute, second, func(int) float64 { return 1 }))
		}
	}
	write(`work{team="a", pod="1"}`, `work{team="a", pod="2"}`, `work{team="b", pod="1"}`)
	load(c.Client, "teams", `groups: [{name: g, interval: 1s, query_offset: 0s, rules: [
  {record: of_a, expr: 'sum(work{team="a"})'}, {record: deleted, expr: 'sum(work{team="b"})'}, {record: of_b, expr: 'sum(work{team="b"})'}]}]`)
	rig.Until(t, "the rules have a history", func() bool { return len(samplesOf(c.Client, "of_b")) > 3 })
	before := rig.Now(1)
	reply := c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {`work{team="a", pod="2"}`, "deleted"}})
	require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
	awaitSample(c.Client, "of_a")
	after := awaitSample(c.Client, "of_b")
	awaitSample(c.Client, "of_b")

	write(`work{team="a", pod="3"}`, `work{team="a", pod="4"}`, `work{team="b", pod="2"}`)
	holds := func(expr string, at int64) bool { return len(c.Ask(rig.Query{Expr: expr, End: at}).Values()) > 0 }
	rig.Until(t, "the times after the deletion are repaired", func() bool { return holds("of_a == 3 and deleted == 2", after[len(after)-1].T+second) })
	rig.Until(t, "the other team's rule is repaired", func() bool { return holds("min_over_time(of_b[1h]) == 2", before) })
	require.True(t, holds("min_over_time(of_a[1h]) == 2 and max_over_time(of_a[1h]) == 2", before))
	require.False(t, holds("count_over_time(deleted[1h])", before))
}
