package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

func TestADefaultQuotaIsSpelledOutForEachTenant(t *testing.T) {
	all := tenantSettings{
		limit.Defaults: {Quota: limit.Quota{Series: 9, Retention: 3}},
		"shop":         {Quota: limit.Quota{Retention: 90}, Drops: []string{"m"}},
	}
	require.Equal(t, tenantSettings{
		tenant.Default: {Quota: limit.Quota{Series: 9, Retention: 3}},
		"shop":         {Quota: limit.Quota{Series: 9, Retention: 90}, Drops: []string{"m"}},
	}, all.spelledOut([]tenant.ID{tenant.Default}))
	require.Equal(t, all, (&Manifest{Quotas: all}).settings(), "as 0.6.0 wrote it")
}
