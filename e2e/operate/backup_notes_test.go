package operate

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// exportGauge sends a 1 for the gauge g of a job. start is when its process began.
func exportGauge(c rig.Client, job, version string, start, at int64) {
	body := fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}},
		{"key":"service.instance.id","value":{"stringValue":"i"}}]},"scopeMetrics":[{"scope":{"name":"lib","version":%q},"metrics":[{"name":"g",
		"gauge":{"dataPoints":[{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"1"}]}}]}]}]}`, job, version, start, at)
	rig.Until(c.T, "an export is stored", func() bool {
		return c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", body, "Content-Type", "application/json").Code == http.StatusOK
	})
}

func backUp(c rig.Client) (dir string) {
	dir = filepath.Join(c.T.TempDir(), "backup")
	require.Zero(c.T, c.Run("backup", dir).Code)
	return dir
}

func smallCluster(t *testing.T) rig.Client {
	return rig.Up(t, t.TempDir(), "--retention", forever, "--nodes", "1", "--shards", "4").Client
}

func TestARestoreKeepsTheWarningOfASecondWriter(t *testing.T) {
	rig.Parallel(t)
	from, to, start := smallCluster(t), smallCluster(t), rig.Now(minute)-3*hour
	for at := start; at < start+2*hour; at += 4 * minute {
		exportGauge(from, "sound", "1", start-hour, at)
		exportGauge(from, "twins", "1", start-hour, at)
		if start+40*minute <= at && at < start+70*minute {
			exportGauge(from, "twins", "1", start, at+second)
		}
	}
	warned := func(c rig.Client, expr string) (minutes []int64) {
		for m := range int64(120) {
			if len(c.Ask(rig.Query{Expr: expr, End: start + m*minute}).Warnings) > 0 {
				minutes = append(minutes, m)
			}
		}
		return minutes
	}
	require.NotEmpty(t, warned(from, "g"))
	loaded, _ := load(to, 0, "restore", backUp(from))
	require.Equal(t, warned(from, "g"), warned(to, "g"))
	require.Empty(t, warned(to, `g{job="sound"}`))
	require.Equal(t, []float64{float64(loaded.Stored)}, to.Ask(rig.Query{Expr: "sum(count_over_time(g[1d]))"}).Values())
}

func TestARestoreKeepsGuessedEnds(t *testing.T) {
	rig.Parallel(t)
	from, start := smallCluster(t), rig.Now(minute)-hour
	for _, job := range []string{"replaced", "canary"} {
		exportGauge(from, job, "1", start-hour, start-minute)
		exportGauge(from, job, "1", start-hour, start)
		exportGauge(from, job, "2", start+5*second, start+10*second)
	}
	exportGauge(from, "canary", "1", start-hour, start+minute)
	saved := backUp(from)
	versions := func(c rig.Client, job string) []float64 {
		return c.Ask(rig.Query{Expr: fmt.Sprintf("count(g{job=%q})", job), End: start + 20*second}).Values()
	}

	to := smallCluster(t)
	load(to, 0, "restore", saved)
	require.Equal(t, []float64{1}, versions(to, "replaced"))
	require.Equal(t, []float64{2}, versions(to, "canary"))
	exportGauge(to, "replaced", "1", start-hour, start+minute)
	require.Equal(t, []float64{2}, versions(to, "replaced"), "only a guess is taken back")
}

func TestABackupOfAnUpgradedClusterKeepsTheReplicasOfItsImports(t *testing.T) {
	rig.Parallel(t)
	dir, _ := unpack(t, "testdata/v3.zip")
	from, to := rig.Up(t, filepath.Join(dir, "cluster"), "--retention", forever, raiseLevel), smallCluster(t)
	saved := backUp(from.Client)
	for range 2 {
		load(to, 0, "restore", saved)
	}
	checkRecords(to)
	checkJoinedImport(to, "v3.zip")
}
