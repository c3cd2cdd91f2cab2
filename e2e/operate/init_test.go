package operate

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestMembersWithoutTheirVolumesFoundNoCluster(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{ByInit: true})
	now := rig.Now(rig.Second)
	kept := rig.Query{Expr: "kept", End: now}
	c.Write(rig.Series("kept", now-rig.Minute, now, rig.Second, func(i int) float64 { return float64(i) }))
	require.Contains(t, c.Run("init").Out, "exists already")

	c.Close()
	for _, p := range c.All() {
		require.NoError(t, os.Rename(p.Dir, p.Dir+"-volume"))
		require.NoError(t, p.Start())
	}
	rig.Until(t, "every member waits for init", func() bool {
		return strings.Contains(c.Run("status").Out, "tidemark init") && len(c.Status().Members) == len(c.All())
	})
	require.Equal(t, http.StatusServiceUnavailable, c.Ask(kept).Code)
	require.Contains(t, c.Run("rules", "load", rig.File(t, "rules.yml", "groups: [{name: g}]")).Err, "tidemark init")

	c.Close()
	for _, p := range c.All() {
		require.NoError(t, os.RemoveAll(p.Dir))
		require.NoError(t, os.Rename(p.Dir+"-volume", p.Dir))
	}
	// Flags for a new cluster neither stop nor change one that exists.
	farAhead := time.Now().Add(48 * time.Hour).Format(time.RFC3339)
	c.Controllers[0].Args = append(c.Controllers[0].Args, "--shards", "64", "--init-until", farAhead)
	c.Restart(c.All()...)
	require.NotEmpty(t, c.Check(kept).Values())
	require.Contains(t, c.Run("status").Out, "The --shards of controller-1, 64, has no effect")

	refused := rig.Run(t, "controller", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--cluster-listen", "127.0.0.1:0", "--init-until", farAhead)
	require.Equal(t, 2, refused.Code)
	require.Contains(t, refused.Err, "at most a day ahead")
}

func TestEveryRoleAcceptsOnlyTheDefaultTenant(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--default-tenant", "harborline")
	status := func(address, tenant string) int {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/metrics", nil)
		require.NoError(t, err)
		req.Header.Set("X-Scope-OrgID", tenant)
		reply, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
	members := c.Status().Members
	require.Len(t, members, 3)
	for _, mb := range members {
		require.Equal(t, http.StatusOK, status(mb.HTTP, "harborline"), mb.ID)
		require.Equal(t, http.StatusForbidden, status(mb.HTTP, "anonymous"), mb.ID)
	}
}
