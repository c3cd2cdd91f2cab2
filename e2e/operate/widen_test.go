package operate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// requests is 60 counters of the metric requests_total, from 20 instances.
func requests(start, end int64) (all []promql.Series) {
	for i := range 60 {
		name := fmt.Sprintf(`requests_total{job="j%d", instance="i%d", pod="p%d", code="%d"}`, i%20%3, i%20, i%20, i/20)
		all = append(all, rig.Series(name, start, end, 15*second, func(n int) float64 { return float64((start/15000 + int64(n)) % 1000 * int64(i+1)) }))
	}
	return all
}

func widen(c rig.Client, args ...string) (w controlapi.WidenedMetric) {
	c.T.Helper()
	out := c.Run(append([]string{"widen", "--json"}, args...)...)
	require.Zero(c.T, out.Code, out.Err)
	require.NoError(c.T, json.Unmarshal([]byte(out.Out), &w))
	return w
}

func TestTheWidenCommandMovesAMetricThatStaysWhole(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 4, Gateways: 2, Shards: 32, Spread: 4})
	other := c.At(c.Gateways[1].HTTP)
	end := rig.Now(minute) - 30*minute
	c.Write(requests(end-hour, end)...)
	c.Write(rig.Series(`up{job="j0", instance="i0"}`, end-hour, end, minute, func(int) float64 { return 1 }))
	panel := rig.Query{Expr: `sum by (job) (rate(requests_total[1m]))`, Start: end - 30*minute, End: end + 20*minute, Step: minute}
	c.Pin(panel)
	checkAll := func() {
		for _, gateway := range []rig.Client{c.Client, other} {
			gateway.On(engine.PathSummary, panel)
			for _, expr := range []string{`requests_total{instance="i3"}`, `count by (__name__) ({job="j0"})`, `max(requests_total{job="j1"})`} {
				q := panel
				q.Expr = expr
				gateway.Check(q)
				gateway.Check(q.Exactly())
			}
			series := rig.Decode[struct{ Data []map[string]string }](t, gateway.Post("/api/v1/series", url.Values{"match[]": {`{job=~"j.*"}`}, "start": {"0"}}))
			require.Len(t, series.Data, 61)
		}
	}
	checkAll()
	for generation, shards := range []int{8, 13, 3} {
		var args []string
		if generation > 0 {
			args = []string{"--shards", fmt.Sprint(shards)}
		}
		w := widen(c.Client, append(args, "requests_total")...)
		require.EqualValues(t, generation+1, w.Generation)
		require.GreaterOrEqual(t, len(w.Shards), shards)
		require.Contains(t, c.Run("status").Out, fmt.Sprintf("requests_total is widened to %d shards", len(w.Shards)))
		checkAll()
		other.Write(requests(end+15*second, end+5*minute)...)
		end += 5 * minute
		checkAll()
	}

	for _, args := range [][]string{{"no_such_metric"}, {"up", "--shards", "31"}, {"up", "--cancel"}, {""}} {
		require.Equal(t, 2, c.Run(append([]string{"widen"}, args...)...).Code, args)
	}
}

// Whichever parts are read before the move and whichever after, the metric is in the backup.
func TestABackupHasAMetricThatMovesMeanwhile(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Shards: 32, Spread: 4})
	end := rig.Now(minute)
	c.Write(requests(end-hour, end)...)
	old := rig.Decode[struct{ Cluster string }](t, c.Get("/api/v1/admin/backup"))
	first := widen(c.Client, "requests_total", "--shards", "4")
	require.Equal(t, http.StatusBadRequest, c.Get("/api/v1/admin/backup/0?cluster="+url.QueryEscape(old.Cluster)).Code, "0.3.0's command would miss the metric")

	var moved sync.Once
	holds := map[string]bool{}
	for _, shard := range first.Shards {
		holds[fmt.Sprint(shard)] = true
	}
	dir := filepath.Join(t.TempDir(), "backup")
	out := through(c.Client, func(_ http.ResponseWriter, r *http.Request) bool {
		if holds[filepath.Base(r.URL.Path)] { // So its old shards are read after it has left, and most others before it comes.
			moved.Do(func() { assert.Zero(t, c.Run("widen", "requests_total", "--shards", "28").Code) })
		}
		return false
	}).Run("backup", dir)
	require.Zero(t, out.Code, out.Err)

	restored := rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"controller": {"--nodes", "1"}}})
	load(restored.Client, 0, "restore", dir)
	restored.Acked = c.Acked
	restored.Check(rig.Query{Expr: `requests_total`, Start: end - hour, End: end, Step: 15 * second})
}

// oneSource is a metric whose series all have the same job, instance and pod.
func oneSource(series int, at int64) (all []promql.Series) {
	for i := range series {
		all = append(all, rig.Series(fmt.Sprintf(`huge{job="state", instance="one", pod="one", id="%d"}`, i), at, at, second, func(int) float64 { return 1 }))
	}
	return all
}

func TestStatusNamesAnOutgrownMetricAndAutoWidenMovesIt(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 6, Shards: 32, Spread: 4, Flags: map[string][]string{"controller": {"--no-auto-widen"}}})
	now := rig.Now(second)
	c.Write(oneSource(30_000, now)...)
	rig.Until(t, "status advises to widen", func() bool { return strings.Contains(c.Run("status").Out, "`tidemark widen huge` gives it more") })

	require.Zero(t, c.Run("widen", "huge", "--shards", "1", "--no-wait").Code)
	cancel := c.Run("widen", "huge", "--cancel")
	require.Contains(t, []int{0, 2}, cancel.Code, cancel.Err)
	rig.Until(t, "the move is over", func() bool { return len(c.Status().Moves) == 0 })
	require.Equal(t, cancel.Code == 0, len(c.Status().Widened) == 0, "the command says whether it was too late: %+v", cancel)

	controller := c.Controllers[0]
	controller.Args = slices.DeleteFunc(controller.Args, func(arg string) bool { return arg == "--no-auto-widen" })
	c.Restart(controller)
	rig.Until(t, "the source is divided", func() bool {
		st := c.Status()
		return len(st.Widened) == 1 && len(st.Widened[0].Shards) > 2 && len(st.Outgrown) == 0
	})
	require.Equal(t, 1, c.Status().Widened[0].Splits)
	require.Equal(t, []float64{30_000}, c.Check(rig.Query{Expr: `count(huge{pod="one"})`, End: now}).Values())
}
