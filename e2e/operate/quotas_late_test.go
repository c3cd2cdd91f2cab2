package operate

import (
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestASeriesMeetsTheQuotaOfItsOwnTime(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	then, stale := rig.Now(rig.Minute)-2*hour, math.Float64frombits(value.StaleNaN)
	pod := func(n int, at int64, v float64) []promql.Series { return scrapeOfPods([]int{n}, at, v) }
	allow := func(t *testing.T, name string, series int) {
		out := c.Run("tenants", "set", name, "--series", strconv.Itoa(series))
		require.Zero(t, out.Code, out.Err)
	}
	send := func(t *testing.T, name string, code int, series []promql.Series) {
		t.Helper()
		client := c.Of(name)
		client.T = t
		reply := finalReply(client, series)
		require.Equal(t, code, reply.Code, reply.Body)
	}
	t.Run("late series may be three times the quota", func(t *testing.T) {
		allow(t, "a", seriesPerPod)
		send(t, "a", http.StatusNoContent, pod(0, then, 1))
		send(t, "a", http.StatusNoContent, pod(2, then+60*second, 1))
		send(t, "a", http.StatusNoContent, pod(1, then+30*second, 1))
		send(t, "a", http.StatusBadRequest, pod(3, then+90*second, 1))
	})
	t.Run("a backlog and the present do not share room", func(t *testing.T) {
		allow(t, "b", seriesPerPod)
		send(t, "b", http.StatusNoContent, pod(0, then, 1))
		send(t, "b", http.StatusNoContent, pod(1, rig.Now(second), 1))
		send(t, "b", http.StatusNoContent, pod(2, then+hour, 1))
		send(t, "b", http.StatusNoContent, pod(3, rig.Now(second), 1))
		send(t, "b", http.StatusBadRequest, pod(4, rig.Now(second), 1))
		send(t, "b", http.StatusNoContent, pod(5, then+hour, 1))
	})
	t.Run("churn that is too fast holds up no backlog", func(t *testing.T) {
		allow(t, "c", 1+seriesPerPod)
		for i := range 3 {
			at := then + int64(2*i)*second
			send(t, "c", http.StatusNoContent, pod(i, at, 1))
			send(t, "c", http.StatusNoContent, pod(i, at+second, stale))
		}
		send(t, "c", http.StatusBadRequest, pod(3, then+6*second, 1))
	})
	t.Run("what came while the quota was lifted counts", func(t *testing.T) {
		for i, pods := range []int{3, 0, 0} {
			allow(t, "d", pods*seriesPerPod)
			send(t, "d", http.StatusNoContent, pod(i, rig.Now(second), 1))
		}
		allow(t, "d", 3*seriesPerPod/2)
		send(t, "d", http.StatusBadRequest, pod(3, rig.Now(second), 1))
	})
	t.Run("a backfill over many generations leaves the present its room", func(t *testing.T) {
		const generations = 8
		for i := range generations {
			at := then + int64(i)*10*rig.Minute
			send(t, "e", http.StatusNoContent, pod(i, at, 1))
			send(t, "e", http.StatusNoContent, pod(i, at+4*rig.Minute, stale))
		}
		allow(t, "e", 2*seriesPerPod)
		file := filepath.Join(t.TempDir(), "rules.yml")
		require.NoError(t, os.WriteFile(file, []byte("groups: [{name: g, interval: 1m, rules: [{record: copy, expr: work}]}]"), 0o600))
		require.Zero(t, c.Run("rules", "load", file, "--tenant", "e").Code)
		out := c.Run("rules", "backfill", "rules", "--tenant", "e", "--range", "3h")
		require.Zero(t, out.Code, out.Err)
		require.Equal(t, []float64{generations * seriesPerPod * 4}, c.Of("e").Ask(rig.Query{Expr: "sum(count_over_time(copy[1d]))"}).Values())
		send(t, "e", http.StatusNoContent, pod(generations, rig.Now(second), 1))
	})
}
