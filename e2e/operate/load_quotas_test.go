package operate

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestALoadLeavesItsTenantsRateToTheSenders(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	shop, folder := c.Of("shop"), filepath.Join(t.TempDir(), "shop")
	succeed(c.Client, "tenants", "set", "shop", "--samples-per-second", "10")
	shop.Write(sampleOf("live", now, 1))
	history := []promql.Series{rig.Series("m", now-10*hour, now, second, one)} // an hour of that rate

	loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), history, nil), "--tenant", "shop")
	require.Equal(t, count(history), loaded.Stored)
	require.NotContains(t, shop.TryWrite(sampleOf("live", now+1, 1)).Body, "quota")
	succeed(c.Client, "backup", folder, "--tenant", "shop")
	load(c.Client, 0, "restore", folder, "--tenant", "shop")
	require.NotContains(t, shop.TryWrite(sampleOf("live", now+2, 1)).Body, "quota")

	shop.Write(history...)
	require.Contains(t, shop.TryWrite(sampleOf("live", now+3, 1)).Body, "ahead of its quota", "a sender is still charged")
}

func TestARestoreKeepsALongRetentionAboveTheDefaultOne(t *testing.T) {
	rig.Parallel(t)
	from := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4")
	to := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--retention", "20h")
	now, folder := rig.Now(minute), filepath.Join(t.TempDir(), "all")
	for _, name := range []string{"audit", "shop"} {
		from.Of(name).Write(rig.Series("m", now-9*hour, now, hour, one))
	}
	succeed(from.Client, "tenants", "set", "--default", "--retention", "150m")
	succeed(from.Client, "tenants", "set", "audit", "--retention", "12d")
	succeed(from.Client, "backup", folder)
	_, stderr := load(to.Client, 0, "restore", folder)
	require.Contains(t, stderr, "the retention of audit is lowered to the cluster's 20h")
	for name, want := range map[string]float64{"audit": 10, "shop": 3} {
		require.Equal(t, []float64{want}, to.Of(name).Ask(rig.Query{Expr: "count_over_time(m[1d])", End: now}).Values(), name)
	}
}

func TestKnownARestoredLimitRefusesSeriesThatHadGotIn(t *testing.T) {
	rig.Parallel(t)
	from, to := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4")
	folder := filepath.Join(t.TempDir(), "all")
	scrape := func() (all []promql.Series) {
		for i := range 30 {
			all = append(all, sampleOf(fmt.Sprintf(`m{i="%d"}`, i), rig.Now(1), 1))
		}
		return all
	}
	from.Of("shop").Write(scrape()...)
	succeed(from.Client, "tenants", "set", "shop", "--series-per-metric", "20")
	succeed(from.Client, "backup", folder)
	load(to.Client, 0, "restore", folder)
	reply := finalReply(to.Of("shop"), scrape())
	knownbug.Open(t, "restore-puts-series-out", errorIf(reply.Code == http.StatusBadRequest, reply.Body))
}
