package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

const (
	origin = 1_800_000_000_000
	edge   = origin + 330_000
)

type fixture struct {
	*testing.T
	Checker
	server *benchtest.Server
	feed   *feed.Feed
}

// load stores the world up to edge, but for the samples that drop chooses.
func load(t *testing.T, drop func(labels.Labels, int64) bool) fixture {
	w, err := world.New(world.Config{Seed: 3, Scale: 0.0002, Native: true})
	require.NoError(t, err)
	f := fixture{T: t, Checker: Checker{World: w, Origin: origin}, server: benchtest.Start(t, benchtest.Options{Drop: drop})}
	f.feed = feed.New(feed.Config{World: w, Receiver: f.server.Client, Origin: origin})
	require.NoError(t, f.feed.LoadUntil(t.Context(), edge))
	return f
}

func (f fixture) ask(q client.Query) Record {
	r, err := Ask(f.Context(), f.server.Client, f.feed, q)
	require.NoError(f, err, q.Expr)
	return r
}

func (f fixture) check(r Record) Verdict {
	v, err := f.Check(f.Context(), r)
	require.NoError(f, err)
	return v
}

// checkAs judges the answer to one query as if it were the answer to another.
func (f fixture) checkAs(asked, claimed string, bound float64) string {
	r := f.ask(instant(asked))
	r.Query.Expr, r.Answer.ErrorBound = claimed, bound
	return f.check(r).Mismatch
}

func instant(expr string) client.Query { return client.Query{Expr: expr, Start: edge, End: edge} }

func panel(expr string, end int64) client.Query {
	return client.Query{Expr: expr, Start: end - 300_000, End: end, Step: 15_000}
}

const requestRate = `sum(rate(http_requests_total[1m]))`

func TestRightAnswersToTheWorkloadPass(t *testing.T) {
	f := load(t, nil)
	schedule := traffic.New(traffic.Config{World: f.World, Seed: 1, Start: time.UnixMilli(edge - 1000), PerMinute: 40_000})
	var checked, empty int
	for checked < 400 {
		r := schedule.Next().Requests[0]
		v := f.check(f.ask(r.Query))
		require.Empty(t, v.Mismatch, r.Query.Expr)
		require.Zero(t, v.Unsettled)
		checked++
		if v.Points == 0 && r.Class != traffic.Alert {
			empty++
		}
	}
	require.Less(t, empty, checked/4)
}

func TestOneDroppedSampleFailsTheCheck(t *testing.T) {
	for name, from := range map[string]int64{"in the past": edge - 90_000 - world.Interval, "the newest": edge - world.Interval} {
		t.Run(name, func(t *testing.T) {
			dropped := 0
			f := load(t, func(lset labels.Labels, t int64) bool {
				if dropped == 0 && t > from && t <= from+world.Interval && lset.Get("code") == "200" {
					dropped++
					return true
				}
				return false
			})
			require.Equal(t, 1, dropped)
			require.NotEmpty(t, f.check(f.ask(panel(requestRate, edge))).Mismatch)
			require.Empty(t, f.check(f.ask(panel(`sum(go_goroutines)`, edge))).Mismatch)
		})
	}
}

func TestLiveEdge(t *testing.T) {
	f := load(t, nil)
	const later = edge + 15_000
	query := panel(`sum(rate(node_cpu_seconds_total[1m]))`, later)
	before := f.ask(query)
	require.NoError(t, f.feed.LoadUntil(t.Context(), later))
	after := f.ask(query)
	judge := func(answer, acked, sent Record) Verdict {
		return f.check(Record{Query: query, Answer: answer.Answer, Acked: acked.Acked, Sent: sent.Sent})
	}

	require.Equal(t, Verdict{Steps: 21, Points: 21, Edge: true}, judge(before, before, before))
	require.NotEmpty(t, judge(before, after, after).Mismatch, "acknowledged samples must count")
	require.NotEmpty(t, judge(after, before, before).Mismatch, "unsent samples cannot count")
	for _, answer := range []Record{before, after} {
		require.Equal(t, Verdict{Steps: 20, Points: 20, Unsettled: 1, Edge: true}, judge(answer, before, after), "samples in flight may count")
	}
}

func TestLeewayIsGivenOnlyWhereItIsDue(t *testing.T) {
	f := load(t, nil)
	const (
		quantile = `quantile(0.9, go_goroutines)`
		distinct = `count(count by (pod) (up))`
		tied     = `container_memory_limit_bytes{container=~"%s"}`
	)
	for _, c := range []struct {
		asked, claimed string
		bound          float64
		right          bool
	}{
		{requestRate + ` * (1 + 1e-12)`, requestRate, 0, true},
		{requestRate + ` * (1 + 1e-7)`, requestRate, 0, false},
		{requestRate + ` * 1.005`, requestRate, 0.01, false},
		{quantile + ` * 1.005`, quantile, 0.01, true},
		{quantile + ` * 1.005`, quantile, 0, false},
		{quantile + ` * 1.012`, quantile, 0.01, false},
		{distinct + ` * 1.012`, distinct, 0.01, true},
		{distinct + ` * 1.02`, distinct, 0.01, false},
		{`topk(2, ` + fmt.Sprintf(tied, "app") + `)`, `topk(2, ` + fmt.Sprintf(tied, ".*") + `)`, 0, true},
		{`topk(2, ` + fmt.Sprintf(tied, "proxy") + `)`, `topk(2, ` + fmt.Sprintf(tied, ".*") + `)`, 0, true},
		{`topk(2, ` + fmt.Sprintf(tied, "proxy") + `)`, `topk(2, ` + fmt.Sprintf(tied, "app") + `)`, 0, false},
		{`topk(2, ` + fmt.Sprintf(tied, "app") + `)`, `topk by (container) (1, ` + fmt.Sprintf(tied, ".*") + `)`, 0, false},
		{`topk(1, up)`, `topk(2, up)`, 0, false},
		{`bottomk(2, go_goroutines)`, `topk(2, go_goroutines)`, 0, false},
		{`max(up) >= 1`, `max(up) > 1`, 0, true},
		{`up >= 1`, `up > 1`, 0, false},
		{`up{pod!=""}`, `up`, 0, false},
		{`up`, `up{pod!=""}`, 0, false},
		{`sum(rate(rpc_duration_seconds[1m]))`, `sum(rate(rpc_duration_seconds[1m]))`, 0, true},
		{`sum(rate(rpc_duration_seconds[1m])) * 1.001`, `sum(rate(rpc_duration_seconds[1m]))`, 0, false},
	} {
		mismatch := f.checkAs(c.asked, c.claimed, c.bound)
		require.Equal(t, c.right, mismatch == "", "%+v: %s", c, mismatch)
	}
}

func TestCostlyAnswersAreComparedOnTheirNewestSteps(t *testing.T) {
	whole := grid{origin - 1_500_000, 15_000, 341}
	for salt := range 500 {
		parts := Checker{Origin: origin}.affordable(whole, inputs{series: 200_000, interval: world.Interval}, salt)
		require.Len(t, parts, 2)
		require.Equal(t, whole.end(), parts[0].end())
		require.GreaterOrEqual(t, parts[1].start, int64(origin))
		require.Less(t, parts[1].end(), parts[0].start)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"status":"success","data":{"result":[{"metric":{"a":"b"},"values":[[1.5,"NaN"],[2,"3"]]}]}}`))
	f.Add([]byte(`{"status":"success","data":{"result":[{"histogram":[1,{"count":"1","sum":"2","buckets":[[0,"1","2","1"],null]}]}]}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := decode(body)
		require.NotEqual(t, r == nil, err == nil)
	})
}
