package bucket

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestARestoredTenantIsNotServedBeforeItsQuota(t *testing.T) {
	rig.Parallel(t)
	const metrics = 8
	g, then := startGate(t), rig.Now(minute)-3*hour
	old := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 1, Flags: saving(g.url("old"))})
	for i := range metrics {
		old.Of("shop").Write(gauges(fmt.Sprint("m", i), then-minute, then)...)
	}
	succeed(old.Client, "tenants", "set", "shop", "--retention", "1h")
	syncBucket(old.Client)
	destroy(old)

	misnamed := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 1, Flags: map[string][]string{"controller": {"--default-tenant", "main"}}})
	fail(misnamed.Client, 2, "--default-tenant anonymous", "restore", g.url("old"))
	misnamed.Write(gauges("m", then, then)...)

	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 1})
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	g.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/0000/objects/") {
			<-held
		}
		return false
	})
	restored := make(chan rig.Output, 1)
	go func() { restored <- c.Run("restore", g.url("old")) }()

	query := fmt.Sprintf("/api/v1/query?time=%d&timeout=1s&query=", then/1000)
	open := 0
	rig.Until(t, "another shard is open", func() bool {
		open = (open + 1) % metrics
		return strings.Contains(c.Get(fmt.Sprintf(`%s{__name__="__tenant__/shop/m%d"}&all_tenants=true`, query, open)).Body, `"value"`)
	})
	ask := func() rig.Reply { return c.Of("shop").Get(fmt.Sprint(query, "m", open)) }
	require.NotContains(t, ask().Body, `"value"`)

	release()
	out := <-restored
	require.Zero(t, out.Code, out.Err)
	rig.Until(t, "the tenant is served", func() bool {
		reply := ask()
		require.NotContains(t, reply.Body, `"value"`)
		return reply.Code == http.StatusOK
	})
}
