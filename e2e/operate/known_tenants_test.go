package operate

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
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

func TestATenantsRetentionOnlyHidesSamples(t *testing.T) {
	rig.Parallel(t)
	shop, then := shopWithQuota(t, "--retention", "1h"), rig.Now(second)-3*hour
	shop.Write(rig.Series("g", then, then, 1, func(int) float64 { return 1 }))
	q := rig.Query{Expr: "g", End: then}
	require.Empty(t, shop.Ask(q).Values())
	other := restoredElsewhere(t, shop)
	require.Zero(t, other.Of("").Run("tenants", "set", "shop", "--retention", "0").Code)
	restored := other.Ask(q).Values()
	require.Equal(t, []float64{1}, restored)
}

func errorIf(broken bool, text string) error {
	if broken {
		return errors.New(text)
	}
	return nil
}

func TestKnownATenantsOwnLoadsOfHistoryPassItsQuota(t *testing.T) {
	rig.Parallel(t)
	shop := shopWithQuota(t, "--series", "10")
	reply := shop.Send(http.MethodPost, "/api/v1/write?history=true", teamScrape(0, time.Now()), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	knownbug.Open(t, "history-passes-the-quota", errorIf(reply.Code == http.StatusNoContent, "2,000 present series got in under a quota of 10"))
}

func TestKnownAReadOfAllTenantsSeesWhatARetentionHides(t *testing.T) {
	rig.Parallel(t)
	tokens := rig.File(t, "tokens", "admin root\nread reader\n")
	c := rig.Up(t, t.TempDir(), "--shards", "4", "--nodes", "1", "--token-file", tokens).Client
	c.Token = "root"
	c.Of("shop").Write(sampleOf(`g{age="expired"}`, rig.Now(second)-3*hour, 1))
	setQuota(c, "shop", "--retention", "1h")
	c.Token = "reader"
	reply := c.Get("/api/v1/label/age/values?all_tenants=true")
	require.Equal(t, http.StatusOK, reply.Code, reply.Body)
	knownbug.Open(t, "read-token-passes-retention", errorIf(strings.Contains(reply.Body, "expired"), "a read token sees a hidden series"))
}

// Neither a checkpoint nor a new primary's keys say which series have had nothing but stale markers.
func TestKnownMarkersBeforeARestartOpenTheQuota(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	setQuota(c.Client, "shop", "--series", "10")
	shop := c.Of("shop")
	requireStored(shop, markersOf("m", 0, 300))
	c.Nodes[0].Signal(syscall.SIGTERM)
	rig.Until(t, "the node has stopped", c.Nodes[0].Exited)
	require.NoError(t, c.Nodes[0].Start())
	c.AwaitWhole()
	finalReply(shop, numbered("m", 0, 300, 1))
	knownbug.Open(t, "markers-before-restart", errorIf(seriesOf(shop, "m") > 22, "the series pass the ceiling of a quota of 10"))
}

func TestKnownALoneGatewaysRestartRefillsARate(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 1})
	setQuota(c.Client, "shop", "--samples-per-second", "1")
	shop := c.Of("shop")
	requireStored(shop, numbered("m", 0, 5000, 1))
	c.Restart(c.Gateways...)
	reply := finalReply(shop, numbered("m", 0, 1, 1))
	knownbug.Open(t, "restart-refills-the-rate", errorIf(reply.Code == http.StatusNoContent, "a tenant that is over an hour ahead of its rate may write"))
}
