package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// teamWords are in the metric and in the namespace of rules of one tenant each.
func teamWords() []string { return []string{"payroll", "billing", "shop"} }

func mustRun(c rig.Client, args ...string) string {
	c.T.Helper()
	out := c.Run(args...)
	require.Zero(c.T, out.Code, out.Err)
	return out.Out
}

func startWithDefault(t *testing.T, name string) *rig.Cluster {
	return rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"controller": {"--default-tenant", name}}})
}

// startTeams returns a cluster whose default tenant is payroll, and the time of each tenant's newest sample.
func startTeams(t *testing.T) (*rig.Cluster, int64) {
	c, end := startWithDefault(t, "payroll"), rig.Now(second)-hour
	for _, word := range teamWords() {
		c.Of(word).Write(rig.Series(word+"_euros", end-9*second, end, second, func(int) float64 { return 1 }))
		file := filepath.Join(t.TempDir(), word+"_rules.yml")
		require.NoError(t, os.WriteFile(file, []byte("groups: [{name: g, rules: [{alert: Never, expr: vector(0) > 1}]}]"), 0o600))
		mustRun(c.Of(word), "rules", "load", file)
	}
	return c, end
}

// requireHas demands that a tenant has all that one team had, and nothing else. An empty word stands for nothing at all.
func requireHas(c rig.Client, word string, end int64) {
	c.T.Helper()
	names := rig.Decode[struct{ Data []string }](c.T, c.Get("/api/v1/label/__name__/values")).Data
	rules := c.Get("/config/v1/rules").Body
	for _, other := range teamWords() {
		if other != word {
			require.NotContains(c.T, rules, other, c.Tenant)
		}
	}
	if word == "" {
		require.Empty(c.T, names, c.Tenant)
		return
	}
	require.Equal(c.T, []string{word + "_euros"}, names, c.Tenant)
	require.Regexp(c.T, "(?m)^"+word+"_rules:", rules, c.Tenant)
	require.Equal(c.T, []float64{10}, c.Ask(rig.Query{Expr: fmt.Sprintf("count_over_time(%s_euros[1m])", word), End: end}).Values())
}

func TestARestoreGivesEachTenantOnlyItsOwn(t *testing.T) {
	rig.Parallel(t)
	old, end := startTeams(t)
	all, billings := filepath.Join(t.TempDir(), "all"), filepath.Join(t.TempDir(), "one")
	mustRun(old.Client, "backup", all)
	mustRun(old.Of("billing"), "backup", billings)

	c := startWithDefault(t, "shop")
	printed := mustRun(c.Of("shop"), "restore", all)
	requireHas(c.Of("shop"), "shop", end)
	requireHas(c.Of("billing"), "", end)
	requireHas(c.Of("payroll"), "", end)
	require.Contains(t, printed, "Left out 20 samples of other tenants")

	require.Contains(t, c.Of("stranger").Run("restore", all).Err, "has nothing of stranger")
	requireHas(c.Of("stranger"), "", end)

	require.Contains(t, mustRun(c.Client, "restore", "--check", billings), "of the tenant billing")
	mustRun(c.Client, "restore", billings)
	requireHas(c.Of("billing"), "billing", end)
	requireHas(c.Client, "shop", end)

	require.NoError(t, os.WriteFile(filepath.Join(billings, "manifest"), []byte("damaged"), 0o600))
	require.Equal(t, 1, c.Run("restore", billings).Code, "it is loaded, and the damage is reported")
	requireHas(c.Client, "shop", end)

	mustRun(c.Client, "restore", all)
	for _, word := range teamWords() {
		requireHas(c.Of(word), word, end)
	}
}

func TestABackupIsResumedOnlyForTheSameTenants(t *testing.T) {
	rig.Parallel(t)
	c, _ := startTeams(t)
	for first, second := range map[string]string{"": "shop", "shop": "", "billing": "shop"} {
		dir := filepath.Join(t.TempDir(), "backup")
		mustRun(c.Of(first), "backup", dir)
		require.NoError(t, os.Rename(filepath.Join(dir, "manifest"), filepath.Join(dir, "unfinished")))
		require.NoError(t, os.Remove(filepath.Join(dir, "00003.part")))

		mixed := c.Of(second).Run("backup", dir)
		require.Equal(t, 2, mixed.Code)
		require.Contains(t, mixed.Err, "holds an unfinished backup of")
		mustRun(c.Of(first), "backup", dir)
	}
}
