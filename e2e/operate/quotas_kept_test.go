package operate

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

// shopWithQuota returns a client of the tenant shop, on a new cluster.
func shopWithQuota(t *testing.T, flag, limit string) rig.Client {
	c := rig.Start(t, rig.Options{Nodes: 1})
	out := c.Run("tenants", "set", "shop", flag, limit)
	require.Zero(t, out.Code, out.Err)
	return c.Of("shop")
}

// restoredElsewhere backs up all tenants, and returns the client's tenant on a new cluster that has restored them.
func restoredElsewhere(t *testing.T, c rig.Client) rig.Client {
	folder := filepath.Join(t.TempDir(), "all")
	other := rig.Start(t, rig.Options{Nodes: 1})
	for _, out := range []rig.Output{c.Of("").Run("backup", folder), other.Run("restore", folder)} {
		require.Zero(t, out.Code, out.Err)
	}
	return other.Of(c.Tenant)
}

func oneSample(series string, at int64) promql.Series {
	return rig.Series(series, at, at, 1, func(int) float64 { return 1 })
}

func lineOfTenant(c rig.Client) usage.Tenant {
	return rig.Decode[usage.List](c.T, c.Get("/api/v1/tenants")).Tenants[0]
}

func TestReplicasBeyondAFewCountAgainstAQuota(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Nodes: 1}), rig.Now(second)
	require.Zero(t, c.Run("tenants", "set", "shop", "--series", "10").Code)
	shop := c.Of("shop")
	write := func(metric string, from, to int) int {
		var streams []promql.Series
		for i := from; i < to; i++ {
			streams = append(streams, oneSample(fmt.Sprintf(`%s{__replica__="%d"}`, metric, i), now))
		}
		return shop.TryWrite(streams...).Code
	}
	stored := func(metric string) []float64 {
		return shop.Ask(rig.Query{Expr: "count(" + metric + ")", End: now, EveryReplica: true}).Values()
	}
	require.Equal(t, http.StatusNoContent, write("pair", 0, 2))
	require.Equal(t, http.StatusBadRequest, write("g", 0, 500))
	require.Equal(t, []float64{12}, stored("g"))
	require.EqualValues(t, 10, lineOfTenant(shop).Series)

	c.Restart(c.Gateways[0]) // Only the nodes know now.
	rig.Until(t, "the gateway has read the quota", func() bool { return lineOfTenant(shop).Quota.Series > 0 })
	require.Equal(t, http.StatusNoContent, write("g", 0, 12))
	require.Equal(t, http.StatusBadRequest, write("g", 12, 13))
	require.Equal(t, http.StatusNoContent, write("pair", 2, 3), "a replica has come back under a new name")
	require.Equal(t, http.StatusBadRequest, write("pair", 3, 500))
	require.Equal(t, []float64{4}, stored("pair"))
}

func TestATenantsExpiredSamplesAreDeleted(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(second)
	then, ahead := now-3*hour, now+9*minute
	for _, name := range []string{"shop", "anonymous", "other", "raised"} {
		c.Of(name).Write(oneSample("g", then), oneSample("g", ahead))
	}
	require.Contains(t, c.Run("tenants", "set", "raised", "--retention", "1s").Out, "deleted for good from")
	for _, name := range []string{"shop", "anonymous"} {
		require.Zero(t, c.Run("tenants", "set", name, "--retention", "1h", "--now").Code)
	}
	for _, name := range []string{"shop", "anonymous"} {
		rig.Until(t, "the samples are deleted", func() bool {
			for line := range strings.Lines(c.Gateways[0].Log() + c.Gateways[1].Log()) {
				if strings.Contains(line, "deleted a tenant's expired") && strings.Contains(line, name) {
					return true
				}
			}
			return false
		})
	}
	for name, samples := range map[string]float64{"shop": 1, "anonymous": 1, "other": 2, "raised": 2} {
		require.Zero(t, c.Run("tenants", "set", name, "--retention", "0").Code)
		require.Equal(t, []float64{samples}, c.Of(name).Ask(rig.Query{Expr: "count_over_time(g[4h])", End: ahead}).Values(), name)
	}
}

func TestABackupLacksATenantsExpiredSamples(t *testing.T) {
	rig.Parallel(t)
	shop, now := shopWithQuota(t, "--retention", "1h"), rig.Now(second)
	shop.Write(oneSample("g", now-3*hour), oneSample("g", now), oneSample("old", now-3*hour))
	restored := restoredElsewhere(t, shop)
	require.Zero(t, restored.Of("").Run("tenants", "set", "shop", "--retention", "0").Code)
	require.Equal(t, []float64{1}, restored.Ask(rig.Query{Expr: `count_over_time({__name__=~"g|old"}[4h])`, End: now}).Values())
}

func TestARestoreSetsTheQuotasOfTenantsThatAreNew(t *testing.T) {
	rig.Parallel(t)
	from, to := rig.Start(t, rig.Options{Nodes: 1}), rig.Start(t, rig.Options{Nodes: 1})
	now, folder := rig.Now(second), filepath.Join(t.TempDir(), "all")
	for _, name := range []string{"new", "limited", "writing"} {
		from.Of(name).Write(oneSample("g", now), oneSample("h", now))
		require.Zero(t, from.Run("tenants", "set", name, "--series", "1").Code)
	}
	to.Of("writing").Write(oneSample("g", now-3*hour))
	require.Zero(t, to.Run("tenants", "set", "limited", "--series", "7").Code)
	require.Zero(t, from.Run("backup", folder).Code)
	require.Contains(t, to.Run("restore", folder).Out, "Set the quotas of 1 tenants, and left 2 alone")
	for name, series := range map[string]int64{"new": 1, "limited": 7, "writing": 0} {
		require.Equal(t, limit.Quota{Series: series}, lineOfTenant(to.Of(name)).Quota)
		require.Equal(t, []float64{2}, to.Of(name).Ask(rig.Query{Expr: "g + h", End: now}).Values())
	}
	own := to.Of("writing").Send(http.MethodPost, "/api/v1/admin/tenants/restore?all_tenants=true", `{"victim":{"series":1}}`)
	require.Equal(t, "0\n", own.Body, "a tenant sets no quota")
}
