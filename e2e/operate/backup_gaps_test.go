package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/suite"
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
	suite.Large(t)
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

// The proxy stands for a token that is bound anew, or a default tenant that is renamed, after the command has begun.
func TestACommandStopsWhenItsTenantChanges(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := startWithDefault(t, "payroll"), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	c.Of("shop").Write(unnamedScrapes(end, second))
	failsAt := func(route, command string) {
		out := watched(c.Client, func(r *http.Request) {
			if strings.Contains(r.URL.Path, route) {
				r.Header.Set(api.TenantHeader, "billing")
			}
		}, func(*http.Response) {}).Run(command, saved, "--tenant", "shop")
		require.NotZero(t, out.Code, route)
		require.Contains(t, out.Err, "other tenants than when it began")
	}
	failsAt("/backup/", "backup")
	failsAt("/rules", "backup")
	mustRun(c.Client, "backup", saved, "--tenant", "shop")
	failsAt("/write", "restore")
	require.Empty(t, c.Of("billing").Ask(rig.Query{Expr: "m", End: end}).Values())
	mustRun(c.Client, "restore", saved, "--tenant", "copy")
	requireCounts(c.Of("copy"), end, 10, 10)
}

func TestACorrectedSeriesKeepsNoOtherFromBeingRestored(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := startWithDefault(t, "payroll"), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	late := end - 5*minute + 20*second
	c.Write(unnamedScrapes(end, second), rig.Series("corrected", end-10*minute+second, end, minute, one))
	c.Write(rig.Series("m", late, late, minute, one))
	mustRun(c.Client, "backup", saved)
	mustRun(c.Client, "delete", "corrected", "--yes")
	mustRun(c.Client, "delete", "m", "--start", fmt.Sprint(late/second), "--end", fmt.Sprint(late/second), "--yes")
	c.Write(rig.Series("corrected", end-10*minute+5*second, end, minute, one))
	requireCounts(c.Client, end, 10, 10)
	for range 2 {
		mustRun(c.Client, "restore", saved)
		requireCounts(c.Client, end, 11, 11)
		require.Equal(t, []float64{10}, c.Ask(rig.Query{Expr: "count_over_time(corrected[1h])", End: end}).Values())
	}
}

func TestSeriesWithOneReplacedScrapeFollowTheirStream(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := startWithDefault(t, "payroll"), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	first, at := end-12*minute+second, end-5*minute+second
	c.Write(unnamedScrapes(end, second), rig.Series("short", at, at, minute, one), rig.Series("long", first, end, minute, one))
	mustRun(c.Client, "backup", saved)
	mustRun(c.Client, "delete", `{__name__=~"m|short"}`, "--yes")
	mustRun(c.Client, "delete", "long", "--start", fmt.Sprint(at/second), "--end", fmt.Sprint(at/second), "--yes")
	at += 4 * second
	c.Write(unnamedScrapes(end, 5*second), rig.Series("short", at, at, minute, one), rig.Series("long", at, at, minute, one))
	for range 2 {
		mustRun(c.Client, "restore", saved)
		for metric, want := range map[string]float64{"m": 10, "short": 1, "long": 12} {
			require.Equal(t, []float64{want}, c.Ask(rig.Query{Expr: "count_over_time(" + metric + "[1h])", End: end}).Values(),
				"%s has the streams %v", metric, c.Ask(rig.Query{Expr: "count_over_time(" + metric + "[1h])", End: end, EveryReplica: true}).Values())
		}
	}
}

func TestAnIntactSeriesHidesNoReplacedOneFromARestore(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	own, other := rig.Start(t, rig.Options{Shards: 1, Spread: 1}), rig.Start(t, rig.Options{Shards: 1, Spread: 1})
	end, saved := rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	all := []promql.Series{unnamedScrapes(end, second)}
	for i := range 200 { // so that every lane compares one of these before m
		all = append(all, rig.Series(fmt.Sprintf(`intact{i="%d"}`, i), end-10*minute+second, end, minute, one))
	}
	own.Write(all...)
	other.Write(all...)
	mustRun(own.Client, "backup", saved)
	for _, c := range []*rig.Cluster{own, other} {
		mustRun(c.Client, "delete", "m", "--yes")
		c.Write(unnamedScrapes(end, 5*second))
		for range 2 {
			mustRun(c.Client, "restore", saved)
			for metric, want := range map[string]float64{"m": 10, "intact": 2000} {
				require.Equal(t, []float64{want}, c.Ask(rig.Query{Expr: "sum(count_over_time(" + metric + "[1h]))", End: end}).Values())
			}
		}
	}
}

func TestSeriesThatTheirSenderCarriedOnDoNotFollowTheirStream(t *testing.T) {
	rig.Parallel(t)
	c, end, saved := rig.Start(t, rig.Options{Shards: 1, Spread: 1}), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	last := end - 20*minute
	c.Write(unnamedScrapes(end, second), rig.Series("young", last, last, minute, one),
		rig.Series("faster", last-9*minute, last, minute, one), rig.Series("restarted", last-9*minute, last, minute, one))
	mustRun(c.Client, "backup", saved)
	mustRun(c.Client, "delete", `{__name__=~"m|young|faster|restarted"}`, "--yes")
	c.Write(unnamedScrapes(end, 5*second), rig.Series("young", last+15*second, last+30*second, 15*second, one),
		rig.Series("faster", last+7*second, last+67*second, 15*second, one),
		rig.Series("restarted", last+4*second, last+4*minute+4*second, minute, one)) // at the offset of m's other replica
	for range 2 {
		mustRun(c.Client, "restore", saved)
		for metric, want := range map[string]float64{"m": 10, "young": 3, "faster": 15, "restarted": 15} {
			require.Equal(t, []float64{want}, c.Ask(rig.Query{Expr: "count_over_time(" + metric + "[1h])", End: end}).Values(), metric)
		}
	}
}
