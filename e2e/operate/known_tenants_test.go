package operate

import (
	"errors"
	"net/http"
	"path/filepath"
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
