package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/tenant"
)

func TestWhoGetsWhatOfABackup(t *testing.T) {
	const shops = "__tenant__/shop/m"
	of := func(scope tenant.Scope, defaultName string) export.Tenants {
		return export.Tenants{Scope: scope, Default: defaultName}
	}
	one, two := []tenant.ID{tenant.Default}, []tenant.ID{tenant.Default, "shop"}
	all := of(tenant.All, "ops")
	for name, c := range map[string]struct {
		handover
		sent    map[string]string // by the name in the backup; "" if it is left out
		refusal string
	}{
		"a renamed default tenant": {
			handover: handover{saved: all, present: two, target: of(tenant.All, "main"), sameCluster: true},
			sent:     map[string]string{"m": "m", shops: shops},
		},
		"a tenant's metric that looks like another's": {
			handover: handover{saved: of("web", "ops"), present: two, target: all},
			sent:     map[string]string{"m": "__tenant__/web/m", shops: "__tenant__/web/" + shops},
		},
		"an older full backup": {
			handover: handover{present: two, target: all, hasTenants: true},
			sent:     map[string]string{"m": "m", shops: shops},
		},
		"an older full backup, for one tenant": {
			handover: handover{present: two, target: of("shop", "ops")},
			sent:     map[string]string{"m": "", shops: "m"},
		},
		"an older full backup, for a tenant that is now the default": {
			handover: handover{present: two, target: of("", "shop")},
			sent:     map[string]string{"m": "", shops: "m"},
		},
		"an older full backup whose tenants would merge": {
			handover: handover{present: two, target: of(tenant.All, "shop")},
			refusal:  "--default-tenant",
		},
		"an older backup of one tenant, in a cluster of one": {
			handover: handover{present: one, target: all},
			sent:     map[string]string{"m": "m"},
		},
		"an older backup of one tenant, in a cluster of several": {
			handover: handover{present: one, target: all, hasTenants: true},
			refusal:  "--tenant",
		},
		"an older backup whose other tenants may be in a damaged part": {
			handover: handover{present: one, target: of("shop", "ops"), damaged: true},
			refusal:  "its damage hides",
		},
		"the same, for the default tenant": {
			handover: handover{present: one, target: of("", "ops"), damaged: true},
			sent:     map[string]string{"m": "m"},
		},
		"a backup that has lost every record of its owner": {
			handover: handover{present: one, target: all, ownerLost: true},
			refusal:  "--tenant",
		},
		"a tenant's backup that 0.5.0 made through a gateway of 0.4.0": {
			handover: handover{saved: of("shop", ""), present: one, target: all},
			sent:     map[string]string{"m": shops},
		},
	} {
		o, err := c.owners()
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal, name)
			continue
		}
		require.NoError(t, err, name)
		for saved, want := range c.sent {
			got, isLoaded, err := o.rename(saved)
			require.NoError(t, err, name)
			require.Equal(t, want != "", isLoaded, name)
			if isLoaded {
				require.Equal(t, want, got, name)
			}
		}
	}
}
