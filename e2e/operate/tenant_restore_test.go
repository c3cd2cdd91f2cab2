package operate

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/wire"
)

func TestABackupWithMoreRulesThanATenantMayAddIsRestored(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--memory", "4GiB").Client
	groupsOf := func(rules int) string {
		return "[{name: g, interval: 1d, rules: [" + strings.Repeat("{record: r, expr: nothing},", rules) + "]}]\n"
	}
	folder := filepath.Join(t.TempDir(), "b")
	for _, name := range []string{"big", "shop"} {
		require.Zero(t, c.Of(name).Run("rules", "load", rig.File(t, "first.yml", "groups: "+groupsOf(1))).Code)
	}
	require.Zero(t, c.Run("backup", folder).Code)
	// 0.4.0 had no limit, so its backups can hold this.
	saved := "__tenant__/big/a: " + groupsOf(30_001) + "__tenant__/big/b: " + groupsOf(1) + "__tenant__/shop/a: " + groupsOf(1)
	require.NoError(t, wire.WriteFile(filepath.Join(folder, "rules"), "TMBR", 1, []byte(saved)))

	out := c.Of("big").Run("restore", folder)
	require.NotZero(t, out.Code, "a tenant's own restore is no way round its limit")
	require.Contains(t, out.Err, "may have 30000")
	require.Equal(t, http.StatusNotFound, c.Of("big").Get("/config/v1/rules/a").Code)
	require.Equal(t, http.StatusOK, c.Of("big").Get("/config/v1/rules/b").Code, "it follows the refused namespace")

	out = c.Run("restore", folder)
	require.Zero(t, out.Code, out.Err)
	require.Equal(t, 30_001, strings.Count(c.Of("big").Get("/config/v1/rules/a").Body, "nothing"))
	require.Equal(t, http.StatusOK, c.Of("shop").Get("/config/v1/rules/a").Code)
}

func TestATokenThatMayWriteToAnotherTenantRestoresItsOwn(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nadmin team shop\nwrite team billing\n")
	start := func() rig.Client {
		c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
		c.Token = "team"
		return c
	}
	from, to, now, folder := start(), start(), rig.Now(second), filepath.Join(t.TempDir(), "b")
	from.Of("shop").Write(sampleOf("g", now, 7))
	for _, out := range []rig.Output{from.Run("backup", folder), to.Run("restore", folder)} {
		require.Zero(t, out.Code, out.Err)
	}
	to.Token = "root"
	for name, want := range map[string][]float64{"shop": {7}, "billing": nil, "anonymous": nil} {
		require.Equal(t, want, to.Of(name).Ask(rig.Query{Expr: "g", End: now}).Values(), name)
	}
}
