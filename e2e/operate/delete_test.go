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
)

func TestSummariesCachesAndAReturningNodeAgreeOnADeletion(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"node": {"--test-checkpoint-every", "1s"}}})
	end := rig.Now(minute) - 5*minute
	start := end - 30*minute
	write := func(job string, v float64) {
		var series []promql.Series
		for pod := range 20 {
			series = append(series, rig.Series(fmt.Sprintf(`load{job=%q,pod="%d"}`, job, pod), start, end, 15*second, func(int) float64 { return v }))
		}
		require.Equal(t, http.StatusNoContent, c.TryWrite(series...).Code)
	}
	write("good", 1)
	write("mistake", 100)
	summarized, cached := rig.Query{Expr: "sum(load)", Start: start, End: end, Step: 10 * minute}, rig.Query{Expr: "sum(abs(load))", Start: start, End: end, Step: 10 * minute}
	c.Steer("pin", summarized)
	requireSums := func(want ...float64) {
		t.Helper()
		for _, q := range []rig.Query{cached, summarized.Exactly()} {
			require.Equal(t, want, c.Ask(q).Values(), q.Expr)
		}
		rig.Until(t, "the summary answers", func() bool {
			a := c.Ask(summarized)
			require.Equal(t, want, a.Values(), a.Path)
			return a.Path == "summary"
		})
	}
	requireSums(2020, 2020, 2020, 2020)

	preview := c.Run("delete", `{job="mistake"}`)
	require.Equal(t, 2, preview.Code, "a script must not take a preview for a deletion")
	require.Contains(t, preview.Out, "would delete all samples of 20 series")
	requireSums(2020, 2020, 2020, 2020)

	away := c.Nodes[0]
	away.Signal(syscall.SIGSTOP)
	form := url.Values{"match[]": {`load{job="mistake"}`}, "start": {fmt.Sprint((start + 12*minute) / second)}}
	require.Equal(t, http.StatusNoContent, c.Post("/api/v1/admin/tsdb/delete_series", form).Code)
	requireSums(2020, 2020, 20, 20)
	require.Zero(t, c.Run("delete", `{job="mistake"}`, "--yes").Code)
	requireSums(20, 20, 20, 20)
	require.Equal(t, []string{"good"}, rig.Decode[struct{ Data []string }](t, c.Get("/api/v1/label/job/values")).Data)
	write("mistake", 2)
	requireSums(60, 60, 60, 60)

	for _, peer := range c.Nodes[1:] {
		rig.Until(t, "the log has moved on", func() bool {
			time.Sleep(time.Second)
			return c.At(peer.HTTP).Metric("tidemark_store_unflushed_bytes") == 0
		})
	}
	away.Signal(syscall.SIGCONT)
	c.AwaitWhole()
	for _, other := range c.Nodes[1:] { // so that each shard is read from the node that was away, sooner or later
		other.Kill()
		requireSums(60, 60, 60, 60)
		c.Restart(other)
		c.AwaitWhole()
	}
	require.Equal(t, http.StatusBadRequest, c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {`{job=~".*"}`}}).Code)
}
