package operate

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// advisedFlags expects an import to be refused, and returns the flags that the error advises for blocks of the same sender.
func advisedFlags(t *testing.T, c rig.Client, args ...string) (flags []string) {
	t.Helper()
	out := c.Run(append([]string{"import"}, args...)...)
	require.Equal(t, 2, out.Code, out.Out+out.Err)
	require.Contains(t, out.Err, "nothing was written")
	for _, flag := range regexp.MustCompile(`--(label|only) \w+=[\w-]*`).FindAllString(out.Err, -1) {
		flags = append(flags, strings.Fields(flag)...)
	}
	return flags
}

func TestAnImportComparesItsTargetsWithTheClustersInBothDirections(t *testing.T) {
	rig.Parallel(t)
	cluster, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--replica-label", "replica"), rig.Now(minute)
	history := func(series string) promql.Series { return rig.Series(series, now-hour, now-10*minute, minute, one) }
	live := func(series string) promql.Series { return rig.Series(series, now-20*minute, now, minute, one) }
	meta := func(labels string) string { return `{"labels":{` + labels + `},"source":"compactor"}` }
	// Each case has a tenant of its own.
	run := func(name string, test func(t *testing.T, c rig.Client, bucket string)) {
		t.Run(name, func(t *testing.T) { test(t, cluster.Of(strings.ReplaceAll(name, " ", "-")), t.TempDir()) })
	}
	counts := func(c rig.Client, selector string) []float64 {
		return c.Ask(rig.Query{Expr: "count_over_time(" + selector + "[2h])", End: now}).Values()
	}
	const target, watchdog = `up{job="a",instance="x"`, `ALERTS{alertname="Watchdog"`

	for name, series := range map[string]string{"a target": target, "no up": `m{instance="x"`, "only results": `job:m:sum{job="a"`} {
		run("receive with "+name, func(t *testing.T, c rig.Client, bucket string) {
			for i := range 2 {
				thanosBlock(t, bucket, meta(fmt.Sprintf(`"tenant_id":"t","receive":"a.b","replica":"r%d"`, i)), history(series+`,site="eu"}`))
			}
			thanosBlock(t, bucket, meta(`"tenant_id":"t","receive":"a.b","replica":"removed"`), history(`old`))
			thanosBlock(t, bucket, meta(`"site":"us"`), history(`other`))
			c.Write(live(series + `,site="eu"}`))
			flags := advisedFlags(t, c, bucket)
			require.Equal(t, []string{"--label", "receive=", "--label", "tenant_id="}, flags)
			require.Equal(t, []float64{21}, counts(c, series+"}"))
			load(c, 0, append([]string{"import", bucket}, flags...)...)
			require.Equal(t, []float64{61}, counts(c, series+"}"))
			require.Equal(t, []float64{51}, counts(c, `other{site="us"}`))
		})
	}
	run("both more and fewer", func(t *testing.T, c rig.Client, bucket string) {
		thanosBlock(t, bucket, meta(`"team":"t"`), history(target+"}"))
		c.Write(live(target + `,site="eu"}`))
		load(c, 0, append([]string{"import", bucket}, advisedFlags(t, c, bucket)...)...)
		require.Equal(t, []float64{61}, counts(c, "up"))
	})
	run("a flag that remote write lacks", func(t *testing.T, c rig.Client, bucket string) {
		writeBlock(t, bucket, []promql.Series{history(target + "}")}, nil)
		c.Write(live(target + "}"))
		require.Contains(t, c.Run("import", bucket, "--label", "site=eu").Err, "leave out your --label for site")
		require.Equal(t, []float64{21}, counts(c, "up"))
		load(c, 0, "import", bucket, "--label", "site=eu", "--keep-labels")
		require.Equal(t, []float64{51}, counts(c, `up{site="eu"}`))
	})
	run("tenants of receive", func(t *testing.T, c rig.Client, bucket string) {
		thanosBlock(t, bucket, meta(`"tenant_id":"a"`), history(target+"}"))
		thanosBlock(t, bucket, meta(`"tenant_id":"b"`), rig.Series(target+"}", now-hour+second, now-10*minute, minute, one))
		c.Write(live(target + "}"))
		flags := advisedFlags(t, c, bucket)
		require.Equal(t, []string{"--label", "tenant_id=", "--only", "tenant_id=a"}, flags)
		require.Equal(t, []string{"--only", "tenant_id=a"}, advisedFlags(t, c, bucket, "--label", "tenant_id="))
		require.Empty(t, advisedFlags(t, c, bucket, "--only", "tenant_id=c"))
		load(c, 0, append([]string{"import", bucket}, flags...)...)
		load(c, 0, "import", bucket, "--only", "tenant_id=b", "--keep-labels")
		require.Equal(t, []float64{61}, counts(c, `up{tenant_id=""}`))
		require.Equal(t, []float64{50}, counts(c, `up{tenant_id="b"}`))
	})
	run("a flag that would merge two sites", func(t *testing.T, c rig.Client, bucket string) {
		thanosBlock(t, bucket, meta(`"site":"eu"`), history(target+"}"))
		thanosBlock(t, bucket, meta(`"site":"us"`), rig.Series(target+"}", now-hour+second, now-10*minute, minute, one))
		c.Write(live(target + "}"))
		require.Equal(t, []string{"--label", "site=", "--only", "site=eu"}, advisedFlags(t, c, bucket))
	})
	run("a ruler and equal targets", func(t *testing.T, c rig.Client, bucket string) {
		for _, labels := range []string{`"site":"eu"`, `"site":"us"`, `"zone":"closed"`, `"replica":"0"`} {
			thanosBlock(t, bucket, meta(labels), history(target+"}"), history(watchdog+"}"))
		}
		thanosBlock(t, bucket, meta(`"ruler":"global"`), history(watchdog+"}"))
		c.Write(live(target+`,site="eu"}`), live(watchdog+`,site="eu"}`))
		require.Contains(t, c.Run("import", bucket, "--label", "site=").Err, "leave out your --label for site")
		load(c, 0, "import", bucket)
		for _, series := range []string{target, watchdog} {
			require.Equal(t, []float64{61}, counts(c, series+`,site="eu"}`))
			require.Equal(t, []float64{51}, counts(c, series+`,site="us"}`))
		}
		require.Len(t, counts(c, "up"), 4)
		require.Len(t, counts(c, "ALERTS"), 5)
	})
	run("a flag that would change others", func(t *testing.T, c rig.Client, bucket string) {
		thanosBlock(t, bucket, meta(`"site":"eu"`), history(target+"}"))
		thanosBlock(t, bucket, meta(`"replica":"ruler"`), history(watchdog+"}"))
		c.Write(live(target + `,site="eu",env="prod"}`))
		flags := advisedFlags(t, c, bucket)
		require.Equal(t, []string{"--label", "env=prod", "--only", "site=eu"}, flags)
		load(c, 0, append([]string{"import", bucket}, flags...)...)
		load(c, 0, "import", bucket, "--only", "site=")
		require.Equal(t, []float64{61}, counts(c, "up"))
		require.Equal(t, []float64{51}, counts(c, watchdog+`,env=""}`))
	})
}
