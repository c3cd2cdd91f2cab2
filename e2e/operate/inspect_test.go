package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/suite"
)

func manySeries(n int, format string, start, end, step int64) (all []promql.Series) {
	for i := range n {
		all = append(all, rig.Series(fmt.Sprintf(format, i), start, end, step, func(j int) float64 { return float64((i + j) * 7919 % 1009) }))
	}
	return all
}

func TestEachSeriesIsCountedOnceWhileNodesFail(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Nodes: 4}), rig.Now(second)
	c.Write(manySeries(300, `steady{job="db",table="t%d"}`, end-hour, end, 5*minute)...)
	c.Write(manySeries(120, `leak{job="web",request="r%d"}`, end-minute, end, minute)...)
	check := func() {
		time.Sleep(10 * time.Millisecond) // for which the last count is kept
		rep := rig.Decode[struct{ Data cardinality.Report }](t, c.Get("/api/v1/status/tsdb?limit=2")).Data
		require.Equal(t, cardinality.Head{Series: 420, Pairs: 424, Chunks: 420, MinTime: end - hour, MaxTime: end}, rep.Head)
		require.Equal(t, []cardinality.Stat{{Name: "steady", Value: 300}, {Name: "leak", Value: 120}}, rep.Metrics)
		require.Equal(t, []cardinality.Stat{{Name: "table", Value: 300}, {Name: "request", Value: 120}}, rep.Labels)
		require.Equal(t, []cardinality.Line{{Name: "web", Count: 120, Growth: 120}}, rep.Tidemark.Jobs.Growing)
	}
	check()
	require.Regexp(t, `FASTEST GROWING LABELS\n120 +\+120 +request`, c.Run("cardinality").Out)
	require.Equal(t, http.StatusBadRequest, c.Get("/api/v1/status/tsdb?limit=0").Code)
	c.Nodes[0].Signal(syscall.SIGSTOP)
	check()
	c.Nodes[0].Kill()
	check()
}

func TestAQueryIsFoundAndStoppedFromAnotherGateway(t *testing.T) { stopAQuery(t, false) }

func TestStoppingAQueryStopsTheWarmingOfItsSummary(t *testing.T) {
	suite.Large(t)
	stopAQuery(t, true)
}

func stopAQuery(t *testing.T, planned bool) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Gateways: 2, Env: []string{"GOMAXPROCS=2"}}), rig.Now(second)
	c.Write(manySeries(200, `m{i="%d"}`, end-2*hour, end, second)...)
	nodeSeconds := func() (sum float64) {
		for _, n := range c.Nodes {
			sum += c.At(n.HTTP).Metric("process_cpu_seconds_total")
		}
		return sum
	}
	list := func() running.List { return rig.Decode[running.List](t, c.Get("/api/v1/queries")) }
	endless := rig.Query{Expr: "sum(stddev_over_time(m[2h]))", Start: end - hour, End: end, Step: 400}
	before, reply := nodeSeconds(), make(chan rig.Reply, 1)
	go func() {
		reply <- c.At(c.Gateways[1].HTTP).Send(http.MethodGet, "/api/v1/query_range?"+endless.Form().Encode(), "", "X-Dashboard-Title", "Cranes")
	}()
	rig.Until(t, "the nodes work on it", func() bool {
		if len(reply) > 0 {
			t.Fatalf("it has ended: %.300s", (<-reply).Body)
		}
		return list().Total == 1 && nodeSeconds() > before+2 && (!planned || c.Plan().Total > 0)
	})
	q := list().Running[0]
	require.Equal(t, []any{endless.Expr, "Cranes", c.Gateways[1].ID, hour}, []any{q.Text, q.Dashboard, q.Gateway, q.Range})
	require.Regexp(t, q.ID+` .* Cranes +1h by 400ms +sum\(stddev`, c.Run("queries").Out)

	require.Contains(t, c.Run("queries", "cancel", q.ID).Out, "Stopped after")
	require.Contains(t, (<-reply).Body, "an operator has stopped this query")
	before = nodeSeconds()
	time.Sleep(3 * time.Second)
	require.Less(t, nodeSeconds()-before, 1.0, "the nodes work on")
	require.Equal(t, 2, c.Run("queries", "cancel", q.ID).Code)
	after := list()
	require.Empty(t, after.Running)
	require.Equal(t, q.ID, after.Recent[0].ID)
	require.Contains(t, after.Recent[0].Error, "stopped")

	c.Gateways[1].Signal(syscall.SIGSTOP)
	paused := c.At(c.Gateways[1].HTTP)
	paused.HTTP = &http.Client{Timeout: 500 * time.Millisecond}
	rig.Until(t, "the signal has taken effect", func() bool { return paused.Get("/-/healthy").Code == 0 })
	require.Equal(t, []string{c.Gateways[1].ID}, list().Silent)
}

func TestSummariesArePagedAndFoundWithAndWithoutALeader(t *testing.T) {
	rig.Parallel(t)
	c, form := rig.Start(t, rig.Options{}), url.Values{}
	for i := range 30 {
		form.Add("query", fmt.Sprintf(`sum by (job, code) (rate(m%d{a="1",b="2"}[1m]))`, i))
	}
	version := rig.Decode[planner.Changes](t, c.Post("/api/v1/admin/plan/pin", form)).Version
	find := func(params string) (ids []int, found int) {
		rep := rig.Decode[planner.Report](t, c.Get("/api/v1/plan?"+params))
		for _, s := range rep.Summaries {
			ids = append(ids, int(s.ID))
		}
		return ids, rep.Found
	}
	check := func(known int) {
		ids, found := find("sort=id&offset=4&limit=3")
		require.Equal(t, []any{[]int{26, 25, 24}, 30}, []any{ids, found})
		for search, want := range map[string][]int{
			"7": {7}, "M29{": {30}, "nothing": nil, `100 * SUM(rate({b='2', __name__="m11", a="1"}[60s])) by (code)`: {12},
		} {
			ids, _ = find("search=" + url.QueryEscape(search))
			require.Equal(t, want, ids, search)
		}
		all := rig.Decode[planner.Changes](t, c.Get(fmt.Sprint("/api/v1/plan/changes?version=", version)))
		require.Len(t, all.Changes, known)
		page := rig.Decode[planner.Changes](t, c.Get(fmt.Sprint("/api/v1/plan/changes?offset=18&limit=5&version=", version)))
		require.Equal(t, all.Changes[18:23], page.Changes)
		require.Equal(t, known, page.Known)
		require.Contains(t, c.Run("plan", "changes", fmt.Sprint(version)).Out, "add 30 sum by (code, job) (rate(m29")
		require.Equal(t, http.StatusBadRequest, c.Get("/api/v1/plan?sort=colour").Code)
		require.Equal(t, http.StatusBadRequest, c.Get("/api/v1/plan/changes?version=99").Code)
	}
	check(60)
	c.Controllers[0].Kill()
	check(40) // A summary does not say which version pinned it.
}
