package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestABackupThatCannotReachTheRulesIsNotWhole(t *testing.T) {
	rig.Parallel(t)
	c, end := startTeams(t)
	gateway, err := url.Parse(c.URL)
	require.NoError(t, err)
	routes := http.NewServeMux()
	routes.Handle("/api/", httputil.NewSingleHostReverseProxy(gateway))
	proxy := httptest.NewServer(routes)
	defer proxy.Close()
	proxied := c.Client
	proxied.URL = proxy.URL

	saved := filepath.Join(t.TempDir(), "backup")
	out := proxied.Run("backup", saved)
	require.NotZero(t, out.Code)
	require.Contains(t, out.Err, "/config/v1/rules")
	require.NotZero(t, c.Run("restore", "--check", saved).Code)

	mustRun(c.Client, "backup", saved)
	restored := startWithDefault(t, "payroll")
	mustRun(restored.Client, "restore", saved)
	requireHas(restored.Of("shop"), "shop", end)
}

// The cluster has another replica's scrapes of one of shop's targets, and lacks one of billing's samples. All else is the same.
func TestARestoreChoosesAStreamForEachTenant(t *testing.T) {
	rig.Parallel(t)
	from, to, end := startWithDefault(t, "payroll"), startWithDefault(t, "payroll"), rig.Now(minute)
	var same []promql.Series
	for i := range 5000 {
		same = append(same, rig.Series(fmt.Sprintf(`other{id="%d"}`, i), end, end, minute, one))
	}
	for offset, c := range map[int64]*rig.Cluster{second: from, 5 * second: to} {
		c.Of("shop").Write(same...)
		c.Of("shop").Write(rig.Series("up", end-10*minute+offset, end, minute, one))
		c.Of("billing").Write(unnamedScrapes(end, second))
	}
	from.Of("billing").Write(rig.Series("m", end-5*minute+20*second, end-5*minute+20*second, minute, one))
	saved := filepath.Join(t.TempDir(), "backup")
	mustRun(from.Client, "backup", saved)

	for range 2 {
		mustRun(to.Client, "restore", saved)
		ups := rig.Query{Expr: "count_over_time(up[1h])", End: end}
		require.Equal(t, []float64{10}, to.Of("shop").Ask(ups).Values())
		ups.EveryReplica = true
		require.Equal(t, []float64{10, 10}, to.Of("shop").Ask(ups).Values())
		requireCounts(to.Of("billing"), end, 11, 11)
	}
}
